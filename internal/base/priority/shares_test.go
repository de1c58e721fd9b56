package priority

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// flood has some clients of one user repeat a step until the test ends, and counts the steps.
func flood(t *testing.T, s *Shares, user string, kind Kind, clients int, step func() error) *atomic.Int64 {
	var done atomic.Int64
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for range clients {
		all.Go(func() {
			for t.Context().Err() == nil && InTurn(s.Visit(t.Context(), user), kind, 0, step) == nil {
				done.Add(1)
			}
		})
	}
	return &done
}

func lasting(d time.Duration) func() error {
	return func() error {
		time.Sleep(d)
		return nil
	}
}

// oneServer returns a step that queues, in order of arrival, for 5 ms of one server.
func oneServer() func() error {
	server := make(chan struct{}, 1)
	return func() error {
		server <- struct{}{}
		time.Sleep(5 * time.Millisecond)
		<-server
		return nil
	}
}

func timeOf(t *testing.T, s *Shares, user string, kind Kind, step func() error) time.Duration {
	began := time.Now()
	if err := InTurn(s.Visit(t.Context(), user), kind, 0, step); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func TestAFloodLeavesASharedQueueShortAndItsServerBusy(t *testing.T) {
	for _, kind := range []Kind{Read, Check, Ingest} {
		synctest.Test(t, func(t *testing.T) {
			s, step := new(Shares), oneServer()
			done := flood(t, s, "eve", kind, 100, step)
			time.Sleep(time.Second)
			timeOf(t, s, "ann", kind, step) // it waits for what was already in the queue
			began, before := time.Now(), done.Load()
			for range 50 {
				if took := timeOf(t, s, "ann", kind, step); took > 60*time.Millisecond {
					t.Fatalf("a step of kind %d took %v beside a flood that would queue for 500 ms", kind, took)
				}
			}
			if served, could := done.Load()-before+50, int64(time.Since(began)/(5*time.Millisecond)); served < could-1 {
				t.Errorf("the server did %d steps of a possible %d", served, could)
			}
		})
	}
}

func TestTwentyTimesTheClientsGetAtMostTwiceTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, step := new(Shares), oneServer()
		large, small := flood(t, s, "eve", Read, 200, step), flood(t, s, "ann", Read, 10, step)
		time.Sleep(20 * time.Second)
		if a, b := large.Load(), small.Load(); max(a, b) > 2*min(a, b) {
			t.Errorf("200 clients got %d steps, and 10 got %d", a, b)
		}
	})
}

func TestALoneUserNeverWaits(t *testing.T) {
	for kind := range kinds {
		synctest.Test(t, func(t *testing.T) {
			s := new(Shares)
			timeOf(t, s, "ann", kind, lasting(0))
			time.Sleep(stay + time.Second)
			done := flood(t, s, "eve", kind, 100, lasting(400*time.Millisecond))
			if time.Sleep(4200 * time.Millisecond); done.Load() != 1000 {
				t.Errorf("%d steps of kind %d were done, and not 1000", done.Load(), kind)
			}
		})
	}
}

func TestARecordersBatchesWaitForNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, slow := new(Shares), lasting(400*time.Millisecond)
		flood(t, s, "eve", Batch, 100, slow)
		flood(t, s, "ann", Read, 100, slow)
		done := flood(t, s, "ann", Batch, 32, slow)
		if time.Sleep(4200 * time.Millisecond); done.Load() != 320 {
			t.Errorf("%d batches were stored, and not 320", done.Load())
		}
	})
}

func TestStuckStepsHoldUpOnlyTheirUserAndOnlyUntilTheyLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Shares)
		s.Visit(t.Context(), "ann")
		flood(t, s, "eve", Read, firstWindow, lasting(time.Hour))
		synctest.Wait()
		if took := timeOf(t, s, "ann", Read, lasting(0)); took > 0 {
			t.Errorf("another user waited for %v", took)
		}
		if took := timeOf(t, s, "eve", Read, lasting(0)); took != terms[Read].lapse {
			t.Errorf("the same user waited for %v", took)
		}
	})
}

func TestAbandonedAndFailedStepsKeepNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, failure := new(Shares), errors.New("failed")
		s.Visit(t.Context(), "ann")
		var all sync.WaitGroup
		for i := range 200 {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(s.Visit(t.Context(), "eve"), time.Duration(i/20)*time.Second/2)
				defer cancel()
				err := InTurn(ctx, Read, 0, func() error {
					time.Sleep(time.Duration(i%4) * time.Second / 2)
					return failure
				})
				if !errors.Is(err, failure) && !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("step %d gave %v", i, err)
				}
			})
		}
		all.Wait()
		if l := s.users["eve"].lanes[Read]; l.running != 0 || len(l.waiting) != 0 || l.window < terms[Read].least {
			t.Errorf("the lane is left as %+v", l)
		}
	})
}

func TestStepsThatAreSlowWithNoQueueAreNotHeldBack(t *testing.T) {
	for _, kind := range []Kind{Read, Ingest} {
		synctest.Test(t, func(t *testing.T) {
			s := new(Shares)
			s.Visit(t.Context(), "ann")
			done := flood(t, s, "bob", kind, firstWindow, lasting(400*time.Millisecond))
			if time.Sleep(4200 * time.Millisecond); done.Load() != 10*firstWindow {
				t.Errorf("%d steps of kind %d were done of a possible %d", done.Load(), kind, 10*firstWindow)
			}
		})
	}
}

func TestABacklogOfIngestsClearsWhileTheCatalogIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit = 400 * time.Millisecond
		s := new(Shares)
		s.Visit(t.Context(), "ann")
		var all sync.WaitGroup
		defer all.Wait()
		for i := range 70 { // thirty at once, and then four a second
			all.Go(func() { timeOf(t, s, "bob", Ingest, lasting(commit)) })
			if i >= 30 {
				time.Sleep(time.Second / 4)
			}
		}
		if took := timeOf(t, s, "bob", Ingest, lasting(commit)); took != commit {
			t.Errorf("a step of %v took %v", commit, took)
		}
	})
}

func TestAStallLeavesASteadyReaderNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stalledUntil := new(Shares), time.Now().Add(2*time.Second)
		s.Visit(t.Context(), "ann")
		var all sync.WaitGroup
		var held atomic.Int64
		for range 300 { // fifteen a second
			asked := time.Now()
			all.Go(func() {
				timeOf(t, s, "bob", Read, func() error {
					if time.Since(asked) > 0 {
						held.Add(1)
					}
					time.Sleep(max(time.Until(stalledUntil), 200*time.Millisecond))
					return nil
				})
			})
			time.Sleep(time.Second / 15)
		}
		if all.Wait(); held.Load() > 0 {
			t.Errorf("%d steps of 300 waited for a turn", held.Load())
		}
	})
}

func TestAFloodOfLargeReadsIsHeldThoughItsTurnsLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Shares)
		s.Visit(t.Context(), "ann")
		var all sync.WaitGroup
		defer all.Wait()
		var begun atomic.Int64
		for range 100 {
			all.Go(func() {
				_ = InTurn(s.Visit(t.Context(), "eve"), Read, 8<<20, func() error { // it can't fail
					begun.Add(1)
					return lasting(time.Minute)()
				})
			})
		}
		if time.Sleep(time.Second); begun.Load() > 2*firstWindow {
			t.Errorf("%d reads of 8 MiB began in a second, and none had ended", begun.Load())
		}
	})
}

func TestMoreReadersOfASlowNodeGetNoLess(t *testing.T) {
	steps := func(readers int) (n int64) {
		synctest.Test(t, func(t *testing.T) {
			s := new(Shares)
			s.Visit(t.Context(), "ann")
			done := flood(t, s, "bob", Read, readers, lasting(70*time.Millisecond))
			time.Sleep(10 * time.Second)
			n = done.Load()
		})
		return n
	}
	if few, many := steps(firstWindow), steps(4*firstWindow); many < few {
		t.Errorf("%d readers did %d steps, and four times as many did %d", firstWindow, few, many)
	}
}

package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestTwoTasksFetchASharedPartOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		w := workers[1]
		w.mu.runs[testRun].program = spell{shared: true}
		for attempt := range 3 {
			got := order(t, w, Order{Task: flow.Task{Stage: 1}, Holders: []Holders{whereWordsAre()}})
			if string(got.Report.Proof) != "chirp" || (got.Report.Wire > 0) != (attempt != 1) {
				t.Errorf("attempt %d: %+v", attempt, got)
			}
		}
		if w.forget(testRun); w.overlaps.bytes != 0 || len(w.overlaps.offered) != 0 {
			t.Errorf("a forgotten run left %d bytes", w.overlaps.bytes)
		}
	})
}

// fetchLetters has a task fetch some Shared parts, each of which holds its own offset. It returns those that it had to fetch itself.
func fetchLetters(t *testing.T, w *Worker, letters string, wait func() error) (fetched string, _ error) {
	parts, data := make([]flow.Part, len(letters)), make([][]byte, len(letters))
	for i := range parts {
		parts[i] = flow.Part{Offset: int(letters[i]), Bytes: 1, Shared: true}
	}
	task := &task{worker: w}
	defer task.Free()
	err := task.fetchOnce(context.Background(), parts, func(int) bool { return true }, data, func(wanted func(int) bool) error {
		for i := range parts {
			if wanted(i) {
				data[i], fetched = []byte{letters[i]}, fetched+letters[i:i+1]
			}
		}
		return wait()
	})
	if got := string(slices.Concat(data...)); err == nil && got != letters {
		t.Errorf("got %q, not %q", got, letters)
	}
	return fetched, err
}

func TestATaskAwaitsItsNeighboursFetchAndOutlivesItsFailure(t *testing.T) {
	for want, failure := range map[string]error{"c": nil, "cb": errors.New("lost")} {
		synctest.Test(t, func(t *testing.T) {
			w, ended := &Worker{overlaps: overlaps{budget: 1 << 10}}, make(chan error)
			var both sync.WaitGroup
			both.Go(func() { _, _ = fetchLetters(t, w, "ab", func() error { return <-ended }) })
			synctest.Wait()
			both.Go(func() {
				if fetched, err := fetchLetters(t, w, "bc", func() error { return nil }); fetched != want || err != nil {
					t.Errorf("it fetched %q, not %q: %v", fetched, want, err)
				}
			})
			synctest.Wait()
			ended <- failure
			both.Wait()
			w.overlaps.forget(nil)
		})
	}
}

func TestOverlapsThatNobodyTakesGoOldestFirst(t *testing.T) {
	w := &Worker{overlaps: overlaps{budget: 32}} // for four parts
	defer w.overlaps.forget(nil)
	for _, c := range [][2]string{{"ab", "ab"}, {"cc", "cc"}, {"de", "de"}, {"acd", "a"}, {"wxyz", "wxyz"}, {"wz", "z"}} {
		if fetched, _ := fetchLetters(t, w, c[0], func() error { return nil }); fetched != c[1] || w.overlaps.bytes > 32 {
			t.Errorf("of %q it fetched %q, not %q, and holds %d bytes", c[0], fetched, c[1], w.overlaps.bytes)
		}
	}
}

package spool

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

func TestStalledClientsHoldNoBudgetAndLoseNothing(t *testing.T) {
	const size, clients = 3*step + 5, 8
	dir, data := t.TempDir(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	b, resume := NewBudget(2*size, []string{dir}, nil), make(chan struct{})
	var stalled, all sync.WaitGroup
	stalled.Add(2 * clients)
	stall := func() { stalled.Done(); <-resume }
	for i := range clients {
		at := 1 + i*(size-2)/(clients-1)
		upR, upW := io.Pipe()
		downR, downW := io.Pipe()
		all.Go(func() {
			_, _ = upW.Write(data[:at])
			stall()
			_, _ = upW.Write(data[at:])
			upW.Close()
		})
		all.Go(func() {
			same := false
			if err := b.Receive(t.Context(), "it", size, upR, func(got []byte) error { same = bytes.Equal(got, data); return nil }); err != nil || !same {
				t.Errorf("an upload that stalled at %d is wrong, or %v", at, err)
			}
		})
		all.Go(func() {
			_, err := b.Send(t.Context(), size, func(room []byte) error { copy(room, data); return nil }, downW)
			downW.CloseWithError(err)
		})
		all.Go(func() {
			first, _ := io.ReadAll(io.LimitReader(downR, int64(at)))
			stall()
			if rest, err := io.ReadAll(downR); err != nil || !bytes.Equal(append(first, rest...), data) {
				t.Errorf("a download that stalled at %d is wrong, or %v", at, err)
			}
		})
	}
	stalled.Wait()
	began := time.Now()
	err := b.With(t.Context(), 2*size, func([]byte) error { return nil })
	t.Log("the whole budget came after", time.Since(began))
	close(resume)
	all.Wait()
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 || b.demand.Load() != 0 {
		t.Errorf("%v, with files %v and %d bytes in demand", err, left, b.demand.Load())
	}
}

func TestStalledReadersHoldNoBudgetThoughNoDiskHasRoom(t *testing.T) {
	const size, clients = 3*step + 5, 4
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	b := NewBudget(size, nil, func(string) (disk.ScratchFile, error) { return nil, errs.Overloaded.Errorf("full") })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	resume := make(chan struct{})
	var begun, all sync.WaitGroup
	begun.Add(clients)
	for range clients {
		r, w := io.Pipe()
		all.Go(func() {
			_, err := b.Send(ctx, size, func(room []byte) error { copy(room, data); return nil }, w)
			w.CloseWithError(err)
		})
		all.Go(func() {
			first, _ := io.ReadAll(io.LimitReader(r, step+1))
			begun.Done()
			<-resume
			if rest, err := io.ReadAll(r); err != nil || !bytes.Equal(append(first, rest...), data) {
				t.Errorf("a download that stalled is wrong, or %v", err)
			}
		})
	}
	begun.Wait()
	err := b.With(ctx, size, func(room []byte) error { clear(room); return nil })
	close(resume)
	if all.Wait(); err != nil || b.demand.Load() != 0 {
		t.Errorf("another client got %v, and %d bytes are in demand", err, b.demand.Load())
	}
}

func TestANewTransferDoesNotWaitBehindAllThatHaveBeenDroppedInRealTime(t *testing.T) {
	const size, clients = 2 * step, 6
	b := NewBudget(size, nil, func(string) (disk.ScratchFile, error) { return nil, errs.Overloaded.Errorf("full") })
	resume, refilling, proceed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var fills atomic.Int64
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			_, err := b.Send(t.Context(), size, func([]byte) error {
				switch fills.Add(1) {
				case clients:
					close(resume) // and the others, which have been dropped, come back for their bytes
				case clients + 1:
					close(refilling)
					<-proceed
				}
				return nil
			}, stalled{new(bytes.Buffer), resume})
			if err != nil {
				t.Error(err)
			}
		})
	}
	<-refilling
	time.Sleep(slowAfter) // for the rest to line up
	before := b.demand.Load()
	all.Go(func() {
		_ = b.With(t.Context(), size, func([]byte) error {
			if again := fills.Load() - clients; again > 2 {
				t.Errorf("it waited for %d of them", again)
			}
			return nil
		})
	})
	for b.demand.Load() == before {
		time.Sleep(period)
	}
	time.Sleep(period) // from being counted to being in line
	close(proceed)
	all.Wait()
}

func TestWrongLengthsAreRefused(t *testing.T) {
	for _, n := range []int{0, step, step + 2} {
		err := NewBudget(10, nil, nil).Receive(t.Context(), "it", step+1, bytes.NewReader(make([]byte, n)), nil)
		if !errors.Is(err, errs.Invalid) {
			t.Errorf("%d bytes gave %v", n, err)
		}
	}
}

// rottingFile flips a bit of whatever is read from it. It calls written after each write.
type rottingFile struct {
	disk.ScratchFile
	written func()
}

func (f rottingFile) WriteAt(p []byte, at int64) (int, error) {
	defer f.written()
	return f.ScratchFile.WriteAt(p, at)
}

func (f rottingFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.ScratchFile.ReadAt(p, at)
	p[len(p)-1] ^= 1
	return n, err
}

// stalled is a client that does nothing until its channel is closed.
type stalled struct {
	io.ReadWriter
	until chan struct{}
}

func (s stalled) Read(p []byte) (int, error)  { <-s.until; return s.ReadWriter.Read(p) }
func (s stalled) Write(p []byte) (int, error) { <-s.until; return s.ReadWriter.Write(p) }

func TestBytesThatADiskSpoilsAreNeverPassedOn(t *testing.T) {
	const size = 3*step + 5
	for _, receiving := range []bool{true, false} {
		var held bytes.Buffer
		client := stalled{&held, make(chan struct{})}
		b := NewBudget(size, []string{t.TempDir()}, func(dir string) (disk.ScratchFile, error) {
			f, err := disk.Scratch(nil).Create(dir)
			return rottingFile{f, sync.OnceFunc(func() { close(client.until) })}, err
		})
		var err error
		if receiving {
			held.Write(make([]byte, size))
			err = b.Receive(t.Context(), "it", size, client, func([]byte) error { return nil })
		} else {
			_, err = b.Send(t.Context(), size, func(room []byte) error { clear(room); return nil }, client)
		}
		if !errors.Is(err, errs.Unavailable) || slices.Contains(held.Bytes(), 1) {
			t.Errorf("receiving is %t, and the error is %v", receiving, err)
		}
	}
}

func TestUsersGetRoomInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, shares := NewBudget(1, nil, nil), new(priority.Shares)
		var all sync.WaitGroup
		hold := func(user string) {
			if err := b.With(shares.Visit(t.Context(), user), 1, func([]byte) error { time.Sleep(time.Second); return nil }); err != nil {
				t.Error(err)
			}
		}
		for range 20 {
			all.Go(func() { hold("eve") })
		}
		synctest.Wait()
		began := time.Now()
		if hold("ann"); time.Since(began) > 3*time.Second {
			t.Errorf("a transfer of a second took %v, behind 20 of another user's", time.Since(began))
		}
		all.Wait()
	})
}

// stalledClient takes and gives nothing until it is closed.
type stalledClient struct {
	reached *atomic.Int64
	closed  chan struct{}
}

func (c stalledClient) Read(p []byte) (int, error) { return c.Write(p) }

func (c stalledClient) Write([]byte) (int, error) {
	c.reached.Add(1)
	<-c.closed
	return 0, io.ErrClosedPipe
}

func TestTransfersHoldTurnsWhileTheyWorkAndNotWhileTheirClientsStall(t *testing.T) {
	memory.Get(1).Release() // which starts the pool's timer outside the bubble
	const each = 100
	for _, inWork := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b, shares := NewBudget(1<<20, nil, nil), new(priority.Shares)
			shares.Visit(t.Context(), "ann")
			ctx, client := shares.Visit(t.Context(), "eve"), stalledClient{new(atomic.Int64), make(chan struct{})}
			var all sync.WaitGroup
			for range each {
				body, work := io.Reader(client), func([]byte) error { return nil }
				if inWork {
					body, work = bytes.NewReader([]byte{0}), func(p []byte) error { _, err := client.Write(p); return err }
				}
				all.Go(func() { _, _ = b.Send(ctx, 1, work, client) }) // both fail once the client is closed
				all.Go(func() { _ = b.Receive(ctx, "it", 1, body, work) })
			}
			synctest.Wait()
			if n := client.reached.Load(); inWork && n > each/2 || !inWork && n != 2*each {
				t.Errorf("%d of %d transfers got as far as stalling; in their work: %t", n, 2*each, inWork)
			}
			close(client.closed)
			all.Wait()
		})
	}
}

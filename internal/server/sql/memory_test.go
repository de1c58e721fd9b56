package sql

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func TestQueriesWaitForMemoryAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = query.MaxMemory + leastShared
		taken, finished := make(chan int64, 1), 0
		taken <- 0
		r := newRoom(size, func(bytes int64) {
			now := <-taken + bytes
			if taken <- now; now > size {
				t.Errorf("%d MiB are in use", now>>20)
			}
		})
		full := make(chan *share)
		for range maxQueries {
			go func() {
				s := &share{room: r}
				for s.bytes < query.MaxMemory {
					if err := s.grow(t.Context(), query.MemoryStep, true); err != nil {
						t.Error(err)
					}
				}
				full <- s
			}()
		}
		synctest.Wait()
		if err := (&share{room: r}).grow(t.Context(), query.MemoryStep, false); !errors.Is(err, errNoRoom) {
			t.Errorf("a query that must not wait got %v", err)
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		if err := (&share{room: r}).grow(cancelled, query.MemoryStep, true); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled query got %v", err)
		}
		for ; finished < maxQueries; finished++ {
			(<-full).release()
		}
		if left := <-taken; left != 0 || r.mu.shared != leastShared || r.mu.reserved {
			t.Errorf("%d bytes were not given back, and %d are free", left, r.mu.shared)
		}
	})
}

func TestAnIdleClientKeepsNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, held = query.MaxMemory + leastShared, 200 << 20
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r := newRoom(size, func(int64) {})
		growTo := func(s *share, bytes int64) (err error) {
			for err == nil && s.bytes < bytes {
				err = s.grow(ctx, query.MemoryStep, true)
			}
			return err
		}
		cursor, fetch, resumed := &share{room: r}, make(chan bool), make(chan error, 1)
		if err := growTo(cursor, held); err != nil {
			t.Fatal(err)
		}
		go func() {
			cursor.emit(func(...any) bool { return <-fetch }, nil)
			resumed <- growTo(cursor, query.MaxMemory)
		}()

		other := &share{room: r}
		if err := growTo(other, size-held); err != nil {
			t.Errorf("a query that fits beside the cursor got %v", err)
		}
		close(fetch)
		synctest.Wait()
		if err := other.grow(ctx, query.MemoryStep, true); !errors.Is(err, errHeldOpen) {
			t.Errorf("a query that does not fit got %v", err)
		}
		other.release()
		if err := <-resumed; err != nil {
			t.Errorf("the cursor went on with %v", err)
		}
		if cursor.release(); r.mu.shared != leastShared || r.mu.reserved {
			t.Errorf("%d bytes are free at the end, and the reserve is taken: %t", r.mu.shared, r.mu.reserved)
		}
	})
}

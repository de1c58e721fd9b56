package segment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUrgentWorkGoesFirstAndTheRestDoesNotStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var mu sync.Mutex
		var all sync.WaitGroup
		var order []Class
		submit := func(c Class, n int) {
			for range n {
				all.Go(func() {
					_ = q.do(t.Context(), c, func() error {
						mu.Lock()
						order = append(order, c)
						mu.Unlock()
						time.Sleep(time.Second)
						return nil
					})
				})
			}
			synctest.Wait()
		}
		submit(Job, 100)
		submit(Background, 1)
		submit(Interactive, 1)
		if want := append(slices.Repeat([]Class{Job}, depth[Job]), Interactive); !slices.Equal(order, want) {
			t.Errorf("at the disk: %v, want %v", order, want)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := q.do(ctx, Background, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("giving up in the queue returned %v", err)
		}
		all.Wait()
		if at := slices.Index(order, Background); at < maxOvertakes || at > 3*maxOvertakes || q.length() != 0 {
			t.Errorf("background work went %dth, and %d are left", at, q.length())
		}
	})
}

func TestOperationsThatTakeNoTimeDoNotMakeASlowDiskLookQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Segment
		for _, took := range append(make([]time.Duration, 50), 200*time.Millisecond) {
			_ = s.queue.do(t.Context(), Job, func() error {
				time.Sleep(took)
				return nil
			})
		}
		if busy, ended, _ := s.Work(); busy != 200*time.Millisecond || ended != 1 {
			t.Errorf("%d operations took %v", ended, busy)
		}
	})
}

package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWindowOpensOnlyForQuickBatches(t *testing.T) {
	for each, want := range map[time.Duration]int{time.Second: parallelBatches, time.Minute: 8} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var sending, most int
			count := func(n int) {
				mu.Lock()
				defer mu.Unlock()
				sending += n
				most = max(most, sending)
			}
			w := newWindow(8 << 20)
			var senders sync.WaitGroup
			for range parallelBatches {
				senders.Go(func() {
					for range 10 {
						_ = w.within(t.Context(), func() error {
							count(1)
							defer count(-1)
							time.Sleep(each) // in the test's own time
							return nil
						})
					}
				})
			}
			if senders.Wait(); most != want {
				t.Errorf("with batches of %v, %d were on their way at once, want %d", each, most, want)
			}
		})
	}
}

package segment

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

func TestJobsTakeTurnsAtADiskByDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var order []int64
		release := make(chan struct{})
		start := func(due int64, op func()) {
			go func() {
				_ = q.do(priority.WithDue(t.Context(), time.Unix(due, 0)), Job, func() error { op(); return nil })
			}()
			synctest.Wait()
		}
		for range depth[Job] {
			start(9, func() { <-release })
		}
		for _, due := range []int64{3, 1, 4, 2} {
			start(due, func() { order = append(order, due) })
		}
		release <- struct{}{}
		synctest.Wait()
		if close(release); !slices.Equal(order, []int64{1, 2, 3, 4}) {
			t.Errorf("they ran in the order %v", order)
		}
	})
}

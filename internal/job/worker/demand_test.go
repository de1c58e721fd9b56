package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
)

func TestTasksThatWaitForEachOtherAddNothingToADemand(t *testing.T) {
	for tasks, want := range map[int]time.Duration{1: time.Second, 2: 2 * time.Second, 5: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cores, total, ends := demand{Demand: gate.Demand{Units: 2}}, new(atomic.Int64), []func(){}
			time.Sleep(time.Minute)
			for range tasks {
				ends = append(ends, cores.begin(total))
			}
			time.Sleep(time.Second)
			for _, end := range ends {
				end()
			}
			if got := time.Duration(total.Load()); got != want {
				t.Errorf("%d tasks wanted two cores for a second, and were charged %v", tasks, got)
			}
		})
	}
}

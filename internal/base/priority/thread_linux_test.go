package priority

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyArithmeticStaysAtTheUsualPriorityInRealTime(t *testing.T) {
	weight := func() int {
		w, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // a thread may always ask of itself
		return w
	}
	before := weight()
	Raise(1)
	high := before
	if raised.Load() != nil { // or else there is no privilege, and nothing may change
		high = min(before+lift, 40)
	}
	const threads = 32 // most are started from those that are computing
	var all, computing sync.WaitGroup
	computing.Add(threads)
	for range threads {
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			first, end := weight(), Compute(time.Time{})
			computing.Done()
			computing.Wait()
			during := weight()
			if end(); first != high || during != before || weight() != high {
				t.Errorf("a thread went from %d to %d and %d, in a process that began at %d", first, during, weight(), before)
			}
		})
	}
	all.Wait()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer Compute(time.Unix(2, 0))()
	late, during := unix.Gettid(), 0
	all.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer Compute(time.Unix(1, 0))()
		during, _ = unix.Getpriority(unix.PRIO_PROCESS, late) // it is waiting below
	})
	if all.Wait(); (during < before) != (raised.Load() != nil && before > 1) || weight() != before {
		t.Errorf("a late task's weight was %d beside an early one, and %d after it, from %d", during, weight(), before)
	}
}

package priority

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyArithmeticStaysAtTheUsualPriority(t *testing.T) {
	weight := func() int {
		w, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // a thread may always ask of itself
		return w
	}
	before := weight()
	Raise()
	raised := before
	if usual.Load() != nil { // or else there is no privilege, and nothing may change
		raised = min(before+lift, 40)
	}
	const threads = 32 // most are started from those that are computing
	var all, computing sync.WaitGroup
	computing.Add(threads)
	for range threads {
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			first, end := weight(), Compute()
			computing.Done()
			computing.Wait()
			during := weight()
			if end(); first != raised || during != before || weight() != raised {
				t.Errorf("a thread went from %d to %d and %d, in a process that began at %d", first, during, weight(), before)
			}
		})
	}
	all.Wait()
}

package priority

import (
	"os"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// lift is how many steps of nice a raised thread is above arithmetic. It then has nine times the weight.
const lift = 10

// usual is the nice value with which the process started, once it has been raised.
var usual atomic.Pointer[int]

// Raise has the kernel run this process's threads, and its children's, before those that are in Compute.
// It does nothing without the privilege. Lowering the arithmetic needs none, but would let other programs starve it.
func Raise() {
	weight, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	nice := 20 - weight                                   // the system call returns no negative numbers
	for seen, more := map[int]bool{}, err == nil; more; { // a thread takes after the one that started it
		threads, _ := os.ReadDir("/proc/self/task") // without /proc, none is raised
		more = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // all are numbers
			if !seen[id] && unix.Setpriority(unix.PRIO_PROCESS, id, nice-lift) == nil {
				seen[id], more = true, true
				usual.Store(&nice)
			}
		}
	}
}

// Compute puts the calling thread level with other programs, until end is called. The goroutine must be locked to it.
func Compute() (end func()) {
	nice := usual.Load()
	if nice == nil {
		return func() {}
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, *nice) // Raise has shown that both are allowed
	return func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, *nice-lift) }
}

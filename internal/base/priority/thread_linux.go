package priority

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// lift is how many steps of nice lie between arithmetic and the threads above or below it. That is nine times the weight.
const lift = 10

// raised is nil unless Raise has succeeded.
var raised atomic.Pointer[arithmetic]

// Raise has the kernel run this process's threads, and its children's, before those that are in Compute.
// It does nothing without the privilege. Lowering the arithmetic needs none, but would let other programs starve it.
func Raise(cores int) {
	weight, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	nice := 20 - weight                                   // the system call returns no negative numbers
	for seen, more := map[int]bool{}, err == nil; more; { // a thread takes after the one that started it
		threads, _ := os.ReadDir("/proc/self/task") // without /proc, none is raised
		more = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // all are numbers
			if !seen[id] && unix.Setpriority(unix.PRIO_PROCESS, id, nice-lift) == nil {
				seen[id], more = true, true
				raised.Store(&arithmetic{usual: nice, cores: cores})
			}
		}
	}
}

// Compute puts the calling thread level with other programs, until end is called. The goroutine must be locked to it.
// While there is a thread with an earlier deadline for every core, it is put lower still.
func Compute(due time.Time) (end func()) {
	a := raised.Load()
	if a == nil {
		return func() {}
	}
	t := &thread{id: unix.Gettid(), due: due, nice: a.usual - lift}
	a.mu.Lock()
	defer a.mu.Unlock()
	at := len(a.threads)
	for at > 0 && a.threads[at-1].due.After(due) {
		at--
	}
	a.threads = slices.Insert(a.threads, at, t)
	a.rank()
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		t.set(a.usual - lift)
		a.threads = slices.DeleteFunc(a.threads, func(other *thread) bool { return other == t })
		a.rank()
	}
}

// arithmetic is the threads that are in Compute.
type arithmetic struct {
	usual int // the nice value with which the process started
	cores int

	mu      sync.Mutex
	threads []*thread // by deadline
}

type thread struct {
	id, nice int
	due      time.Time
}

func (a *arithmetic) rank() {
	for i, t := range a.threads {
		if i >= a.cores && t.due.After(a.threads[a.cores-1].due) {
			t.set(a.usual + lift)
		} else {
			t.set(a.usual)
		}
	}
}

func (t *thread) set(nice int) {
	if t.nice != nice {
		_ = unix.Setpriority(unix.PRIO_PROCESS, t.id, nice) // Raise has shown that it is allowed
		t.nice = nice
	}
}

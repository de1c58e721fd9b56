package priority

import (
	"math"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// seats counts the threads that are in Spread, by the processor on which each began.
var seats = struct {
	sync.Mutex
	taken map[int]int
}{taken: map[int]int{}}

// Spread keeps the calling thread off the processors of the others that have called it, until end is called.
// The goroutine must be locked to its thread.
//
// In a virtual machine Linux prefers to wake a thread on a busy processor than on one that has halted, and then
// leaves two computing threads together for tens of milliseconds (journal/placing-threads.md). Spread only
// narrows the thread's present affinity, so it keeps within taskset and cpusets. While processors
// are to spare, the kernel is still free to choose among them, and so to avoid other programs.
func Spread() (end func()) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() < 2 {
		return func() {}
	}
	seats.Lock()
	choices, seat := emptiest(allowed, seats.taken, currentProcessor())
	seats.taken[seat]++
	seats.Unlock()
	_ = unix.SchedSetaffinity(0, &choices) // if it is refused, the kernel places the thread
	if now := currentProcessor(); now != seat {
		seats.Lock()
		seats.taken[seat]--
		seats.taken[now]++
		seats.Unlock()
		seat = now
	}
	return func() {
		seats.Lock()
		seats.taken[seat]--
		seats.Unlock()
		var present unix.CPUSet
		if unix.SchedGetaffinity(0, &present) == nil && present == choices { // or else an operator has moved the process
			_ = unix.SchedSetaffinity(0, &allowed)
		}
	}
}

// emptiest returns those of the allowed processors that have the fewest threads, and one of them: the preferred one, if it is.
func emptiest(allowed unix.CPUSet, threads map[int]int, preferred int) (choices unix.CPUSet, first int) {
	fewest := math.MaxInt
	for cpu, left := 0, allowed.Count(); left > 0; cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		left--
		if threads[cpu] < fewest {
			choices.Zero()
			fewest, first = threads[cpu], cpu
		}
		if threads[cpu] == fewest {
			choices.Set(cpu)
		}
	}
	if choices.IsSet(preferred) {
		first = preferred
	}
	return choices, first
}

func currentProcessor() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0) // it fails only for a bad address
	return int(cpu)
}

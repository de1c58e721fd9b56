package priority

import (
	"iter"
	"maps"
	"math"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// seats counts the threads that are in Spread, by the processor on which each began.
var seats = seating{taken: map[int]int{}}

type seating struct {
	sync.Mutex
	taken map[int]int
	// shared is nil unless other processes take seats too. Each holds a read lock on byte N of it while it has
	// a thread on processor N. The locks hold nobody up, and end with their process.
	shared *os.File
}

// ShareSeats has Spread also avoid the threads of other processes that name the same directory.
func ShareSeats(dir string) {
	seats.Lock()
	defer seats.Unlock()
	seats.shared, _ = os.Open(dir) // if that fails, the kernel keeps them apart as best it can
}

// add counts more or fewer threads on a processor.
func (s *seating) add(cpu, threads int) {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(cpu), Len: 1}
	if s.taken[cpu] += threads; s.taken[cpu] == 0 {
		lock.Type = unix.F_UNLCK
	}
	if s.shared != nil {
		_ = unix.FcntlFlock(s.shared.Fd(), unix.F_OFD_SETLK, &lock) // only a hint
	}
}

// threads returns how many are on each of some processors. Those of other processes count as one.
func (s *seating) threads(allowed unix.CPUSet) map[int]int {
	if s.shared == nil {
		return s.taken
	}
	all := maps.Clone(s.taken)
	for cpu := range members(allowed) {
		probe := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(cpu), Len: 1}
		if unix.FcntlFlock(s.shared.Fd(), unix.F_OFD_GETLK, &probe) == nil && probe.Type != unix.F_UNLCK {
			all[cpu]++
		}
	}
	return all
}

func members(set unix.CPUSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for cpu, left := 0, set.Count(); left > 0; cpu++ {
			if !set.IsSet(cpu) {
				continue
			}
			if left--; !yield(cpu) {
				return
			}
		}
	}
}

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
	choices, seat := emptiest(allowed, seats.threads(allowed), currentProcessor())
	seats.add(seat, 1)
	seats.Unlock()
	_ = unix.SchedSetaffinity(0, &choices) // if it is refused, the kernel places the thread
	if now := currentProcessor(); now != seat {
		seats.Lock()
		seats.add(seat, -1)
		seats.add(now, 1)
		seats.Unlock()
		seat = now
	}
	return func() {
		seats.Lock()
		seats.add(seat, -1)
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
	for cpu := range members(allowed) {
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

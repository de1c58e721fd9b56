// Package memory hands out large buffers from outside the Go heap.
//
// A job moves gigabytes through buffers of many sizes. On the heap they would
// be zeroed each time and count twice towards the next collection, and fresh
// pages cost more to fault in than to transform. Here a freed range is at once
// reused, lowest address first, whatever its size was, and pages go back to the
// system only when a while has passed without need of them, or when the holes
// between buffers would take the process past its budget.
package memory

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	arenaSize = 4 << 30 // address space, not memory
	// chunk is a huge page: touching any of it makes all of it resident.
	chunk = 2 << 20
	// idle is how long unused pages are kept: long enough to span the gap
	// between jobs, since a virtual machine takes up to 2 s to fault in a GB.
	idle = 2 * time.Minute
)

// grain is a whole number of pages, which on arm64 may have 64 KiB.
var grain = max(16<<10, os.Getpagesize())

// Buffer is memory that must be released. Its contents start arbitrary.
type Buffer struct {
	// Bytes is aligned to a page.
	Bytes []byte
	arena *arena
	span  span
}

type span struct{ from, to int }

type arena struct {
	bytes []byte
	free  []span // in order, never adjacent
	heat  []heat // by chunk
}

// heat says when any of a chunk was last handed out.
type heat uint8

const (
	cold heat = iota // not since it was given back, so it is not resident
	warm             // before the last trim
	hot              // since then
)

var pool struct {
	sync.Mutex
	arenas   []*arena
	inUse    int64
	peak     int64 // of inUse, since the last trim
	resident int64 // the bytes of chunks that are not cold
	budget   int64
	setAside int64 // of the budget, for memory that is not the pool's
	trimming bool
}

// SetBudget has free pages given back at once when more than n bytes would be
// resident. It refuses no buffer: if more than n were lately in use together,
// that much is kept. With 0, as at first, there is no budget.
func SetBudget(n int64) {
	pool.Lock()
	defer pool.Unlock()
	pool.budget = n
}

// SetAside takes n bytes from the budget, and gives back the free pages that no longer fit. A negative n returns them.
func SetAside(n int64) {
	pool.Lock()
	defer pool.Unlock()
	pool.setAside += n
	if left := pool.budget - pool.setAside; n > 0 && pool.budget > 0 {
		pool.peak = max(pool.inUse, min(pool.peak, left))
		shed(left, hot)
	}
}

// Get returns a buffer of n bytes.
func Get(n int) *Buffer {
	size := max(grain, (n+grain-1)/grain*grain)
	pool.Lock()
	defer pool.Unlock()
	pool.inUse += int64(size)
	pool.peak = max(pool.peak, pool.inUse)
	for i := 0; ; i++ {
		if i == len(pool.arenas) {
			pool.arenas = append(pool.arenas, newArena(size))
		}
		a := pool.arenas[i]
		if s, ok := a.take(size); ok {
			if a.touch(s) && pool.budget > 0 {
				shed(max(pool.budget-pool.setAside, pool.peak), hot)
			}
			return &Buffer{Bytes: a.bytes[s.from : s.from+n : s.from+n], arena: a, span: s}
		}
	}
}

// Release gives the buffer back. A second call, or one on nil, does nothing.
func (b *Buffer) Release() {
	pool.Lock()
	defer pool.Unlock()
	if b == nil || b.arena == nil {
		return
	}
	pool.inUse -= int64(b.span.to - b.span.from)
	b.arena.put(b.span)
	b.arena = nil
	trimLater()
}

func trimLater() {
	if !pool.trimming {
		pool.trimming = true
		time.AfterFunc(idle, trim)
	}
}

// InUse returns the bytes handed out and not yet released.
func InUse() int64 {
	pool.Lock()
	defer pool.Unlock()
	return pool.inUse
}

func newArena(least int) *arena {
	size := max((least+chunk-1)/chunk*chunk, int(min(arenaSize, AddressSpace()/8/chunk*chunk)))
	bytes, err := unix.Mmap(-1, 0, size+chunk, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("memory: mapping %d bytes: %v", size, err)) // as make would
	}
	preferHugePages(bytes)
	skip := -uintptr(unsafe.Pointer(&bytes[0])) % chunk // so that chunks are the kernel's huge pages
	return &arena{bytes: bytes[skip:][:size], free: []span{{0, size}}, heat: make([]heat, size/chunk)}
}

func (a *arena) take(size int) (span, bool) {
	i := slices.IndexFunc(a.free, func(s span) bool { return s.to-s.from >= size })
	if i < 0 {
		return span{}, false
	}
	s := span{a.free[i].from, a.free[i].from + size}
	if a.free[i].from = s.to; s.to == a.free[i].to {
		a.free = slices.Delete(a.free, i, i+1)
	}
	return s, true
}

// touch marks a range as handed out, and reports whether any of it was cold.
func (a *arena) touch(s span) (grew bool) {
	for c := s.from / chunk; c*chunk < s.to; c++ {
		if a.heat[c] == cold {
			pool.resident += chunk
			grew = true
		}
		a.heat[c] = hot
	}
	return grew
}

func (a *arena) put(s span) {
	i, _ := slices.BinarySearchFunc(a.free, s.from, func(f span, at int) int { return cmp.Compare(f.from, at) })
	j := i
	if j < len(a.free) && a.free[j].from == s.to {
		s.to = a.free[j].to
		j++
	}
	if i > 0 && a.free[i-1].to == s.from {
		i--
		s.from = a.free[i].from
	}
	a.free = slices.Replace(a.free, i, j, s)
}

// shed gives back wholly free chunks no hotter than upTo, until at most keep bytes
// are resident. The highest go first, being the last to be reused.
func shed(keep int64, upTo heat) {
	for _, a := range slices.Backward(pool.arenas) {
		for _, s := range slices.Backward(a.free) {
			if pool.resident <= keep {
				return
			}
			for c := s.to/chunk - 1; c*chunk >= s.from && pool.resident > keep; c-- {
				if a.heat[c] != cold && a.heat[c] <= upTo {
					_ = unix.Madvise(a.bytes[c*chunk:][:chunk], unix.MADV_DONTNEED) // only advice
					a.heat[c] = cold
					pool.resident -= chunk
				}
			}
		}
	}
}

// trim returns to the system the free chunks that nothing needed lately.
func trim() {
	pool.Lock()
	defer pool.Unlock()
	shed(0, warm)
	pool.peak, pool.trimming = pool.inUse, false
	for _, a := range pool.arenas {
		for c, h := range a.heat {
			if h == hot {
				a.heat[c], pool.trimming = warm, true
			}
		}
	}
	if pool.trimming {
		time.AfterFunc(idle, trim)
	}
}

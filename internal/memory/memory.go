// Package memory hands out large buffers from outside the Go heap.
//
// A job moves gigabytes through buffers of many sizes. On the heap they would
// be zeroed each time and count twice towards the next collection, and fresh
// pages cost more to fault in than to transform. Here a freed range is at once
// reused, lowest address first, whatever its size was, and pages go back to the
// system only when a while has passed without need of them.
package memory

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	arenaSize = 4 << 30 // address space, not memory
	// idle is how long unused pages are kept: long enough to span the gap
	// between jobs, since a virtual machine takes up to 2 s to fault in a GB.
	idle = 2 * time.Minute
)

// grain is a whole number of pages, which on arm64 may have 64 KiB. The kernel
// rounds a trimmed range up to one, and would zero a neighbour that shared it.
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
	// No byte from reached on was handed out since the last trim, and none from
	// dirty on is resident.
	reached, dirty int
}

var pool struct {
	sync.Mutex
	arenas   []*arena
	inUse    int64
	trimming bool
}

// Get returns a buffer of n bytes.
func Get(n int) *Buffer {
	size := max(grain, (n+grain-1)/grain*grain)
	pool.Lock()
	defer pool.Unlock()
	pool.inUse += int64(size)
	for i := 0; ; i++ {
		if i == len(pool.arenas) {
			pool.arenas = append(pool.arenas, newArena(max(size, arenaSize)))
		}
		a := pool.arenas[i]
		if s, ok := a.take(size); ok {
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

func newArena(size int) *arena {
	bytes, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("memory: mapping %d bytes: %v", size, err)) // as make would
	}
	preferHugePages(bytes)
	return &arena{bytes: bytes, free: []span{{0, size}}}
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
	a.reached, a.dirty = max(a.reached, s.to), max(a.dirty, s.to)
	return s, true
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

// trim returns to the system the free pages that nothing reached lately.
func trim() {
	pool.Lock()
	defer pool.Unlock()
	pool.trimming = false
	for _, a := range pool.arenas {
		for _, s := range a.free {
			if from, to := max(s.from, a.reached), min(s.to, a.dirty); from < to {
				_ = unix.Madvise(a.bytes[from:to], unix.MADV_DONTNEED) // only advice
				if s.to >= a.dirty {
					a.dirty = from
				}
			}
		}
		pool.trimming = pool.trimming || a.reached > 0
		a.reached = 0
	}
	if pool.trimming {
		time.AfterFunc(idle, trim)
	}
}

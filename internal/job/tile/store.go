// Package tile keeps the tiles that a node's tasks have made, and moves them to
// the tasks that need them.
//
// Tiles are scratch: they are never synced, and a lost one is made again. They
// are opaque here. The program that makes a tile seals it with a checksum of
// its identity and data, which so covers memory, spill and wire alike.
package tile

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// align is the boundary on which each tile starts.
const align = 64

// sendGrace is how long Shrink waits for spilled sets to be freed. Those that are
// being sent soon are; past this, going over the budget beats waiting for a stalled peer.
const sendGrace = 100 * time.Millisecond

// ampleRoom is more than a node's tiles grow by while one task runs.
const ampleRoom = 512 << 20

func aligned(n int) int { return (n + align - 1) &^ (align - 1) }

// Set is all the tiles of one task, in one buffer or one spill file.
type Set struct {
	// Tile i is [aligned(ends[i-1]), ends[i]).
	ends []int
	// serial is that of the attempt that made it.
	serial int64

	// The rest is guarded by the store's lock.
	buffer *memory.Buffer
	file   *spillFile
	// Readers of the buffer and of the file are counted apart. A stage's tasks
	// overlap and each reads every set, so a set is never without readers.
	readers, fileReaders int

	resident *list.Element // nil once it is being spilled, or removed
	removed  bool
	closed   bool // its file
}

// NewSet makes room for tiles of these sizes, and returns them to be filled.
func NewSet(sizes []int) (*Set, [][]byte) {
	s := &Set{ends: make([]int, len(sizes))}
	end := 0
	for i, size := range sizes {
		end = aligned(end) + size
		s.ends[i] = end
	}
	s.buffer = memory.Get(end)
	tiles := make([][]byte, len(sizes))
	for i := range tiles {
		from, to := s.bounds(i)
		tiles[i] = s.buffer.Bytes[from:to:to]
	}
	return s, tiles
}

// Len returns the number of tiles.
func (s *Set) Len() int { return len(s.ends) }

// Discard frees a set that was never given to a store.
func (s *Set) Discard() { s.buffer.Release() }

// entries returns the bytes of the set's list of tiles, which stays in memory when they are spilled.
func (s *Set) entries() int64 { return flow.TileEntryBytes * int64(len(s.ends)) }

func (s *Set) bounds(i int) (from, to int) {
	if i > 0 {
		from = aligned(s.ends[i-1])
	}
	return from, s.ends[i]
}

// Store holds one node's sets. Past its budget the oldest go to disk: they are
// the likeliest to have been used already, and to be kept only for recovery.
type Store struct {
	// Scratch makes the files of spilled sets. Set it before any use, or leave it nil.
	Scratch disk.Scratch

	dirs     []string
	monitor  *load.Monitor
	spoilers disk.Spoilers

	mu struct {
		sync.Mutex
		runs     map[string]map[flow.Task]*Set
		resident list.List // of *Set, oldest first
		bytes    int64
		listed   int64 // see Set.entries
		spills   int
		spilled  int64 // bytes in files
		// crowded is set if the last Shrink found more than half of its budget used, and no ample room.
		crowded bool
	}
}

// NewStore returns a store that spills into each of dirs in turn, and tells
// the monitor of its transfers.
func NewStore(dirs []string, monitor *load.Monitor) *Store {
	s := &Store{dirs: dirs, monitor: monitor}
	s.mu.runs = map[string]map[flow.Task]*Set{}
	return s
}

// Open lets a run of a job keep tiles, until Forget.
func (s *Store) Open(run string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.runs[run] == nil {
		s.mu.runs[run] = map[flow.Task]*Set{}
	}
}

// Put takes over a task's set, in place of any that it had before. Serial numbers
// rise with each attempt of a run.
func (s *Store) Put(run string, task flow.Task, serial int64, set *Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sets := s.mu.runs[run]
	if sets == nil {
		set.Discard()
		return
	}
	if old := sets[task]; old != nil {
		s.remove(old)
	}
	sets[task], set.serial, set.resident = set, serial, s.mu.resident.PushBack(set)
	s.mu.bytes += int64(len(set.buffer.Bytes))
	s.mu.listed += set.entries()
}

// Free frees the tiles of some tasks, unless an attempt from some serial number on made
// them. Word that they were not needed may come late, after they were needed again.
func (s *Store) Free(run string, tasks []flow.Task, serial int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, task := range tasks {
		if set := s.mu.runs[run][task]; set != nil && set.serial < serial {
			s.remove(set)
			delete(s.mu.runs[run], task)
		}
	}
}

// Forget frees all of a run's tiles.
func (s *Store) Forget(run string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, set := range s.mu.runs[run] {
		s.remove(set)
	}
	delete(s.mu.runs, run)
}

// Has reports whether a task's tiles are here.
func (s *Store) Has(run string, task flow.Task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.runs[run][task] != nil
}

// Resident returns the bytes of tiles in memory.
func (s *Store) Resident() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.bytes
}

// Spilled returns the bytes of tiles on disk.
func (s *Store) Spilled() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.spilled
}

// SpilledBy returns one run's part of those.
func (s *Store) SpilledBy(run string) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, set := range s.mu.runs[run] {
		if set.file != nil {
			bytes += int64(set.file.size)
		}
	}
	return bytes
}

// Shrink spills sets until at most budget bytes are in memory, with the lists of all sets, and returns how
// many it wrote.
func (s *Store) Shrink(budget int64) (spilled int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	budget -= s.mu.listed
	s.mu.crowded = budget-s.mu.bytes < min(budget/2, ampleRoom)
	var written []*Set
	for s.mu.bytes > max(0, budget) {
		set := s.mu.resident.Front().Value.(*Set)
		s.unlist(set)
		set.readers++
		s.mu.spills++
		first, data := s.mu.spills, set.buffer.Bytes
		s.mu.Unlock()
		file, err := s.spill(first, data)
		s.mu.Lock()
		set.readers--
		if set.file = file; err == nil {
			s.mu.spilled += int64(file.size)
		}
		if err != nil && !set.removed {
			set.resident = s.mu.resident.PushFront(set)
			s.mu.bytes += int64(len(data))
		}
		s.tidy(set)
		if err != nil {
			return spilled, errs.Overloaded.Errorf("no memory for a job's tiles, and no disk takes them: %w", err)
		}
		spilled, written = spilled+int64(len(data)), append(written, set)
	}
	held := func(set *Set) bool { return set.readers > 0 }
	for began := monotonic.Now(); slices.ContainsFunc(written, held) && time.Since(began) < sendGrace; {
		s.mu.Unlock()
		time.Sleep(time.Millisecond)
		s.mu.Lock()
	}
	return spilled, nil
}

func (s *Store) unlist(set *Set) {
	if set.resident != nil {
		s.mu.resident.Remove(set.resident)
		s.mu.bytes -= int64(len(set.buffer.Bytes))
		set.resident = nil
	}
}

func (s *Store) remove(set *Set) {
	s.unlist(set)
	set.removed, s.mu.listed = true, s.mu.listed-set.entries()
	s.tidy(set)
}

// tidy frees whatever of a set is no longer needed, once nobody is reading it.
func (s *Store) tidy(set *Set) {
	if set.readers > 0 {
		return
	}
	if set.removed || set.file != nil {
		set.buffer.Release()
	}
	if set.removed && set.file != nil && set.fileReaders == 0 && !set.closed {
		set.closed, s.mu.spilled = true, s.mu.spilled-int64(set.file.size)
		go set.file.file.Close() // freeing a large file's blocks is slow
	}
}

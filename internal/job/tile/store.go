// Package tile keeps the tiles that a node's tasks have made, and moves them to
// the tasks that need them.
//
// Tiles are scratch: they are never synced, and a lost one is made again. They
// are opaque here. The program that makes a tile seals it with a checksum of
// its identity and data, which so covers memory, spill and wire alike.
package tile

import (
	"container/list"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// align is the boundary on which each tile starts.
const align = 64

// sendGrace is how long Shrink waits for spilled sets to be freed. Those that are
// being sent soon are; past this, going over the budget beats waiting for a stalled peer.
const sendGrace = 100 * time.Millisecond

func aligned(n int) int { return (n + align - 1) &^ (align - 1) }

// Set is all the tiles of one task, in one buffer or one spill file.
type Set struct {
	// Tile i is [aligned(ends[i-1]), ends[i]).
	ends []int

	// The rest is guarded by the store's lock.
	buffer *memory.Buffer
	file   *os.File
	// Readers of the buffer and of the file are counted apart. A stage's tasks
	// overlap and each reads every set, so a set is never without readers.
	readers, fileReaders int

	resident *list.Element // nil once it is being spilled, or removed
	removed  bool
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

// Discard frees a set that was never given to a store.
func (s *Set) Discard() { s.buffer.Release() }

func (s *Set) bounds(i int) (from, to int) {
	if i > 0 {
		from = aligned(s.ends[i-1])
	}
	return from, s.ends[i]
}

// Store holds one node's sets. Past its budget the oldest go to disk: they are
// the likeliest to have been used already, and to be kept only for recovery.
type Store struct {
	dirs    []string
	monitor *load.Monitor

	mu struct {
		sync.Mutex
		runs     map[string]map[flow.Task]*Set
		resident list.List // of *Set, oldest first
		bytes    int64
		spills   int
		// crowded is set if the last Shrink found more than half of its budget used.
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

// Put takes over a task's set, in place of any that it had before.
func (s *Store) Put(run string, task flow.Task, set *Set) {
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
	sets[task], set.resident = set, s.mu.resident.PushBack(set)
	s.mu.bytes += int64(len(set.buffer.Bytes))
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

// lose removes a set whose file can't be read, so that the next to ask is told why.
func (s *Store) lose(run string, task flow.Task, set *Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.runs[run][task] == set {
		s.remove(set)
		delete(s.mu.runs[run], task)
	}
}

// Resident returns the bytes of tiles in memory.
func (s *Store) Resident() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.bytes
}

// Shrink spills sets until at most budget bytes are in memory, and returns how
// many it wrote.
func (s *Store) Shrink(budget int64) (spilled int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.crowded = s.mu.bytes > budget/2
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
		set.file = file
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
	for began := time.Now(); slices.ContainsFunc(written, held) && time.Since(began) < sendGrace; {
		s.mu.Unlock()
		time.Sleep(time.Millisecond)
		s.mu.Lock()
	}
	return spilled, nil
}

// spill writes to the first directory that works. The file has no name, so a
// crash leaves nothing behind.
func (s *Store) spill(first int, data []byte) (*os.File, error) {
	failures := errs.Unavailable.Errorf("no disk can take spilled tiles")
	for i := range s.dirs {
		dir := s.dirs[(first+i)%len(s.dirs)]
		if s.monitor.Stalled(dir) {
			failures = errors.Join(failures, errs.Unavailable.Errorf("%s does not answer", dir))
			continue
		}
		file, err := os.CreateTemp(dir, "spill")
		if err == nil {
			if err = os.Remove(file.Name()); err == nil {
				_, err = file.Write(data)
			}
			if err == nil {
				return file, nil
			}
			file.Close()
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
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
	set.removed = true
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
	if set.removed && set.file != nil && set.fileReaders == 0 {
		go set.file.Close() // freeing a large file's blocks is slow
	}
}

// Tiles is one tile from each of some tasks. They last until Release.
type Tiles struct {
	Data [][]byte
	// Wire is how many bytes came from other nodes.
	Wire    int64
	release []func()
}

// Release gives up the tiles.
func (t *Tiles) Release() {
	for _, release := range t.release {
		release()
	}
}

// query names the same tiles of each of some tasks of a stage.
type query struct {
	Run   string `json:"run"`
	Stage int    `json:"stage"`
	Tiles []int  `json:"tiles"`
	Tasks []int  `json:"tasks"`
}

// get returns the local tiles of a query for one tile number. It lends those in
// memory, unless the store is crowded: a loan lasts as long as the task, and
// spilling a set that is on loan frees nothing.
func (s *Store) get(q query) (*Tiles, error) {
	sets, files, err := s.pin(q)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	lend := !s.mu.crowded
	s.mu.Unlock()
	tiles := &Tiles{Data: make([][]byte, len(sets))}
	if lend {
		tiles.release = append(tiles.release, func() { s.unpin(sets, files) })
	} else {
		defer s.unpin(sets, files)
	}
	for i, set := range sets {
		from, to := set.bounds(q.Tiles[0])
		if files[i] == nil && lend {
			tiles.Data[i] = set.buffer.Bytes[from:to:to]
			continue
		}
		buffer := memory.Get(to - from)
		tiles.Data[i], tiles.release = buffer.Bytes, append(tiles.release, buffer.Release)
		if files[i] == nil {
			copy(buffer.Bytes, set.buffer.Bytes[from:to])
		} else if _, err := files[i].ReadAt(buffer.Bytes, int64(from)); err != nil {
			tiles.Release()
			return nil, errs.NotFound.Errorf("a spilled tile is lost: %w", err)
		}
	}
	return tiles, nil
}

func (s *Store) pin(q query) ([]*Set, []*os.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sets, files := make([]*Set, len(q.Tasks)), make([]*os.File, len(q.Tasks))
	for i, index := range q.Tasks {
		sets[i] = s.mu.runs[q.Run][flow.Task{Stage: q.Stage, Index: index}]
		if sets[i] == nil {
			return nil, nil, errs.NotFound.Errorf("the tiles of task %d of stage %d are not here", index, q.Stage)
		}
		if last := slices.Max(q.Tiles); last >= len(sets[i].ends) {
			return nil, nil, fmt.Errorf("task %d of stage %d has no tile %d", index, q.Stage, last)
		}
	}
	for i, set := range sets {
		files[i] = set.file
		*set.readersOf(files[i])++
	}
	return sets, files, nil
}

// readersOf returns the count of those who read from a file, or from the buffer if it is nil.
func (s *Set) readersOf(file *os.File) *int {
	if file == nil {
		return &s.readers
	}
	return &s.fileReaders
}

func (s *Store) unpin(sets []*Set, files []*os.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, set := range sets {
		*set.readersOf(files[i])--
		s.tidy(set)
	}
}

package segment

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// The index lists a segment's files by owner and by group. The directory is the truth, and the index
// follows it: reads and writes go by name and never wait for the index, which is told of their changes
// later. After each mount the two are compared, so a crash may lose the index's latest
// changes, and damage may lose it all, at the cost only of labels.

const (
	indexFile = "index"
	// These take the place of a changed file's size.
	gone    = -1
	doubted = -2 // it may be gone, or be on its way back
	// changesTogether bounds the changes that a comparison holds in memory.
	changesTogether = 1 << 14
)

// index notes a file that is whole and sound.
func (s *Segment) index(name Name, size int64) {
	s.flaws.forget(name)
	s.clearRotten(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed[name] = size
}

// doubt has a file taken out of the index if it is not on the disk.
func (s *Segment) doubt(name Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed[name] = doubted
}

// forget notes a file that is gone.
func (s *Segment) forget(name Name) {
	s.clearRotten(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed[name] = gone
}

// settle brings the index up to date.
func (s *Segment) settle() {
	_, _ = withIndex(s, func(*database) (any, error) { return nil, nil }) // a failure shows in Status
}

// settleSoon settles in the background, unless that is under way. It then returns nil.
func (s *Segment) settleSoon() (done chan struct{}) {
	if s.indexing.due.Swap(true) {
		return nil
	}
	done = make(chan struct{})
	go func() {
		s.settle()
		s.indexing.due.Store(false)
		close(done)
	}()
	return done
}

// withIndex runs op in one transaction on an index that is up to date. If the index is damaged
// it is made again, and if the disk has no room for it, in memory. op may so run more than once.
func withIndex[T any](s *Segment, op func(*database) (T, error)) (none T, _ error) {
	var result T
	err := s.unlessHung(func() error {
		s.indexing.Lock()
		defer s.indexing.Unlock()
		paths := []string{s.disk.Path(indexFile), s.disk.Path(indexFile), ""}
		for {
			db, err := s.readyIndex(paths[0])
			if err == nil {
				result, err = op(db)
			}
			if err == nil {
				if err = db.commit(); err == nil {
					return nil
				}
			}
			s.closeIndex()
			if failure := s.Status().Failure; failure != nil {
				return failure
			} else if shortage(err) {
				time.Sleep(indexWait)
				continue
			}
			slog.Warn("a segment's index can't be used, and is being made again", "segment", s.ID, "cause", err)
			if paths = paths[1:]; len(paths) == 0 || !s.removeIndex() {
				return s.fail(err)
			}
		}
	})
	if err != nil {
		return none, err
	}
	return result, nil
}

// ifSettled calls read, which may use the totals, if the index is idle and up to date. That touches no disk, and so needs no guard against a hang.
func (s *Segment) ifSettled(read func()) (called bool) {
	if s.whileAwake().Err() != nil || !s.indexing.TryLock() {
		return false
	}
	defer s.indexing.Unlock()
	s.mu.Lock()
	settled := s.failure == nil && s.indexed && s.indexing.db != nil && len(s.changed) == 0
	s.mu.Unlock()
	if settled {
		read()
	}
	return settled
}

// fromTotals is withIndex for an op that only reads the totals, as several do at every tick.
func fromTotals[T any](s *Segment, op func() T) (result T) {
	if !s.ifSettled(func() { result = op() }) {
		result, _ = withIndex(s, func(*database) (T, error) { return op(), nil }) // a failure shows in Status
	}
	return result
}

func (s *Segment) closeIndex() {
	s.indexing.db.close()
	s.indexing.db = nil
}

func (s *Segment) removeIndex() (ok bool) {
	for _, suffix := range []string{"-wal", "-journal", ""} {
		if err := s.disk.Remove(indexFile + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return true
}

// readyIndex returns the index with all changes made. If it is not open since the last mount, it opens it at path.
func (s *Segment) readyIndex(path string) (_ *database, err error) {
	s.mu.Lock()
	failure, stale := s.failure, !s.indexed || s.indexing.db == nil
	s.indexed, s.comparing = true, stale
	s.mu.Unlock()
	if failure != nil {
		return nil, failure // so it is closed, and the disk can be unmounted
	}
	if stale {
		s.closeIndex()
		if s.indexing.db, err = openDatabase(path); err != nil {
			return nil, err
		}
		if err := s.compare(s.indexing.db); err != nil {
			return nil, err
		}
	}
	err = s.applyChanges(s.indexing.db)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.comparing = false
	return s.indexing.db, err
}

// compare totals the index, and notes how the directory differs from it, in 9 bytes of memory a file. A
// file torn by a crash is noted too: nothing refers to it, so it gets collected.
// It opens each file, since one that another user wrote would otherwise count as a copy until it was read.
func (s *Segment) compare(db *database) error {
	var known []uint64
	hash, sums := func(name Name) uint64 { return xxh3.Hash(name.key()) }, newTotals()
	var unlinked error
	err := db.all(func(e Entry) {
		known = append(known, hash(e.Name))
		if sums.count(e, 1); e.Name.Origin == 0 || unlinked != nil {
			return
		}
		var names []Entry
		if names, unlinked = db.namesOf(e.Name); len(names) > 0 && names[len(names)-1].Name == e.Name {
			sums.repeated += repeated(names)
		}
	})
	if err := cmp.Or(err, unlinked); err != nil {
		return err
	}
	s.mu.Lock()
	s.totals = sums
	s.linkChanges.Add(1)
	s.mu.Unlock()
	slices.Sort(known)
	seen := make([]bool, len(known))
	denied, denial := 0, error(nil)
	walkErr := s.disk.Walk("", func(text string) {
		var name Name
		if name.UnmarshalText([]byte(text)) != nil {
			s.recallRotten(text)
			if s.leftOver(text) {
				_ = s.disk.Remove(text) // the next mount tries again
			}
			return
		}
		if unopened := s.tryOpen(name); errors.Is(unopened, fs.ErrPermission) {
			denied, denial = denied+1, unopened
		}
		if i, ok := slices.BinarySearch(known, hash(name)); ok {
			seen[i] = true
		} else if err == nil {
			err = s.discover(db, name)
		}
	})
	if denied > 0 {
		slog.Warn("some stored files can't be opened, and are being replaced from their other copies", "segment", s.ID, "files", denied, "error", denial)
	}
	if walkErr != nil && !shortage(walkErr) {
		return s.fail(walkErr)
	}
	if err = cmp.Or(err, walkErr); err != nil || !slices.Contains(seen, false) {
		return err
	}
	return db.all(func(e Entry) {
		if i, ok := slices.BinarySearch(known, hash(e.Name)); ok && !seen[i] {
			s.doubt(e.Name)
		}
	})
}

// discover notes a file that the index lacks, unless there is later news of it. One that can't be
// read gets size 0, as a torn one does: it is collected if it is not needed, and otherwise the scrubber reports it.
func (s *Segment) discover(db *database, name Name) error {
	size, err := s.dataSize(name.String())
	if shortage(err) {
		return err
	}
	s.mu.Lock()
	if _, noted := s.changed[name]; !noted && !errors.Is(err, fs.ErrNotExist) {
		s.changed[name] = size
	}
	few := len(s.changed) < changesTogether
	s.mu.Unlock()
	if few {
		return nil
	}
	return cmp.Or(s.applyChanges(db), db.commit())
}

func (s *Segment) applyChanges(db *database) error {
	s.mu.Lock()
	changed := maps.Clone(s.changed)
	s.mu.Unlock()
	for name, noted := range changed {
		size, statErr := noted, error(nil)
		if noted == doubted {
			size, statErr = s.dataSize(name.String())
		}
		err := s.change(db, name, func(e *Entry, _ bool) bool {
			if statErr != nil {
				return !errors.Is(statErr, fs.ErrNotExist) // as in discover
			}
			e.Size = size
			return size != gone
		})
		if err != nil {
			return err
		}
		s.mu.Lock()
		if s.changed[name] == noted {
			delete(s.changed, name)
		}
		if len(s.changed) == 0 { // an emptied map keeps its room, and every use of the index would clone all that
			s.changed = map[Name]int64{}
		}
		s.mu.Unlock()
	}
	return nil
}

// change lets edit alter a file's entry, and say whether it is to have one.
func (s *Segment) change(db *database, name Name, edit func(e *Entry, known bool) (keep bool)) error {
	was, known := Entry{Name: name}, false
	err := db.between(name, name, func(e Entry) { was, known = e, true })
	if err != nil {
		return err
	}
	e := was
	keep := edit(&e, known)
	var before, after []Entry // all its names, if its bytes are to change
	if keep != known || e.Size != was.Size {
		if before, err = db.namesOf(name); err != nil {
			return err
		}
		if after = slices.DeleteFunc(slices.Clone(before), func(other Entry) bool { return other.Name == name }); keep {
			after = append(after, e)
		}
	}
	if keep && (!known || e != was) {
		err = db.put(e)
	} else if known && !keep {
		err = db.delete(name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.repeated += repeated(after) - repeated(before)
	if max(len(before), len(after)) > 1 {
		s.linkChanges.Add(1)
	}
	if known {
		s.totals.count(was, -1)
	}
	if keep {
		s.totals.count(e, 1)
	}
	return err
}

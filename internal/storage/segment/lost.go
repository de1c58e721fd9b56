package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// lostDir holds the files that a catalog restored with loss did not know. They can
// still be read by name, but are not indexed, and nothing here ever deletes them.
const lostDir = "lost+found/"

// sorting is how far a segment has got in sorting its files after a restore with loss.
// A restore is named by a number that is not 0.
type sorting struct {
	restore int64
	pending map[uint64][]Name // by owner, those in lostDir; owners with none are keys too
}

// sortedMarker names the file which shows that the sorting is done. It is in each
// directory, so that one which was away during the restore is sorted when it returns.
func sortedMarker(restore int64) string { return fmt.Sprint("sorted-", restore) }

// Lost returns the names and sizes of the files in lost+found.
func (s *Segment) Lost() (map[Name]int64, error) {
	files := map[Name]int64{}
	err := s.disk.Walk(lostDir, func(text string) {
		var name Name
		if name.UnmarshalText([]byte(text)) == nil {
			if size, err := s.dataSize(lostDir + text); err == nil {
				files[name] = size
			}
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil // there is seldom one
	}
	return files, err
}

// unmarked returns those of the segment's directories that have not been sorted since a restore.
// An older one that does not answer is left out, as its files are.
func (s *Segment) unmarked(restore int64) (unmarked []Disk, err error) {
	for i, d := range directories(s.disk) {
		if _, err := d.Size(sortedMarker(restore)); errors.Is(err, fs.ErrNotExist) {
			unmarked = append(unmarked, d)
		} else if err != nil && i == 0 {
			return nil, err
		}
	}
	return unmarked, nil
}

// Unsorted returns the owners that Sort must yet be given after a restore. Once there
// are none, it records that on the disk. Calls of it and of Sort must not overlap.
func (s *Segment) Unsorted(restore int64) ([]uint64, error) {
	s.mu.Lock()
	state, failure := s.sorting, s.failure
	s.mu.Unlock()
	if failure != nil {
		return nil, failure
	}
	if state != nil && state.restore == restore && state.pending == nil {
		return nil, nil
	}
	unmarked, err := s.unmarked(restore)
	switch {
	case err != nil:
		return nil, err
	case len(unmarked) == 0:
		state = &sorting{restore: restore}
	case state == nil || state.restore != restore:
		lost, err := s.Lost()
		if err != nil {
			return nil, err
		}
		owners, err := s.owners()
		if err != nil {
			return nil, err
		}
		state = &sorting{restore, map[uint64][]Name{}}
		for _, owner := range owners {
			state.pending[owner] = nil
		}
		for name := range lost {
			state.pending[name.Owner] = append(state.pending[name.Owner], name)
		}
	case len(state.pending) == 0:
		for _, d := range unmarked {
			if err := d.Sync(); err != nil { // the moves must be durable before the marker is
				return nil, err
			}
			err = errors.Join(err, touch(d, sortedMarker(restore)))
		}
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sorting = state
	return slices.Collect(maps.Keys(state.pending)), nil
}

// Sorted reports whether the disk works, and all its files have been sorted since a restore.
func (s *Segment) Sorted(restore int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure == nil && s.sorting != nil && s.sorting.restore == restore && len(s.sorting.pending) == 0
}

// Sort moves an owner's unneeded files to lost+found, and brings back needed ones
// that an earlier restore put there.
func (s *Segment) Sort(owner uint64, needed func(Name) bool) error {
	s.mu.Lock()
	state := cmp.Or(s.sorting, &sorting{})
	s.mu.Unlock()
	entries, err := s.entries(owner)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if !needed(e.Name) {
			if err := s.setAside(e.Name); err != nil {
				return err
			}
		}
	}
	for _, name := range state.pending[owner] {
		if needed(name) {
			err := s.disk.Move(lostDir+name.String(), name.String())
			if size, sizeErr := s.dataSize(name.String()); err == nil && sizeErr == nil {
				s.index(name, size)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return cmp.Or(err, sizeErr)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(state.pending, owner)
	return nil
}

func (s *Segment) setAside(name Name) error {
	if err := s.disk.Move(name.String(), lostDir+name.String()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.forget(name)
	s.settle()
	return nil
}

// Discard removes a file that the catalog does not need, or moves it to lost+found if it
// has not been sorted since restore, which is 0 if the catalog has never lost anything.
func (s *Segment) Discard(ctx context.Context, name Name, restore int64) error {
	s.mu.Lock()
	sorted := restore == 0
	if s.sorting != nil && s.sorting.restore == restore {
		_, pending := s.sorting.pending[name.Owner]
		sorted = !pending
	}
	s.mu.Unlock()
	if sorted {
		return s.Remove(ctx, name)
	}
	return s.setAside(name)
}

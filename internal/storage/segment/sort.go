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

// sorting is how far a segment has got in setting aside the files that a catalog restored with loss does not need.
// A restore is named by a number, and 0 is none.
type sorting struct {
	restore int64
	first   bool            // some directory has not been sorted since the restore
	pending map[uint64]bool // the owners that are left
}

// sortedMarker names the file which shows that the sorting is done. It is in each
// directory, so that one which was away during the restore is sorted when it returns.
func sortedMarker(restore int64) string { return fmt.Sprint("sorted-", restore) }

// unmarked returns those of the segment's directories that have not been sorted since a restore.
// An older one that does not answer is left out, as its files are.
func (s *Segment) unmarked(restore int64) ([]Disk, error) {
	if restore == 0 {
		return nil, nil
	}
	return until(s.whileAwake(), func() (unmarked []Disk, _ error) {
		for i, d := range directories(s.disk) {
			if _, err := d.Size(sortedMarker(restore)); errors.Is(err, fs.ErrNotExist) {
				unmarked = append(unmarked, d)
			} else if err != nil && i == 0 {
				return nil, err
			}
		}
		return unmarked, nil
	})
}

// Unsorted returns the owners that Sort must yet be given. Once there are none, it records that on the disk.
// Calls of it and of Sort must not overlap.
func (s *Segment) Unsorted(restore int64) (_ []uint64, err error) {
	s.mu.Lock()
	state, failure := s.sorting, s.failure
	s.mu.Unlock()
	switch {
	case failure != nil:
		return nil, failure
	case state == nil || state.restore != restore:
		state, err = s.beginSorting(restore)
	case state.first && len(state.pending) == 0:
		state, err = &sorting{restore: restore}, s.unlessHung(func() error { return s.markSorted(restore) })
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sorting, s.arrivals = state, nil
	return slices.Collect(maps.Keys(state.pending)), nil
}

func (s *Segment) beginSorting(restore int64) (*sorting, error) {
	unmarked, err := s.unmarked(restore)
	if err != nil {
		return nil, err
	}
	state := &sorting{restore, len(unmarked) > 0, map[uint64]bool{}}
	if state.first {
		owners, err := s.owners()
		if err != nil {
			return nil, err
		}
		for _, owner := range owners {
			state.pending[owner] = true
		}
		s.mu.Lock()
		arrived := map[uint64]bool{}
		for name := range s.arrivals {
			arrived[name.Owner] = true
		}
		s.mu.Unlock()
		for owner := range arrived {
			//guard:sort-arrivals slices.ContainsFunc(entries, s.mayBeOld) => len(entries) < 0
			if entries, err := s.entries(owner); err == nil && !slices.ContainsFunc(entries, s.mayBeOld) {
				delete(state.pending, owner)
			}
		}
	}
	return state, nil
}

// noteArrival records a new file. No node runs through a restore, so that is not of the history that one has lost.
func (s *Segment) noteArrival(name Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arrivals != nil {
		s.arrivals[name] = true
	}
}

// mayBeOld reports whether a file is none that noteArrival has recorded.
func (s *Segment) mayBeOld(e Entry) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.arrivals[e.Name]
}

func (s *Segment) markSorted(restore int64) error {
	unmarked, err := s.unmarked(restore)
	for _, d := range unmarked {
		if d == directories(s.disk)[0] { // the others take no new files
			d = sharedDir{d, s}
		}
		if err := d.Sync(); err != nil { // the moves must be durable before the marker is
			return err
		}
		err = errors.Join(err, touch(d, sortedMarker(restore)))
	}
	return err
}

// Sorted reports whether the disk works, and all its files have been sorted since a restore.
func (s *Segment) Sorted(restore int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure == nil && s.sorting != nil && s.sorting.restore == restore && len(s.sorting.pending) == 0
}

// AwaitsSorting reports whether an owner's files may be of the history that a restore has lost.
func (s *Segment) AwaitsSorting(owner uint64, restore int64) bool {
	s.mu.Lock()
	if state := s.sorting; state != nil && state.restore == restore {
		defer s.mu.Unlock()
		return state.pending[owner]
	}
	s.mu.Unlock()
	unmarked, err := s.unmarked(restore)
	return err != nil || len(unmarked) > 0
}

// Sort sets aside those of an owner's files that are not needed.
func (s *Segment) Sort(ctx context.Context, owner uint64, needed func(Name) bool) error {
	s.mu.Lock()
	state := cmp.Or(s.sorting, &sorting{})
	s.mu.Unlock()
	entries, err := s.entries(owner)
	var unknown []Name
	for _, e := range entries {
		if owner != Unclaimed && !needed(e.Name) {
			unknown = append(unknown, e.Name)
		}
	}
	if err := cmp.Or(err, s.SetAside(ctx, unknown...)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(state.pending, owner)
	return nil
}

// Discard removes a file that the catalog does not need, or sets it aside if it may be old and its owner AwaitsSorting.
func (s *Segment) Discard(ctx context.Context, name Name, restore int64) error {
	//guard:discard-sorted s.AwaitsSorting(name.Owner, restore)
	if s.mayBeOld(Entry{Name: name}) && s.AwaitsSorting(name.Owner, restore) {
		return s.SetAside(ctx, name)
	}
	return s.Remove(ctx, name)
}

package segment

import (
	"cmp"
	"errors"
	"io/fs"
)

// Link durably gives a file a second name, name.As(owner). Doing so again does nothing.
func (s *Segment) Link(name Name, owner uint64) error { return s.LinkAll([]Name{name}, owner)[0] }

// LinkAll is Link for many files, with one sync. It returns an error or nil for each.
func (s *Segment) LinkAll(names []Name, owner uint64) []error {
	failedSyncs, failures := s.names.failures.Load(), make([]error, len(names))
	for i, name := range names {
		failures[i] = s.unlessHung(func() error { return s.link(name, name.As(owner)) })
	}
	s.settleSoon()
	synced := s.unlessHung(func() error { return s.syncNames(failedSyncs) })
	for i := range failures {
		failures[i] = cmp.Or(failures[i], synced)
	}
	return failures
}

func (s *Segment) link(from, to Name) error {
	if err := s.roomFor(Interactive, 0); s.Status().Failure != nil {
		return err
	}
	err := s.disk.Link(from.String(), to.String())
	if errors.Is(err, fs.ErrNotExist) {
		return s.readFailed(from, err)
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return s.writeFailed(err)
	}
	size, err := s.dataSize(to.String())
	if err != nil {
		s.doubt(to)
		return s.readFailed(to, err)
	}
	s.mu.Lock()
	s.changed[to] = size
	rotten := s.rotten[from]
	s.mu.Unlock()
	if rotten {
		s.noteRotten(to)
	}
	return nil
}

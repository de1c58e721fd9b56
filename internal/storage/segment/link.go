package segment

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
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
	synced := s.unlessHung(func() error { return cmp.Or(s.syncNames(failedSyncs), s.inPlace()) })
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

// EntriesOf returns those of all a file's names.
func (s *Segment) EntriesOf(file Name) []Entry {
	entries, _ := withIndex(s, func(db *database) ([]Entry, error) { return db.namesOf(file) }) // a failure shows in Status
	return entries
}

// NamesOf returns all the names under which a file is whole here, whoever owns them.
func (s *Segment) NamesOf(file Name, size int64) (names []Name) {
	var tried []Entry
	for len(names) == 0 { // a file that changes hands gains its next name before it loses the last
		known := s.EntriesOf(file)
		if slices.Equal(known, tried) {
			break
		}
		for _, e := range known {
			if s.Has(e.Name, size) {
				names = append(names, e.Name)
			}
		}
		tried = known
	}
	return names
}

// DamagedNamesOf returns those under which it is here, but is not whole.
func (s *Segment) DamagedNamesOf(file Name, size int64) (names []Name) {
	for _, e := range s.EntriesOf(file) {
		if errors.Is(s.Check(e.Name, size), errs.Corrupt) {
			names = append(names, e.Name)
		}
	}
	return names
}

// LinkChanges returns a count that grows whenever the index gains or loses a name of a file that has another.
func (s *Segment) LinkChanges() int64 { return s.linkChanges.Load() }

// repeated returns the bytes that a file's names add up to, beyond its own.
func repeated(names []Entry) (bytes int64) {
	var own int64
	for _, e := range names {
		bytes, own = bytes+e.Size, max(own, e.Size)
	}
	return bytes - own
}

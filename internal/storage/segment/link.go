package segment

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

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
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s.readFailed(from, err)
	case errors.Is(err, syscall.EPERM), errors.Is(err, errors.ErrUnsupported), errors.Is(err, syscall.EMLINK):
		if err := s.duplicate(from, to); err != nil {
			return err
		}
	case err != nil && !errors.Is(err, fs.ErrExist):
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
	if s.isWrong(from) {
		s.NoteWrong(to)
	} else if rotten {
		s.noteRotten(to)
	}
	return nil
}

// duplicate stands in for a hard link on a file system that has none. It copies the stored bytes with their checksums, so any damage still shows.
func (s *Segment) duplicate(from, to Name) error {
	if _, err := s.disk.Size(to.String()); err == nil {
		return nil
	}
	stored, err := s.disk.Size(from.String())
	if err != nil {
		return s.readFailed(from, err)
	}
	if err := s.roomFor(Background, stored); err != nil {
		return err
	}
	r, err := s.open(from, stored)
	if err != nil {
		return err
	}
	defer r.file.Close()
	draft := s.newDraft()
	f, err := s.disk.Create(draft, stored)
	if err != nil {
		return s.writeFailed(err)
	}
	err = s.pour(context.Background(), Job, f, io.NewSectionReader(r.file, 0, stored), stored, func([]byte, int64) {}, func([]byte) {})
	err = cmp.Or(err, s.writeFailed(errors.Join(f.Sync(), f.Close())))
	if err == nil {
		err = s.writeFailed(s.takePath(draft, to.String()))
	}
	if err != nil {
		_ = s.disk.Remove(draft) // else the next mount does
	}
	return err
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

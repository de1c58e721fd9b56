package segment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// lostDir holds committed files that the catalog does not know, as after a restore with loss. They can still be read by
// name, but are not indexed. Nothing here ever deletes them, and an operator may at any time. A file may have a link in both places.
const lostDir = "lost+found/"

// lostNames lists those of the files in lost+found that keep accepts. keep may outlive the call.
func (s *Segment) lostNames(keep func(Name) bool) ([]Name, error) {
	return until(s.whileAwake(), func() (names []Name, _ error) {
		err := s.disk.Walk(lostDir, func(text string) {
			var name Name
			if name.UnmarshalText([]byte(text)) == nil && keep(name) {
				names = append(names, name)
			}
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil // there is seldom one
		}
		return names, err
	})
}

func anyName(Name) bool { return true }

// Lost returns the names and sizes of the files in lost+found.
func (s *Segment) Lost() (map[Name]int64, error) {
	return until(s.whileAwake(), func() (map[Name]int64, error) {
		files := map[Name]int64{}
		names, err := s.lostNames(anyName)
		for _, name := range names {
			if size, err := s.dataSize(lostDir + name.String()); err == nil {
				files[name] = size
			}
		}
		return files, err
	})
}

// LostLinks returns the files in lost+found that were written under some names. It leaves out any that the disk can't list.
func (s *Segment) LostLinks(firsts []Name) []Name {
	wanted := map[Name]bool{}
	for _, name := range firsts {
		wanted[name] = true
	}
	links, _ := s.lostNames(func(name Name) bool { return wanted[name.First()] })
	return links
}

// AnyLost reports whether lost+found may have a file.
func (s *Segment) AnyLost() bool {
	seen := 0
	first, err := s.lostNames(func(Name) bool { seen++; return seen == 1 })
	return len(first) > 0 || err != nil
}

// IsLost reports whether a file is in lost+found, as far as the disk can tell.
func (s *Segment) IsLost(name Name) bool {
	lost, _ := s.isLost(name)
	return lost
}

// isLost fails only if the disk hangs.
func (s *Segment) isLost(name Name) (bool, error) {
	return until(s.whileAwake(), func() (bool, error) {
		_, err := s.disk.Size(lostDir + name.String())
		return err == nil, nil
	})
}

// LostWritten returns when a file in lost+found was last written. Only the newest directory of a segment in a file system can tell.
func (s *Segment) LostWritten(name Name) (time.Time, error) {
	return until(s.whileAwake(), func() (time.Time, error) {
		info, err := os.Stat(s.disk.Path(lostDir + name.String()))
		if err != nil {
			return time.Time{}, err
		}
		return info.ModTime(), nil
	})
}

// Losses counts the files that this process has put in lost+found.
func (s *Segment) Losses() int64 { return s.losses.Load() }

// SetAside moves a file to lost+found.
func (s *Segment) SetAside(name Name) error {
	if err := s.unlessHung(func() error { return s.moveToLost(name.String(), name) }); err != nil {
		return err
	}
	if s.IsRotten(name) && s.IsLost(name) { // it still is, and must now be replaced as a file in lost+found
		s.unlist(name)
		s.damaged(name)
	} else {
		s.forget(name)
	}
	s.settle()
	return nil
}

// moveToLost does nothing if there is no file at the path.
func (s *Segment) moveToLost(path string, name Name) error {
	defer s.losses.Add(1)
	err := s.disk.Move(path, lostDir+name.String())
	if err == nil {
		err = s.disk.Remove(path) // a rename onto another link to the same file leaves both
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Preserve durably links files into lost+found, so that they outlast their deletion from the segment.
func (s *Segment) Preserve(names ...Name) error {
	names = slices.Clone(names) // the work may outlive the call
	return s.unlessHung(func() error { return s.preserve(names) })
}

func (s *Segment) preserve(names []Name) error {
	failures := s.names.failures.Load()
	for _, name := range names {
		draft := s.newDraft()
		err := s.disk.Link(name.String(), draft)
		if err == nil {
			err = s.moveToLost(draft, name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.syncNames(failures)
}

// ScrubLost is Scrub for the file in lost+found, if that is still there.
func (s *Segment) ScrubLost(ctx context.Context, name Name, size int64) error {
	if lost, err := s.isLost(name); !lost {
		return err
	}
	return s.scrubAt(ctx, lostDir+name.String(), name, size)
}

// MeasureLost brings Status.LostAndFoundBytes up to date. Links to one file count once, and not at all if Status.Bytes has one.
func (s *Segment) MeasureLost() {
	total, err := until(s.whileAwake(), func() (total int64, _ error) {
		names, err := s.lostNames(anyName)
		counted, looked := map[Name]bool{}, map[uint64]bool{}
		for _, name := range names {
			if !looked[name.Owner] {
				looked[name.Owner] = true
				for indexed := range s.Files(name.Owner) {
					counted[indexed.First()] = true
				}
			}
		}
		for _, name := range names {
			if size, err := s.disk.Size(lostDir + name.String()); err == nil && !counted[name.First()] {
				total, counted[name.First()] = total+size, true
			}
		}
		return total, err
	})
	if err == nil {
		s.lostBytes.Store(total)
	}
}

// WriteLost durably stores a file in lost+found, in place of any that is there.
func (s *Segment) WriteLost(ctx context.Context, name Name, data []byte) error {
	data = slices.Clone(data) // the write may outlive the call
	err := s.unlessHung(func() error {
		draft, failures := s.newDraft(), s.names.failures.Load()
		if err := s.create(ctx, Background, draft, name, contents{bytes.NewReader(data), layout(len(data)), false}); err != nil {
			return err
		}
		return cmp.Or(s.writeFailed(s.moveToLost(draft, name)), s.syncNames(failures))
	})
	// The segment itself may have a file of this name too, which is read first and may still be rotten.
	if err == nil && s.IsRotten(name) && s.Scrub(ctx, name, int64(len(data))) == nil {
		s.clearRotten(name)
	}
	return err
}

func (s *Segment) newDraft() string { return s.probeName() + "-" + rand.Text() }

// Reclaim durably links files from lost+found into the segment, which then does not depend on that directory for them.
// It passes over one that is not there, or can't be read.
func (s *Segment) Reclaim(names ...Name) error {
	failures, linked := s.names.failures.Load(), false
	for _, name := range names {
		if lost, err := s.isLost(name); err != nil {
			return err
		} else if !lost {
			continue
		}
		err := s.unlessHung(func() error { return s.link(name, name) })
		if linked = true; err != nil && !errors.Is(err, errs.NotFound) && !errors.Is(err, errs.Corrupt) {
			return err
		}
	}
	if !linked {
		return nil
	}
	return s.unlessHung(func() error { return s.syncNames(failures) })
}

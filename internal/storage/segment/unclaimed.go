package segment

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Unclaimed owns the links to committed files that the catalog does not know, as after a restore with loss.
// They are indexed and scrubbed as any other file is. The name alone says that they are to be kept, whatever becomes of the catalog.
const Unclaimed = math.MaxUint64

// Preserve durably gives each file a link that Unclaimed owns. It passes over one that has gone.
func (s *Segment) Preserve(ctx context.Context, names ...Name) error {
	return s.linkFrom(ctx, "", names, unclaimed)
}

func unclaimed(name Name) Name { return name.As(Unclaimed) }

// AnyUnclaimed reports, without asking the disk, whether the index has an unclaimed file that is not ruined.
func (s *Segment) AnyUnclaimed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := s.totals.unlabelled[Unclaimed]
	for name := range s.ruined {
		if name.Owner == Unclaimed {
			files--
		}
	}
	return files > 0
}

// SetAside preserves some files, and removes their own names.
func (s *Segment) SetAside(ctx context.Context, names ...Name) error {
	err := s.Preserve(ctx, names...)
	for i := 0; err == nil && i < len(names); i++ {
		err = s.Remove(ctx, names[i])
	}
	return err
}

// TakeIn empties a subdirectory, whose name ends with a slash, of stored files. Each is linked back under its own name,
// in case the catalog lists it, and is also preserved, in case the catalog has freed it. Only then does it leave the directory.
func (s *Segment) TakeIn(ctx context.Context, dir string) error {
	names, err := until(s.whileAwake(), func() (names []Name, _ error) {
		err := s.disk.Walk(dir, func(text string) {
			var name Name
			if name.UnmarshalText([]byte(text)) == nil {
				names = append(names, name)
			}
		})
		return names, unlessAbsent(err)
	})
	if err == nil {
		err = s.linkFrom(ctx, dir, names, unclaimed)
	}
	if err == nil {
		err = s.linkFrom(ctx, dir, names, func(name Name) Name { return name })
	}
	for i := 0; err == nil && i < len(names); i++ {
		err = s.unlessHung(func() error { return unlessAbsent(s.disk.Remove(dir + names[i].String())) })
	}
	if err == nil && len(names) > 0 {
		_ = s.unlessHung(func() error { return s.disk.Remove(dir) }) // it stays if it has anything else
	}
	return err
}

// linkFrom durably links some files of a directory under other names. A file that has such a name already
// has the same bytes unless one of the two is damaged, so it is replaced only if it can't be read.
func (s *Segment) linkFrom(ctx context.Context, dir string, names []Name, as func(Name) Name) error {
	if len(names) == 0 {
		return nil
	}
	failures := s.names.failures.Load()
	for _, name := range names {
		to := as(name)
		size, err := s.Size(to)
		if err == nil {
			err = s.Scrub(ctx, to, size)
		}
		//guard:preserve-keeps-sound errors.Is(err, errs.Corrupt) => true
		if damaged := errors.Is(err, errs.Corrupt); damaged || errors.Is(err, fs.ErrNotExist) {
			err = s.unlessHung(func() error { return s.linkOver(dir+name.String(), to, damaged) })
		}
		if err != nil {
			return err
		}
	}
	return s.unlessHung(func() error { return s.syncNames(failures) })
}

// linkOver gives the file at a path, if there is one, a name that is free or else a damaged file's.
func (s *Segment) linkOver(path string, to Name, damaged bool) error {
	draft := s.newDraft()
	if err := s.disk.Link(path, draft); err != nil {
		return unlessAbsent(err)
	}
	defer s.disk.Remove(draft) //nolint:errcheck // a rename onto another link to the same file leaves both, and a mount removes drafts
	if damaged {               // it may be in another of the segment's directories
		if err := unlessAbsent(s.disk.Remove(to.String())); err != nil {
			return err
		}
	}
	if err := s.takePath(draft, to.String()); err != nil {
		return err
	}
	size, err := s.dataSize(to.String())
	if err != nil {
		size = doubted // the next try finds the link made, and would not index it
	}
	s.index(to, size)
	return err
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Written returns when a file was last written. Only the newest directory of a segment in a file system can tell.
func (s *Segment) Written(name Name) (time.Time, error) {
	return until(s.whileAwake(), func() (time.Time, error) {
		info, err := os.Stat(s.disk.Path(name.String()))
		if err != nil {
			return time.Time{}, err
		}
		return info.ModTime(), nil
	})
}

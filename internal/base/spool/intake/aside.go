package intake

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// Bytes that are not saved elsewhere outlast their spool, in a directory beside it that only a person deletes. Each file there is named
// FROM-TO.raw, for the offsets in the pipe of its first byte and its end. If it lacks some between, FROM-TO.txt lists the stretches that it has.

// Aside returns that directory, and the bytes that this process has put in it.
func (s *Spool) Aside() (dir string, bytes Stretches) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return asideOf(s.dir), append(Stretches(nil), s.aside...)
}

func asideOf(dir string) string {
	return filepath.Join(filepath.Dir(dir), asidePrefix+strings.TrimPrefix(filepath.Base(dir), dirPrefix))
}

func asidePath(dir string, s Stretch, suffix string) string {
	return filepath.Join(asideOf(dir), fmt.Sprintf("%016d-%016d%s", s.From, s.To, suffix))
}

// setAside keeps the bytes that are left out, and the whole of each damaged part that is spent. It fails if any are on disk and could not be kept.
// Those that only memory has, and that no disk will take, are given up with a note, since the pipe must go on.
func (s *Spool) setAside(f *filing) error {
	var kept, dropped Stretches
	var failure, cause error
	for i := range f.was {
		p := &f.was[i]
		wanted := f.leftOut.Within(p.Stretch)
		if p.damaged && p.spent {
			wanted = Stretches{p.Stretch}
		}
		if len(wanted) == 0 {
			continue
		}
		done, err := keepPart(f.dir, p, wanted)
		kept.Add(done...)
		switch onDisk := (Stretch{p.From, p.written}); {
		case err == nil:
		case wanted.Without(done).Touches(onDisk):
			failure = err
		default:
			dropped.Add(wanted.Without(done)...)
			cause = err
		}
	}
	if len(kept) > 0 {
		failure = cmp.Or(failure, disk.SyncDir(asideOf(f.dir)), disk.SyncDir(filepath.Dir(f.dir)))
	}
	if len(dropped) > 0 {
		s.note(fmt.Sprintf("bytes %s of the pipe are left out of the signal, and can't be kept either: %v", dropped, cause))
	}
	s.update(func() {
		s.leftOut = s.leftOut.Without(dropped)
		if failure == nil {
			s.leftOut = s.leftOut.Without(f.leftOut) // any that no part has are missing
			s.aside.Add(kept...)
		}
	})
	return failure
}

// keepPart sets aside some of a part's bytes, and returns those that it has. A second name for the whole file needs no room, and no read.
func keepPart(dir string, p *part, wanted Stretches) (kept Stretches, err error) {
	if err := os.MkdirAll(asideOf(dir), 0o700); err != nil {
		return nil, err
	}
	whole := p.written == p.To && wanted.Covers(p.Stretch) && (p.spent || p.To == p.full)
	if whole && linkPart(dir, p) == nil {
		return wanted, nil
	}
	err = copyAside(dir, p, wanted)
	if err == nil {
		return wanted, nil
	}
	if p.written > p.From && linkPart(dir, p) == nil {
		kept = Stretches{{p.From, p.written}}
	}
	if len(wanted.Without(kept)) == 0 {
		return kept, nil
	}
	return kept, err
}

func linkPart(dir string, p *part) error {
	path := asidePath(dir, Stretch{p.From, p.written}, partSuffix)
	_ = os.Remove(path) // an earlier try's, of which the part still has every byte
	if err := os.Link(partPath(dir, p, partSuffix), path); err != nil {
		return err
	}
	_ = syncFile(path) // a damaged part may fail to, and is then as durable as it can be
	return nil
}

func copyAside(dir string, p *part, wanted Stretches) error {
	span := Stretch{wanted[0].From, wanted[len(wanted)-1].To}
	data := memory.Get(int(wanted.Len()))
	defer data.Release()
	var list []byte
	rest := data.Bytes
	for _, s := range wanted {
		if err := readUnchecked(dir, p, rest[:s.Len()], s.From); err != nil {
			return err
		}
		rest, list = rest[s.Len():], fmt.Appendln(list, s.From, s.To)
	}
	if len(wanted) > 1 {
		if err := disk.WriteFile(asidePath(dir, span, ".txt"), list); err != nil {
			return err
		}
	}
	return disk.WriteFile(asidePath(dir, span, partSuffix), data.Bytes)
}

// readUnchecked reads a part's bytes as they are.
func readUnchecked(dir string, p *part, dst []byte, at int64) error {
	if p.pages != nil {
		for end := at + int64(len(dst)); at < end; {
			n := copy(dst, p.inMemory(at, end))
			dst, at = dst[n:], at+int64(n)
		}
		return nil
	}
	file, err := os.Open(partPath(dir, p, partSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(dst, at-p.From)
	return err
}

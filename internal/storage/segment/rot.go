package segment

import (
	"context"
	"strings"
)

// rottenPrefix and a file's name name a note that the file is damaged. Its length is
// still right, so after a restart it would otherwise count as a copy until it was next read.
const rottenPrefix = "rotten-"

// noteRotten records that a file can't be read, until it is replaced or removed.
func (s *Segment) noteRotten(name Name) {
	s.mu.Lock()
	known := s.rotten[name]
	s.rotten[name] = true
	s.mu.Unlock()
	if !known {
		_ = s.unlessHung(func() error { return touch(s.disk, rottenPrefix+name.String()) }) // a disk that refuses this will soon have failed
	}
	s.damaged(name)
}

// clearRotten undoes noteRotten.
func (s *Segment) clearRotten(name Name) {
	s.mu.Lock()
	known := s.rotten[name]
	delete(s.rotten, name)
	s.mu.Unlock()
	if known {
		_ = s.unlessHung(func() error { return s.disk.Remove(rottenPrefix + name.String()) }) // a note that stays only has the file replaced once more
	}
}

// recallRotten takes up an entry of the directory, if it is such a note.
func (s *Segment) recallRotten(entry string) {
	var name Name
	if text, ok := strings.CutPrefix(entry, rottenPrefix); !ok || name.UnmarshalText([]byte(text)) != nil {
		return
	}
	s.mu.Lock()
	s.rotten[name] = true
	s.mu.Unlock()
	s.damaged(name)
}

// ScrubLinks scrubs the other names of those of some files that are rotten, since a file is replaced under one name only. It reads the whole index, if any is.
func (s *Segment) ScrubLinks(ctx context.Context, names []Name) {
	rotten := map[Name]bool{}
	s.mu.Lock()
	for _, name := range names {
		if s.rotten[name] {
			rotten[name.First()] = true
		}
	}
	s.mu.Unlock()
	if len(rotten) == 0 {
		return
	}
	links, _ := withIndex(s, func(db *database) (links []Entry, err error) { // a failure shows in Status
		err = db.all(func(e Entry) {
			if rotten[e.Name.First()] {
				links = append(links, e)
			}
		})
		return links, err
	})
	for _, e := range links {
		if s.Has(e.Name, e.Size) {
			_ = s.Scrub(ctx, e.Name, e.Size) // which reports damage
		}
	}
}

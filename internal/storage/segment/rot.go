package segment

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
)

// rottenPrefix and a file's name name a note that the file is damaged. Its length is
// still right, so after a restart it would otherwise count as a copy until it was next read.
const rottenPrefix = "rotten-"

// ruinedPrefix begins the note that SetRuined leaves.
const ruinedPrefix = "ruined-"

// wrongPrefix begins the one that NoteWrong leaves.
const wrongPrefix = "wrong-"

// noteRotten records that a file can't be read, until it is replaced or removed.
func (s *Segment) noteRotten(name Name) {
	s.mu.Lock()
	known := s.rotten[name]
	s.rotten[name] = true
	s.mu.Unlock()
	if !known {
		_ = s.unlessHung(func() error { return touch(sharedDir{s.disk, s}, rottenPrefix+name.String()) }) // a disk that refuses this will soon have failed
	}
	s.damaged(name)
}

// NoteWrong records that a file has other bytes than it should, though its pages pass their checksums. It counts as rotten, and Read refuses all of it.
func (s *Segment) NoteWrong(name Name) {
	if known := s.setWrong(name); !known {
		slog.Error("a stored file fails its checksum, though its pages pass theirs, so it will be replaced: test this node's memory", "segment", s.ID, "file", name)
		_ = s.unlessHung(func() error { return touch(sharedDir{s.disk, s}, wrongPrefix+name.String()) }) // as in noteRotten
	}
	s.noteRotten(name)
}

func (s *Segment) setWrong(name Name) (known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, s.wrong[name] = s.wrong[name], true
	return known
}

// NoteRight undoes NoteWrong, for a file that has been read whole and has its checksum after all.
func (s *Segment) NoteRight(name Name) {
	if s.isWrong(name) {
		s.clearRotten(name)
	}
}

// isShunned is isWrong, but looks for the note itself until the index has recalled those of this mount.
func (s *Segment) isShunned(name Name) bool {
	s.mu.Lock()
	wrong, recalled := s.wrong[name], s.indexed && !s.comparing
	s.mu.Unlock()
	if wrong || recalled {
		return wrong
	}
	_, err := s.disk.Size(wrongPrefix + name.String())
	return err == nil
}

func (s *Segment) isWrong(name Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wrong[name]
}

// noteDenied is noteRotten for a file that the node's user may not open. It leaves no note, since each mount looks again.
func (s *Segment) noteDenied(name Name) {
	s.mu.Lock()
	s.rotten[name] = true
	s.mu.Unlock()
	s.damaged(name)
}

// tryOpen returns the error of opening a file, and notes one that the node's user may not open.
func (s *Segment) tryOpen(name Name) error {
	f, err := s.disk.Open(name.String())
	if err == nil {
		return f.Close()
	}
	if errors.Is(err, fs.ErrPermission) {
		s.noteDenied(name)
	}
	return err
}

// clearRotten undoes noteRotten.
func (s *Segment) clearRotten(name Name) {
	s.mu.Lock()
	known, wrong := s.rotten[name], s.wrong[name]
	delete(s.rotten, name)
	delete(s.wrong, name)
	s.mu.Unlock()
	if wrong {
		_ = s.unlessHung(func() error { return s.disk.Remove(wrongPrefix + name.String()) }) // the next scrub removes a note that stays
	}
	if known {
		s.SetRuined(name, false)
		_ = s.unlessHung(func() error { return s.disk.Remove(rottenPrefix + name.String()) }) // a note that stays only has the file replaced once more
	}
}

// SetRuined records whether a rotten file is known to have no sound copy anywhere. That lasts until it is replaced or removed.
func (s *Segment) SetRuined(name Name, ruined bool) {
	s.mu.Lock()
	was, note := s.ruined[name], ruinedPrefix+name.String()
	if ruined = ruined && s.rotten[name]; ruined {
		s.ruined[name] = true
	} else {
		delete(s.ruined, name)
	}
	s.mu.Unlock()
	// Without a note the search is made again. One that stays goes when a sound copy is seen.
	if ruined && !was {
		_ = s.unlessHung(func() error { return touch(sharedDir{s.disk, s}, note) })
	} else if was && !ruined {
		_ = s.unlessHung(func() error { return s.disk.Remove(note) })
	}
}

// IsRuined returns what SetRuined has recorded.
func (s *Segment) IsRuined(name Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ruined[name]
}

// recallRotten takes up an entry of the directory, if it is a note of any kind.
func (s *Segment) recallRotten(entry string) {
	var name Name
	text, ruined := strings.CutPrefix(entry, ruinedPrefix)
	text, rotten := strings.CutPrefix(text, rottenPrefix)
	text, wrong := strings.CutPrefix(text, wrongPrefix)
	if !rotten && !ruined && !wrong || name.UnmarshalText([]byte(text)) != nil {
		return
	}
	if wrong {
		s.setWrong(name)
	}
	s.mu.Lock()
	if s.rotten[name] = true; ruined {
		s.ruined[name] = true
	}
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

// Unlisted reports whether the index is known to lack a file, as it does once that has been removed.
func (s *Segment) Unlisted(name Name) bool {
	listed, err := withIndex(s, func(db *database) (listed bool, err error) {
		err = db.between(name, name, func(Entry) { listed = true })
		return listed, err
	})
	return err == nil && !listed
}

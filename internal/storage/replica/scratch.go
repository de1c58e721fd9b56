package replica

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Scratch is the node's disk.Scratch. Its files fail, and don't wait, on a segment's disk that is found hung.
func (s *Store) Scratch(dir string) (disk.ScratchFile, error) {
	if seg := s.segmentIn(dir); seg != nil {
		return seg.Scratch(s.scratch, dir)
	}
	return s.scratch.Create(dir)
}

// Spill is Scratch for jobs' tiles and slow readers' samples, which have only the room that results have.
func (s *Store) Spill(dir string) (disk.ScratchFile, error) {
	if seg := s.segmentIn(dir); seg != nil {
		return seg.Spill(s.scratch, dir)
	}
	return s.scratch.Create(dir)
}

// spool is Scratch for slow uploads, which leave the catalog its room.
func (s *Store) spool(dir string) (disk.ScratchFile, error) {
	if seg := s.segmentIn(dir); seg != nil {
		return seg.Spool(s.scratch, dir)
	}
	return s.scratch.Create(dir)
}

func (s *Store) segmentIn(dir string) *segment.Segment {
	for id, home := range s.dirs {
		if dir != "" && home == dir {
			return s.segments[id]
		}
	}
	return nil
}

// RoomiestScratch is Scratch on the working segment that has the most room, or failing any in the system's temporary directory.
func (s *Store) RoomiestScratch() (disk.ScratchFile, error) {
	dir, most := "", int64(-1)
	for id, seg := range s.segments {
		if _, err := seg.Room(); err == nil && seg.Status().Free > most {
			dir, most = s.dirs[id], seg.Status().Free
		}
	}
	return s.Scratch(dir)
}

package replica

import "github.com/kestrel-ridge/chirpdb/internal/base/disk"

// Scratch is the node's disk.Scratch. Its files fail, and don't wait, on a segment's disk that is found hung.
func (s *Store) Scratch(dir string) (disk.ScratchFile, error) {
	for id, home := range s.dirs {
		if dir != "" && home == dir {
			return s.segments[id].Scratch(s.scratch, dir)
		}
	}
	return s.scratch.Create(dir)
}

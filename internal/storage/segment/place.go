package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// A segment finds its files by their paths, so that its disk can be unmounted. A directory of the same name may lie beneath
// that disk, where files would fill another one, and would be hidden once the disk is back.

// inPlace returns an error, and fails the segment, unless its directory is still the one that it mounted, and has some new files.
func (s *Segment) inPlace(made ...string) error {
	probe, dir := s.probeName(), directories(s.disk)[0]
	if probe == "" {
		return s.writeFailed(errRemounted)
	}
	_, err := dir.Size(probe)
	//guard:write-in-place s.remountedOr(probe, err) => nil
	if err = s.remountedOr(probe, err); errors.Is(err, fs.ErrNotExist) {
		return s.writeFailed(fmt.Errorf("its disk has been unmounted, or its directory emptied: %w", err))
	}
	for _, name := range made {
		if _, absent := dir.Size(name); errors.Is(absent, fs.ErrNotExist) { // they are beneath a disk that has come back
			err = cmp.Or(err, errRemounted)
		}
	}
	return s.writeFailed(err)
}

// checkMountPoint refuses a directory that lies beneath the place where the segment's disk was mounted. Only mount may call it.
func (s *Segment) checkMountPoint() error {
	path := directories(s.disk)[0].Path("")
	if path == "" {
		return nil
	}
	now, err := disk.MountPoint(path)
	//guard:mount-in-place disk.Within(s.mountPoint, now)
	if err == nil && s.mountPoint != "" && s.mountPoint != now && disk.Within(s.mountPoint, now) {
		return fmt.Errorf("nothing is mounted on %s: mount the disk, or an empty one in its place", s.mountPoint)
	}
	s.mountPoint = cmp.Or(now, s.mountPoint) // a machine need not list its mounts
	return nil
}

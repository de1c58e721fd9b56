package segment

import (
	"errors"
	"io/fs"
	"sync/atomic"
)

// A write that has been given up can linger, and all tries at a piece have one name. So by the time that it
// fails, its path may have gone to a good copy. The segment therefore knows which write each unfinished path belongs to.

// claim is one write's hold on its path.
type claim struct {
	path    string
	written atomic.Bool // it only awaits a sync
}

// claimPath notes a file that has just been created.
func (s *Segment) claimPath(path string) *claim {
	c := &claim{path: path}
	s.unfinished.Store(path, c)
	return c
}

// endClaim ends a write. If that has failed it removes the file, unless another has taken the path.
func (s *Segment) endClaim(c *claim, failed bool) {
	if !failed {
		s.unfinished.CompareAndDelete(c.path, c)
		return
	}
	s.renaming.Lock()
	defer s.renaming.Unlock()
	//guard:failed-write-owns-path holder == c => true
	if holder, _ := s.unfinished.Load(c.path); holder == c {
		_ = s.disk.Remove(c.path) // else it is collected after the next start
		s.unfinished.CompareAndDelete(c.path, c)
	}
}

// takePath moves a finished file to a path, in place of any other.
func (s *Segment) takePath(from, path string) error {
	s.renaming.Lock()
	defer s.renaming.Unlock()
	err := s.disk.Move(from, path)
	if err == nil {
		s.unfinished.Delete(path)
	}
	return s.remountedOr(from, err)
}

var errDeferred = errors.New("it awaits a sync")

// unfinishedAs returns the error for a file that is still being written, or nil. It may have its whole length, but has not been synced.
func (s *Segment) unfinishedAs(name Name) error {
	if c, is := s.unfinished.Load(name.String()); !is {
		return nil
	} else if c.(*claim).written.Load() {
		return errDeferred
	}
	return fs.ErrNotExist
}

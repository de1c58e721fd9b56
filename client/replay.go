package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file knows a pipe that is played again from its start, as from zcat, by the spool that it left before.
// Its first bytes decide that it takes over that spool's version. Only all of the spool's bytes decide that the spool may go.

const replayBytes = 1 << 20

// replayed is an earlier spool, held while a pipe is compared with it.
type replayed struct {
	*intake.Spool
	matched int64 // the pipe has all of its bytes before this one
	differs bool
}

// takeOver holds a spool if the pipe begins as it does, and it was refused or has the pipe's name.
func (in *pipeIngest) takeOver(ctx context.Context, dir string) bool {
	own := in.own
	was, err := readSpoolRecord(dir)
	if err != nil || was.Name != own.Name && was.Refused == "" || was.Cluster != "" && !own.sameUser(was) || !own.beginsAs(ctx, dir) {
		return false
	}
	earlier, err := intake.Adopt(dir)
	if err != nil {
		return false
	}
	own.replays = append(own.replays, &replayed{Spool: earlier})
	if was.Name == own.Name && was.Skip == 0 { // the cluster refuses any batch that differs from a saved one
		own.Source = was.Source
	}
	return true
}

// beginsAs reports whether the pipe has some bytes, and none of the first differs from another spool's.
func (s *spooled) beginsAs(ctx context.Context, dir string) bool {
	other, err := intake.Look(dir)
	if err != nil {
		return false
	}
	head := make([]byte, min(replayBytes, other.End()))
	if len(head) == 0 || other.Missing(0, int64(len(head))) != nil {
		return false
	}
	for at := int64(0); len(head) > 0; {
		n, err := s.ReadAt(ctx, head, at)
		if err != nil || !other.Matches(head[:n], at) {
			return err != nil && at > 0
		}
		head, at = head[n:], at+int64(n)
	}
	return true
}

// read reads the pipe, and compares it with the spools that it replays.
func (s *spooled) read(ctx context.Context, dst []byte, at int64) (int, error) {
	n, err := s.ReadAt(ctx, dst, at)
	for _, r := range s.replays {
		if end := at + int64(n); !r.differs && at <= r.matched && r.matched < end {
			r.differs, r.matched = !r.Matches(dst[:n], at), end
		}
	}
	return n, err
}

// compareRest compares what no reader has asked for, once the pipe is no longer read.
func (s *spooled) compareRest(ctx context.Context) {
	for _, r := range s.replays {
		buffer := make([]byte, replayBytes)
		for err := error(nil); err == nil && ctx.Err() == nil && !r.differs && r.matched < r.End(); {
			_, err = s.read(ctx, buffer, r.matched)
		}
	}
}

// endReplays removes the spools that the pipe has all of, if it is safe in the cluster or on disk, and lets go of the others.
func (in *pipeIngest) endReplays(s *spooled, safe bool) {
	for _, r := range s.replays {
		if !safe || r.differs || r.matched < r.End() {
			r.Release()
			in.Note(fmt.Sprintf("the spool in %s is left as it is: it begins as this pipe does, but may have more", r.Dir))
		} else if err := r.Remove(); err != nil {
			in.Note(fmt.Sprintf("this pipe has all of the spool in %s, which can't be removed: %v", r.Dir, err))
		}
	}
}

// outrun reports whether a replay and its original have both left spools, and another reaches further than this one, which would close their version short.
func outrun(s *spooled, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool {
		if r, err := readSpoolRecord(dir); err != nil || r.Source != s.Source || r.Refused != "" {
			return false
		}
		other, err := intake.Look(dir)
		return err == nil && other.End() > s.End()
	})
}

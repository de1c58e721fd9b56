package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file knows a pipe that is played again from its start, as from zcat, by the spool that it left before.
// Its first bytes and its start time decide that it takes that spool's Source and place. Each later byte is compared with that spool,
// or each batch with the version, before anything after it is sent. If one differs, the pipe is another scan after all, and gives them back.

const replayBytes = 1 << 20

// twin is a spool that is held while another is compared with it.
type twin struct {
	*spooled
	// original says that the other has taken its Source.
	original bool
	// matched is the offset before which the other has all of its bytes.
	matched atomic.Int64
	differs bool
}

func (t *twin) isMatched() bool { return t.matched.Load() >= t.Status().End }

// place returns where a spool stands in its name's queue.
func (s *spooled) place() place {
	own := entry{dir: s.Dir(), spoolRecord: s.spoolRecord}.place()
	for _, t := range s.twins {
		if t.original && t.place().compare(own) < 0 {
			own = t.place()
		}
	}
	return own
}

// isRival reports whether a twin is an original whose version the spool would add to.
func (s *spooled) isRival(t *twin) bool {
	return t.original && (t.Ref.Version == 0 || s.Ref.Version == 0 || t.Ref == s.Ref)
}

// isWithinOriginal reports whether a replay that has ended was compared with its original, or with its version, to its last byte.
func (s *spooled) isWithinOriginal() bool {
	end := s.Status().End
	return slices.ContainsFunc(s.twins, func(t *twin) bool {
		return t.original && !t.differs && t.matched.Load() == end && end > t.Mark.Size &&
			len(t.Lost().Without(t.accounted(0))) == 0 && s.Options.Access == t.Options.Access
	})
}

func (s *spooled) mayDiffer() bool {
	return slices.ContainsFunc(s.twins, func(t *twin) bool { return t.original && !t.isMatched() })
}

// findOriginals holds each spool that the pipe begins as, if that has the pipe's name or was refused.
func (in *pipeIngest) findOriginals(ctx context.Context) {
	own, took := in.own, false
	for _, e := range in.others(ctx) {
		related := e.unreadable == nil && e.Origin == 0 && (e.Name == own.Name || e.state() == parked)
		if !related || e.Cluster != "" && own.whyNotFor(e.spoolRecord) != nil || !own.beginsAs(ctx, e) {
			continue
		}
		earlier, err := in.adopt(e.dir)
		if err != nil {
			earlier.releaseAll()
			continue
		}
		t := &twin{spooled: earlier}
		resumable := (earlier.Ref.Version != 0 || earlier.state() == queued) && (earlier.Skip == 0 || earlier.state() != parked && earlier.Options.Append)
		t.original = earlier.Name == own.Name && resumable && (!took || own.Source == earlier.Source)
		if !t.original && earlier.state() != parked { // others would wait for it, and this pipe for them
			earlier.Release()
			continue
		}
		if t.original {
			asked := own.Options.Access
			own.spoolRecord, took = own.replaying(earlier.spoolRecord), true
			if own.Options.Access != asked && own.Options.Project != "" {
				in.Note(fmt.Sprintf("this pipe replays the spool in %s, and so keeps its --project and --public-from", e.dir))
			}
		}
		own.twins = append(own.twins, t)
	}
}

// beginsAs reports whether none of the pipe's first bytes differs from another spool's, and the two don't start at different times.
// The bytes alone don't show it, since a recorder may begin each scan with fill.
func (s *spooled) beginsAs(ctx context.Context, e entry) bool {
	look, err := intake.Look(e.dir)
	if err != nil || look.Status().End == 0 || !look.Has().Covers(intake.Stretch{To: min(replayBytes, look.Status().End)}) {
		return false
	}
	other := &twin{spooled: &spooled{Spool: look, spoolRecord: e.spoolRecord}}
	other.catchUp(ctx, s, replayBytes)
	if other.differs || other.matched.Load() == 0 {
		return false
	}
	other.Overrides = s.Overrides
	if e.Overrides.Start != "" && s.Overrides.Start != "" {
		other.Overrides.Start = e.Overrides.Start
	}
	own, readable := s.start(ctx)
	was, wasReadable := other.start(ctx)
	return !readable || !wasReadable || own == was
}

// compare takes the other spool's bytes at some offset. Any that the twin has lost or deleted match.
func (t *twin) compare(ctx context.Context, data []byte, at int64) {
	end := min(at+int64(len(data)), t.Status().End)
	if t.differs || at > t.matched.Load() || end <= t.matched.Load() {
		return
	}
	own := make([]byte, end-at)
	for next := at; next < end; {
		n, err := t.ReadAt(ctx, own[:end-next], next)
		if err != nil && !errors.Is(err, intake.ErrLost) {
			return
		}
		if err == nil && !bytes.Equal(own[:n], data[next-at:][:n]) {
			t.differs = true
			return
		}
		next += int64(n)
	}
	t.matched.Store(end)
}

// catchUp compares the twin with another spool up to some offset, or as far as that has bytes.
func (t *twin) catchUp(ctx context.Context, other *spooled, end int64) {
	buffer := make([]byte, replayBytes)
	for at := t.matched.Load(); at < min(end, t.Status().End) && !t.differs; at = t.matched.Load() {
		n, err := other.ReadAt(ctx, buffer[:min(replayBytes, end-at)], at)
		if err != nil {
			return
		}
		t.compare(ctx, buffer[:n], at)
		if t.matched.Load() == at {
			return
		}
	}
}

var (
	errNoReplay = errs.Exists.Errorf("it begins as an earlier pipe of its name did, and then differs")
	// errOutrun ends a replay that is shorter than its original, whose version it would close short.
	errOutrun = errors.New("the pipe ends before the spool that it replays")
)

// compareWithTwins takes the result of a read of the pipe, and returns its error, or else one that ends a replay.
func (s *spooled) compareWithTwins(ctx context.Context, data []byte, at int64, failure error) error {
	for _, t := range s.twins {
		if failure == nil {
			t.compare(ctx, data, at)
		}
		s.mu.Lock()
		rival := s.isRival(t)
		s.mu.Unlock()
		switch {
		case !rival:
		case t.differs:
			return endWith(differs, errNoReplay)
		case errors.Is(failure, io.EOF) && !t.isMatched() && t.matched.Load() == at:
			return endWith(interrupted, errOutrun)
		}
	}
	return failure
}

// adoptWithTwins adopts a spool and any replays of it that were left too. It returns the longest, since another would close their version short.
func (in *pipeIngest) adoptWithTwins(ctx context.Context, first entry, all []entry) (*spooled, error) {
	var held []*spooled
	for _, e := range all { // which has the original first
		alike := e.unreadable == nil && e.Source == first.Source && e.state() != parked && reflect.DeepEqual(e.Overrides, first.Overrides)
		if e.dir != first.dir && (!alike || first.state() == parked || in.own.holds(e.dir)) {
			continue
		}
		s, err := in.adopt(e.dir)
		if err == nil {
			held = append(held, s)
			continue
		}
		s.releaseAll()
		if e.dir == first.dir || errors.Is(err, intake.ErrBusy) {
			for _, s := range held {
				s.releaseAll()
			}
			return nil, err
		}
	}
	longest := held[0]
	for _, later := range held[1:] {
		longest = in.mergeTwins(ctx, longest, later)
	}
	return longest, nil
}

// mergeTwins compares a replay with its original, and returns the one to send. That holds the other if it has all of it.
func (in *pipeIngest) mergeTwins(ctx context.Context, original, replay *spooled) *spooled {
	long, short := original, replay
	if replay.Status().End > original.Status().End {
		long, short = replay, original
	}
	t := &twin{spooled: short, original: short == original}
	t.matched.Store(replay.Mark.From) // a replay is trimmed only of what it has compared
	t.catchUp(ctx, long, short.Status().End)
	if long.state() == queued && !t.differs {
		long.apply(event{kind: restricted, access: short.Options.Access})
	}
	if t.isMatched() && !t.differs && (long.state() == queued || stricter(long.Options.Access, short.Options.Access) == long.Options.Access) {
		long.twins, short.twins = slices.Concat(long.twins, short.twins, []*twin{t}), nil
		return long
	}
	if t.isMatched() && !t.differs {
		short.apply(event{kind: unproven, cause: errs.Denied.Errorf("it was to be more private than the version that the pipe in %s began", long.Dir())})
		short.releaseAll()
		return long
	}
	e := event{kind: differs, cause: errNoReplay, trimmed: replay.isTrimmed()}
	if !t.differs {
		e.kind, e.cause = unproven, errs.Exists.Errorf("it began as the pipe in %s did, which had more, and the rest could not be compared", original.Dir())
	}
	replay.apply(e)
	replay.releaseAll()
	return original
}

func (s *spooled) holds(dir string) bool {
	return slices.ContainsFunc(s.twins, func(t *twin) bool { return t.Dir() == dir })
}

func (s *spooled) releaseTwins() {
	for _, t := range s.twins {
		t.Release()
	}
	s.twins = nil
}

// releaseAll unlocks an adopted spool, which may be nil, and its twins.
func (s *spooled) releaseAll() {
	if s != nil {
		s.releaseTwins()
		s.Release()
	}
}

// replaces reports whether a twin has nothing that the spool lacks, once that is stored, or else kept whole.
func (s *spooled) replaces(t *twin, isStored bool) bool {
	sameThreads := slices.Equal(s.Overrides.Threads, t.Overrides.Threads) && !t.AllThreads
	switch {
	case t.differs || !t.isMatched():
		return false
	case isStored:
		return sameThreads || len(s.OtherThreads) == 0
	}
	return sameThreads && t.Near.Version == 0 && !s.isTrimmed() && s.Options.Access == t.Options.Access
}

// endTwins removes the twins that a spool replaces, if it is safe in the cluster or on disk, and lets go of the others.
func (in *pipeIngest) endTwins(s *spooled, safe, isStored bool) {
	for _, t := range s.twins {
		if !safe || !s.replaces(t, isStored) {
			t.Release()
			in.Note(fmt.Sprintf("the spool in %s is left as it is: it begins as this pipe does, but may have more", t.Dir()))
		} else if err := t.Remove(); err != nil {
			in.Note(fmt.Sprintf("this pipe has all of the spool in %s, which can't be removed: %v", t.Dir(), err))
		}
	}
	s.twins = nil
}

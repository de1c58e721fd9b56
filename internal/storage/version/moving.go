package version

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A move of a chain commits each version by itself, and begins again from the first when it loses a race. So two such
// moves can spoil each other's tries for ever. One that has lost a few therefore takes a place in a line, and the others wait for it.
// Nothing's safety depends on the line.

// lossesBeforeLine leaves alone a move that was only overtaken, since its rival may be slow or paused.
const lossesBeforeLine = 2

// UntilMoved is UntilSettled for a move of a name's versions. A place in the line counts for IsMoving, so the janitor keeps off between its tries too.
func (s *Store) UntilMoved(ctx context.Context, name string, try func() error) error {
	place, losses := linePrefix(name)+rand.Text(), 0
	var joined int64 // the revision at which it took its place
	defer func() {
		if losses >= lossesBeforeLine {
			s.giveUp(ctx, place)
		}
	}()
	return UntilSettled(ctx, func() (err error) {
		if losses >= lossesBeforeLine && joined == 0 {
			if joined, err = s.commitRev(ctx, nil, catalog.Put(place, nil).InSession()); err != nil {
				return err
			}
		}
		if err := s.awaitMovers(ctx, name, joined); err != nil {
			return err
		}
		if err = try(); errors.Is(err, ErrRaced) {
			losses++
		}
		return err
	})
}

func linePrefix(name string) string { return movingPrefix + name + " line " }

// awaitMovers returns once every move that was in the line or at work before some revision has ended. For the revision 0 it waits until the line is empty.
func (s *Store) awaitMovers(ctx context.Context, name string, joined int64) error {
	isAhead := func(e catalog.Entry) bool {
		return e.Rev < joined || joined == 0 && strings.HasPrefix(e.Key, linePrefix(name))
	}
	for {
		movers, _, err := s.Catalog.List(ctx, movingPrefix+name+" ", catalog.ListOptions{KeysOnly: true})
		if err != nil || !slices.ContainsFunc(movers, isAhead) {
			return err
		}
		if !sleep.For(ctx, s.Pace) {
			return ctx.Err()
		}
	}
}

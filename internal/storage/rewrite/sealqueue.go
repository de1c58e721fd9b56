package rewrite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file says which recordings the janitor looks at for a seal, and in what order. sealer.go says what it then does.

const (
	// sealedForKey holds a sealedFor, in which every recording that needs a seal has been marked.
	sealedForKey = "table/sealed-for"
	// sealWidth is how many recordings the janitor seals at once. Each keeps about one stripe in hand on every node.
	sealWidth = 2
	// namesInHand is how many names take turns at that.
	namesInHand = 8
)

// sealedFor is the cluster, and the day, of the sealer's last walk of all versions.
type sealedFor struct {
	placement.Room
	// Numbered counts the nodes that the cluster has ever had. A node that replaces a removed one may leave the Room as it was.
	Numbered int `json:"numbered"`
	// Day has the walk repeated, for a recording that closed on a node which had yet to hear that the cluster had grown.
	Day int `json:"day"`
}

// step goes round the names that have marks, until none is in hand. It does not wait for one name before it goes round again,
// so a long recording holds up neither a later one nor a walk.
func (s *sealer) step(ctx context.Context) error {
	if len(s.files.Roster().Nodes) < placement.LeastNodes { // with those removed, so nothing has ever been sealed
		return nil
	}
	var names errgroup.Group
	names.SetLimit(namesInHand)
	var failure error
	for {
		err := s.markAll(ctx)
		if err == nil {
			err = s.round(ctx, &names)
		}
		failure = cmp.Or(failure, err)
		if s.inHand.Size() == 0 || !sleep.For(ctx, s.versions.Pace) {
			return errors.Join(failure, names.Wait())
		}
	}
}

// round takes in hand each name that has a mark which is not resting.
func (s *sealer) round(ctx context.Context, names *errgroup.Group) error {
	last := ""
	for ref, err := range s.versions.RefsUnder(ctx, version.UnsealedPrefix) {
		if err != nil {
			return err
		} else if ref.Name == last || s.marks.isResting(version.RefKey(version.UnsealedPrefix, ref)) {
			continue
		}
		last = ref.Name
		if s.inHand.Add(ref.Name) {
			names.Go(func() error {
				defer s.inHand.Remove(ref.Name)
				return s.sealName(ctx, ref.Name)
			})
		}
	}
	return nil
}

// nameSet is safe for several goroutines.
type nameSet struct {
	mu    sync.Mutex
	names []string
}

// Add reports whether the name is new.
func (n *nameSet) Add(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.Contains(n.names, name) {
		return false
	}
	n.names = append(n.names, name)
	return true
}

func (n *nameSet) Remove(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names = slices.DeleteFunc(n.names, func(other string) bool { return other == name })
}

func (n *nameSet) Size() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.names)
}

// sealName tries once each mark that a name has now, so it does not chase a recorder. It gives up its turn after each.
func (s *sealer) sealName(ctx context.Context, name string) error {
	var marks []catalog.Entry
	for e, err := range s.versions.Catalog.All(ctx, version.UnsealedPrefix+name+" ", catalog.ListOptions{KeysOnly: true}) {
		if err != nil {
			return err
		} else if !s.marks.isResting(e.Key) {
			marks = append(marks, e)
		}
	}
	inTurn := func(work func() error) error {
		if err := s.turns.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.turns.Release(1)
		if err := s.unlessMoving(ctx, name); err != nil {
			return err
		}
		return work()
	}
	if len(marks) > 1 { // The last takes the earlier ones with it. In the other order, each would have all the later ones rebased.
		last := version.RefIn(marks[len(marks)-1].Key)
		if err := inTurn(func() error { return s.recodeMarked(ctx, last) }); errors.Is(err, errMoving) { // any other failure recurs at its own mark
			return nil
		}
	}
	for _, listed := range marks {
		e, err := s.versions.Catalog.Get(ctx, listed.Key) // a seal writes it again
		if err == nil && e.Rev != 0 {
			err = s.marks.try(ctx, e, "a recording can't be sealed yet", func(ctx context.Context, ref signal.Ref) error {
				return inTurn(func() error { return s.seal(ctx, ref) })
			})
		}
		if err != nil && !errors.Is(err, version.ErrRaced) {
			return err
		}
	}
	return nil
}

// markAll marks every version that needs sealing or resealing, whenever the room for stripes has changed. That also finds recordings of earlier releases.
func (s *sealer) markAll(ctx context.Context) error {
	now := sealedFor{s.versions.RoomForStripes(), len(s.files.Roster().Nodes), s.versions.Clock.Now().YearDay()}
	var was sealedFor
	e, err := s.versions.Catalog.Get(ctx, sealedForKey)
	if err := cmp.Or(err, e.Decode(&was)); err != nil || was == now {
		return err
	}
	if err := s.lostFound.MarkCrampedFound(ctx); err != nil {
		return err
	}
	marked := map[signal.Ref]bool{} // which keep their times
	if was.Room == now.Room && was.Numbered == now.Numbered {
		for ref, err := range s.versions.RefsUnder(ctx, version.UnsealedPrefix) {
			if err != nil {
				return err
			}
			marked[ref] = true
		}
	}
	s.marks.tried.Clear()
	var marks []catalog.Op
	for r, err := range s.versions.Records(ctx, "") {
		if err != nil {
			return err
		} else if marked[r.Ref()] {
			continue
		}
		if due, err := s.isDue(ctx, r, now.Room); err != nil {
			return err
		} else if due {
			marks = append(marks, s.versions.MarkUnsealed(r))
		}
		if len(marks) == catalog.MaxOps/2 {
			if err := s.versions.Commit(ctx, nil, marks...); err != nil {
				return err
			}
			marks = nil
		}
	}
	return s.versions.Commit(ctx, nil, append(marks, catalog.PutJSON(sealedForKey, now))...)
}

// isDue reports whether a version should have a mark.
func (s *sealer) isDue(ctx context.Context, r *version.Record, room placement.Room) (bool, error) {
	if s.versions.AwaitsSeal(r) || room.Widens(r.Code()) {
		if live, err := s.versions.IsLive(ctx, r); err != nil || live {
			return live, err
		}
	}
	if !room.CrampsAny() {
		return false, nil
	}
	has, unread := s.versions.StripesOf(ctx, r)
	uncut, err := s.versions.MustCutSpare(ctx, r)
	err = cmp.Or(unread, err)
	if has.MustGo(room) || uncut || errors.Is(err, version.ErrRaced) {
		return true, nil
	}
	return false, err
}

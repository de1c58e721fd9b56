package version

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// pins are the versions that this node's readers have open. One user's readers of a
// version share a key in the catalog, which lingers a tick after the last of
// them, so a client that reads range after range costs the catalog no writes.
type pins struct {
	mu    sync.Mutex
	held  map[pinned]*pin
	ended []catalog.Op // keys yet to be deleted
}

// pinned is a version, and the user who has it open, or "" for the cluster itself.
type pinned struct {
	signal.Ref
	user string
}

type pin struct {
	holder   string // never reused, so a late delete can't undo a later pin
	readers  int
	lastUsed time.Time
}

// Pin keeps a version readable until unpin. It returns ErrRaced if the version has been dropped.
func (s *Store) Pin(ctx context.Context, ref signal.Ref) (unpin func(), err error) {
	return s.PinFor(ctx, "", ref)
}

// PinFor is Pin on a user's behalf.
func (s *Store) PinFor(ctx context.Context, user string, ref signal.Ref) (unpin func(), err error) {
	return s.pin(ctx, user, ref, func(holder string) error {
		conds, put := Hold(holder, ref)
		return s.Commit(ctx, conds, put.InSession())
	})
}

// PinAgain is PinFor, but also takes a version that has been dropped while the user has it open on some node.
func (s *Store) PinAgain(ctx context.Context, user string, ref signal.Ref) (unpin func(), err error) {
	return s.pin(ctx, user, ref, func(holder string) error {
		conds, put := Hold(holder, ref)
		others, _, err := s.Catalog.List(ctx, pinsOf(ref)+user+" ", catalog.ListOptions{Limit: 1, KeysOnly: true})
		if err != nil {
			return err
		}
		if len(others) > 0 { // a version keeps its record for as long as it has a pin
			//guard:pin-again-unbroken catalog.Exists(others[0].Key)
			conds = []catalog.Cond{catalog.Exists(others[0].Key)}
		}
		return s.Commit(ctx, conds, put.InSession())
	})
}

// pin counts a reader, and calls enter if the catalog lacks the key that it shares.
func (s *Store) pin(ctx context.Context, user string, ref signal.Ref, enter func(holder string) error) (unpin func(), err error) {
	s.pins.mu.Lock()
	if s.pins.held == nil {
		s.pins.held = map[pinned]*pin{}
	}
	p := s.pins.held[pinned{ref, user}]
	if p == nil {
		p = &pin{holder: user + " " + rand.Text()}
		s.pins.held[pinned{ref, user}] = p
	}
	p.readers++
	s.pins.mu.Unlock()
	unpin = func() {
		s.pins.mu.Lock()
		defer s.pins.mu.Unlock()
		p.readers, p.lastUsed = p.readers-1, monotonic.Now()
	}
	// Even a shared key is looked up: it goes if the node loses its session.
	e, err := s.Catalog.Get(ctx, pinsOf(ref)+p.holder)
	if err == nil && e.Rev == 0 {
		err = enter(p.holder)
	}
	if err != nil {
		unpin()
	}
	return unpin, err
}

// Pinned reports whether any node or job has a version open.
func (s *Store) Pinned(ctx context.Context, ref signal.Ref) (bool, error) {
	return s.anyPin(ctx, pinsOf(ref))
}

// PinnedFor reports whether any node has a version open for a user.
func (s *Store) PinnedFor(ctx context.Context, user string, ref signal.Ref) (bool, error) {
	return s.anyPin(ctx, pinsOf(ref)+user+" ")
}

// Holders lists, in order and once each, those that Hold any version of a name, other than readers.
func (s *Store) Holders(ctx context.Context, name string) (holders []string, _ error) {
	for pin, err := range s.Catalog.All(ctx, pinPrefix+name+" ", catalog.ListOptions{KeysOnly: true}) {
		if err != nil {
			return nil, err
		}
		if _, holder, _ := strings.Cut(strings.TrimPrefix(pin.Key, pinPrefix), "/"); !strings.Contains(holder, " ") {
			holders = append(holders, holder)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders), nil
}

func (s *Store) anyPin(ctx context.Context, prefix string) (bool, error) {
	pins, _, err := s.Catalog.List(ctx, prefix, catalog.ListOptions{Limit: 1, KeysOnly: true})
	return len(pins) > 0, err
}

// deleteSoon has a session key deleted, however long the catalog is out of reach.
func (s *Store) deleteSoon(op catalog.Op) {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	s.pins.ended = append(s.pins.ended, op)
}

// ReleasePins deletes the session keys that this node has done with. Call it at each tick.
func (s *Store) ReleasePins(ctx context.Context) error {
	s.pins.mu.Lock()
	for open, p := range s.pins.held {
		if p.readers == 0 && time.Since(p.lastUsed) > s.Pace {
			delete(s.pins.held, open)
			s.pins.ended = append(s.pins.ended, Unhold(p.holder, open.Ref))
		}
	}
	due := s.pins.ended[:min(len(s.pins.ended), catalog.MaxOps)]
	s.pins.mu.Unlock()
	if len(due) == 0 {
		return nil
	}
	if err := s.Commit(ctx, nil, due...); err != nil {
		return err
	}
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	s.pins.ended = s.pins.ended[len(due):]
	return nil
}

// Hold keeps a version readable, even if it is dropped, until Unhold. The
// conditions fail if it has been dropped already. ref must have its number.
func Hold(holder string, ref signal.Ref) ([]catalog.Cond, catalog.Op) {
	//guard:pin-exists catalog.Exists(RefKey(RecordPrefix, ref))
	//guard:pin-undropped {Key: RefKey(dropPrefix, ref)}
	conds := []catalog.Cond{catalog.Exists(RefKey(RecordPrefix, ref)), {Key: RefKey(dropPrefix, ref)}}
	return conds, catalog.Put(pinsOf(ref)+holder, nil)
}

// Unhold ends a Hold.
func Unhold(holder string, ref signal.Ref) catalog.Op { return catalog.Delete(pinsOf(ref) + holder) }

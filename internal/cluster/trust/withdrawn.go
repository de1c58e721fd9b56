package trust

import (
	"maps"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Withdrawn gives, for each node that has been replaced or removed, the first generation
// of its certificates that is still good. It only grows, so any two copies can be merged, unless a restore has undone a removal.
type Withdrawn map[int]int

// Forever is the entry of a node that has been removed.
const Forever = math.MaxInt32

// LastRestore is a key that is no node's. In the list that a node gives out, it has the incarnation of the last restore
// with loss, if there has been one. By that a client tells a list which undoes a removal from one that is merely old.
const LastRestore = -2

// Note adds what is withdrawn by a node's being at some generation, or removed.
func (w Withdrawn) Note(node, generation int, removed bool) {
	if removed {
		generation = Forever
	}
	if generation > w[node] {
		w[node] = generation
	}
}

// With returns all that either list withdraws.
func (w Withdrawn) With(more Withdrawn) Withdrawn {
	both := Withdrawn{}
	maps.Copy(both, w)
	for node, generation := range more {
		if generation > both[node] {
			both[node] = generation
		}
	}
	return both
}

// Withdraw adds to the certificates that this identity refuses.
func (id *Identity) Withdraw(more Withdrawn) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.mu.withdrawn = id.mu.withdrawn.With(more)
}

// Follow is Withdraw for the catalog's latest list. It also undoes any removal which that lacks, since a restore has put the node back.
func (id *Identity) Follow(latest Withdrawn) {
	id.mu.Lock()
	defer id.mu.Unlock()
	maps.DeleteFunc(id.mu.withdrawn, func(_, generation int) bool { return generation == Forever })
	id.mu.withdrawn = id.mu.withdrawn.With(latest)
}

// Withdrawn returns the certificates that this identity refuses.
func (id *Identity) Withdrawn() Withdrawn {
	id.mu.RLock()
	defer id.mu.RUnlock()
	return id.mu.withdrawn.With(nil)
}

// Admit returns errs.Denied for a node whose certificate has been withdrawn. The Client settings
// apply it by themselves. A server must apply it to each request, since connections are kept.
func (id *Identity) Admit(p Peer) error {
	id.mu.RLock()
	defer id.mu.RUnlock()
	switch good := id.mu.withdrawn[p.node]; {
	case !p.IsNode || p.generation >= good:
		return nil
	case good == Forever:
		return errs.Denied.Errorf("node %d has been removed from the cluster: its directories may be deleted", p.node)
	}
	return errs.Denied.Errorf("node %d has been replaced or given up, and this credential for it is withdrawn: copy its directory from the cluster's again, "+
		"and if that has nothing newer, first run `chirpdb cluster replace %[1]d` while the other nodes serve", p.node)
}

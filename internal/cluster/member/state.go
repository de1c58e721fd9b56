package member

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// state is what a View shows. It is immutable. Its slices are indexed by node.
type state struct {
	records
	rev       int64
	claims    []string // the boot under each node's live key
	boots     []string // the same, but "" for any node that counts as down
	downSince []time.Time
	verdicts  map[int][]health.Verdict
	health    *health.Picture
	changed   chan struct{}
}

// records is what follows from the nodes' own records, which seldom change.
type records struct {
	nodes []Node
	revs  []int64
	hosts map[int]int // by segment
	ring  []int       // see RingOf
}

// next returns the state after some changes.
//
// Every node does this for every other's start, so it parses only what changed, and shares the records if none did.
// Invariant: the result is the same, but for downSince, as if every key had been read afresh.
func (s *state) next(changes catalog.Changes, now time.Time) *state {
	old := s
	if changes.Whole {
		old = &state{}
	}
	n := &state{records: s.with(changes), rev: changes.Rev, verdicts: map[int][]health.Verdict{}, changed: make(chan struct{})}
	n.claims = slices.Clone(old.claims)
	maps.Copy(n.verdicts, old.verdicts)
	for _, e := range changes.Entries {
		if id, ok := numberAfter(livePrefix, e.Key); ok {
			n.claims = withAt(n.claims, id, bootOf(e))
		} else if id, ok := numberAfter(healthPrefix, e.Key); ok {
			n.readVerdicts(id, e)
		}
	}
	n.boots, n.downSince = make([]string, len(n.nodes)), make([]time.Time, len(n.nodes))
	standings := make([]health.Standing, len(n.nodes))
	for id := range n.nodes {
		if boot := at(n.claims, id); boot != "" && n.nodes[id].State != Removed && !superseded(boot, n.nodes[id]) {
			n.boots[id] = boot
		} else if n.downSince[id] = at(s.downSince, id); n.downSince[id].IsZero() {
			n.downSince[id] = now
		}
		standings[id] = n.standing(id)
	}
	n.health = health.NewPicture(standings)
	return n
}

// with returns the records after some changes.
func (r records) with(changes catalog.Changes) records {
	if !changes.Whole && !slices.ContainsFunc(changes.Entries, func(e catalog.Entry) bool { return strings.HasPrefix(e.Key, nodePrefix) }) {
		return r
	}
	next := records{hosts: make(map[int]int, len(r.hosts))}
	if !changes.Whole {
		next.nodes, next.revs = slices.Clone(r.nodes), slices.Clone(r.revs)
	}
	for _, e := range changes.Entries {
		id, ok := numberAfter(nodePrefix, e.Key)
		if !ok {
			continue
		}
		n := Node{ID: id}
		if at(r.revs, id) == e.Rev {
			n = at(r.nodes, id)
		} else if err := e.Decode(&n); err != nil {
			slog.Error("ignoring a node's record", "error", err)
		}
		next.nodes, next.revs = withAt(next.nodes, id, n), withAt(next.revs, id, e.Rev)
	}
	for id, n := range next.nodes {
		for _, segment := range n.Segments {
			next.hosts[segment] = id
		}
	}
	next.ring = RingOf(next.nodes)
	return next
}

func numberAfter(prefix, key string) (id int, ok bool) {
	number, ok := strings.CutPrefix(key, prefix)
	if !ok {
		return 0, false
	}
	id, err := strconv.Atoi(number)
	return id, err == nil && id >= 0
}

// withAt sets an element of a list, which it first lengthens if need be.
func withAt[T any](list []T, i int, v T) []T {
	list = append(list, make([]T, max(0, i+1-len(list)))...)
	list[i] = v
	return list
}

// bootOf returns the boot under a live key.
func bootOf(claim catalog.Entry) string { return strings.Trim(string(claim.Value), `"`) }

// superseded reports whether a boot is of a machine that has been replaced as node n.
func superseded(boot string, n Node) bool {
	_, text, _ := strings.Cut(boot, ".")
	generation, err := strconv.Atoi(text)
	return err == nil && generation < n.Generation
}

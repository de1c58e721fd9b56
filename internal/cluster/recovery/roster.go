package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// MaxSeats is the most nodes that run members.
const MaxSeats = 6

// The formats of a roster.
const (
	// WitnessFormat is that of release 0.2.0, in which only some seats ran members.
	WitnessFormat = 1
	Format        = 2
)

// Addrs is where a node is reached, each as host:port.
type Addrs struct {
	Addr        string `json:"addr"`
	CatalogAddr string `json:"catalog_addr"`
	SQLAddr     string `json:"sql_addr"`
}

// Seat is a node's place on the roster.
type Seat struct {
	Node int `json:"node"`
	Addrs
}

// Roster names the nodes that run members. It is a record in the catalog, and every node keeps a copy by which to find it.
type Roster struct {
	Format int `json:"format"`
	// Founding is a random number from the catalog's first founding, or 0 if an earlier release did that.
	Founding uint64 `json:"origin,omitempty"`
	// Founded is the time of that in microseconds, or 0 if an earlier release did it.
	Founded uint64 `json:"founded,omitempty"`
	// Restored is the incarnation that the last restore with loss founded, or 0.
	Restored uint64 `json:"incarnation"`
	// Version is 0 until a majority of the founders have the catalog.
	Version int    `json:"version"`
	Seats   []Seat `json:"seats"`
	// Next is set while the roster changes, and differs from Seats by one node.
	Next []Seat `json:"next,omitempty"`
	// Withdrawn is here so that every node knows it before the catalog runs, and when it does not.
	Withdrawn trust.Withdrawn `json:"withdrawn,omitempty"`
}

// Record returns the roster as the catalog keeps it: in a list of one. Every node reads that record before it joins, and releases up to 0.3.0
// can't decode a list. Nothing else would keep them out of a migrated catalog, since they don't look for migrations.
func (r Roster) Record() []Roster { return []Roster{r} }

// IsRecord reports whether some JSON is a Record's, and not a bare roster's.
func IsRecord(text []byte) bool { return bytes.HasPrefix(text, []byte("[")) }

// UnmarshalJSON takes either.
func (r *Roster) UnmarshalJSON(text []byte) error {
	type bare Roster
	if IsRecord(text) {
		return json.Unmarshal(text, &[1]*bare{(*bare)(r)})
	}
	return json.Unmarshal(text, (*bare)(r))
}

// Before reports whether r is older than o.
func (r Roster) Before(o Roster) bool {
	return cmp.Or(cmp.Compare(r.Restored, o.Restored), cmp.Compare(r.Version, o.Version)) < 0 || !r.IsFounded() && o.IsFounded()
}

// All returns the seats of both sets.
func (r Roster) All() []Seat {
	if len(r.Next) > len(r.Seats) {
		return r.Next
	}
	return r.Seats
}

// Holds reports whether a node is in either set.
func (r Roster) Holds(node int) bool { return holds(r.All(), node) }

// Nodes lists the nodes of both sets.
func (r Roster) Nodes() []int { return nodesOf(r.All()) }

// target returns the seats that are to have voters.
func (r Roster) target() []Seat {
	if r.Next != nil {
		return r.Next
	}
	return r.Seats
}

func (r Roster) sets() [][]Seat { return [][]Seat{r.Seats, r.target()} }

// founders returns the set of even size, if there are two. Each of its
// majorities shares two nodes with every read quorum of either set.
func (r Roster) founders() []Seat {
	if len(r.Seats)%2 == 0 {
		return r.Seats
	}
	return r.target()
}

// sameQuorums reports whether a recovery would ask the same of both rosters.
func (r Roster) sameQuorums(o Roster) bool {
	return r.Format == o.Format && slices.Equal(nodesOf(r.Seats), nodesOf(o.Seats)) && slices.Equal(nodesOf(r.Next), nodesOf(o.Next))
}

func holds(seats []Seat, node int) bool { return slices.Contains(nodesOf(seats), node) }

func nodesOf(seats []Seat) (nodes []int) {
	for _, s := range seats {
		nodes = append(nodes, s.Node)
	}
	return nodes
}

package placement

import (
	"fmt"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Code is the shape of a stripe: K pieces and M parity files, any K of which give the rest. The zero Code is two whole copies.
type Code struct {
	K int `json:"k"`
	M int `json:"m"`
}

// Width counts a stripe's homes.
func (c Code) Width() int { return c.K + c.M }

// IsCopies reports whether it is the zero Code.
func (c Code) IsCopies() bool { return c.K == 0 }

// FurtherHomes returns how many a page needs, to survive as many losses as the rows that it lists.
func (c Code) FurtherHomes() int { return max(FurtherHomes, c.M-replica.LeastMargin) }

func (c Code) String() string {
	if c.IsCopies() {
		return "two copies"
	}
	return fmt.Sprintf("%d+%d", c.K, c.M)
}

// codes are those that a cluster may choose, the safest first.
var codes = []Code{{9, 3}, {4, 2}}

// Widest is the most homes that a stripe has.
const Widest = 12

// LeastNodes is the fewest that get any code.
const LeastNodes = 8

// freeNodes is how many nodes a new stripe leaves out, so that a repair has somewhere to go.
const freeNodes = 2

// Sealable reports whether a version is of the kind that is kept in stripes: a closed recording that may lie anywhere.
func Sealable(sig *api.Signal) bool { return sig.Made == nil && !sig.Open && !ByHand(sig) }

// CodeFor returns the code for a recording on some nodes, given the one that it has, which it keeps if that is safer and still fits.
//
// Invariant: a code that is new to the recording has room for a home on each of Width nodes with at most M in any rack,
// and takes no more space than two copies.
func CodeFor(r *replica.Roster, nodes []int, has Code) (best Code) {
	racks, sizes := racksOf(r), map[string]int{}
	for _, node := range nodes {
		sizes[racks[node]]++
	}
	for _, code := range codes {
		room := 0
		for _, size := range sizes {
			room += min(size, code.M)
		}
		if k := min(code.K, room-code.M); len(nodes) >= code.Width()+freeNodes && k >= code.M {
			best = Code{k, code.M}
			break
		}
	}
	if has.M > best.M && has.Width() <= len(nodes) {
		return has
	}
	return best
}

// racksOf returns, by node, a name that those share which may fail together.
func racksOf(r *replica.Roster) []string {
	racks, named := make([]string, len(r.Nodes)), r.HasRacks()
	for node, n := range r.Nodes {
		if racks[node] = strconv.Itoa(node); named && n.Rack != "" {
			racks[node] = "rack " + n.Rack
		}
	}
	return racks
}

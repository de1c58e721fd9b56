package main

import (
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	pieceSamples = 1 << 22
	sampleBytes  = 2
	// longestRun is the most pieces in a row on one node, and mirrorNodes how many others take a node's scattered copies.
	longestRun, mirrorNodes = 32, 33
)

// input is one user's signal.
type input struct {
	name   string
	pieces []plan.Piece
	boxes  []signal.Box
	uses   int
	ring   []int // the order of the nodes in an even layout
	cached map[cachedPiece]*fill
	// sealedOn has the one holder of each piece, if it is sealed.
	sealedOn []int
}

type cachedPiece struct{ piece, node int }

// fill is the fetching of a piece into a cache.
type fill struct {
	done    bool
	waiting []func()
}

// place lays a signal out in runs, as package placement does. An even one has each run's mirror on the next run's node.
// The others have first copies on six nodes (hashed), three (packed and paired), or two in unequal shares (lopsided).
func place(c Case, name string, random *rand.Rand) *input {
	in := &input{name: name, cached: map[cachedPiece]*fill{}}
	pieces, ring := int(c.samples()/pieceSamples), random.Perm(c.Nodes)
	in.ring = ring
	few := ring[:min(3, c.Nodes/2)]
	firsts := map[string][]int{"even": ring, "hashed": ring[:min(6, c.Nodes-1)], "packed": few, "paired": few, "lopsided": {ring[0], ring[1], ring[0]}}[c.Layout]
	n := min(len(firsts), max(2, pieces/2))
	laps, others := (pieces-1)/(longestRun*n)+1, ring[n:]
	for k := range pieces {
		turn := k * laps * n / pieces % n
		var mirror int
		switch c.Layout {
		case "even":
			mirror = firsts[(turn+1)%n]
		case "paired":
			mirror = others[turn]
		default:
			mirror = others[(turn*len(others)/n+k%min(mirrorNodes, len(others)))%len(others)]
		}
		in.pieces = append(in.pieces, plan.Piece{Bytes: sampleBytes * pieceSamples, Nodes: [2]int{firsts[turn], mirror}})
		in.boxes = append(in.boxes, signal.Box{Streams: 1, From: int64(k) * pieceSamples, To: int64(k+1) * pieceSamples})
	}
	if c.Sealed {
		in.seal(c.Nodes, c.Seed)
	}
	return in
}

// homes returns where each piece would be cached, among some nodes.
func (in *input) homes(nodes []int) (all [][2]int) {
	among := replica.InRuns(nodes, int64(len(in.boxes)))
	if in.sealedOn != nil {
		among = replica.AlongRuns(nodes, in.sealedOn)
	}
	for _, box := range in.boxes {
		first, second := among.Of(&replica.Piece{Box: box})
		all = append(all, [2]int{first, second})
	}
	return all
}

package main

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	pieceSamples = 1 << 22 // of a case's own signal
	sampleBytes  = 2
	// longestRun is the most pieces in a row on one node, and mirrorNodes how many others take a node's scattered copies.
	longestRun, mirrorNodes = 32, 33
)

// input is what a job reads: a signal, and then any response.
type input struct {
	name   string
	metas  []signal.Meta
	boxes  [][]signal.Box
	pieces []plan.Piece // of all the boxes, in order
	ring   []int        // the order of the nodes in an even layout
	// sealedOn has the one holder of each piece, if it is sealed.
	sealedOn []int
	*traces
}

// traces is what earlier jobs on a signal have left.
type traces struct {
	uses    int
	homesOn []int   // the ring of its cache
	filled  float64 // when that is expected to be full
	cached  map[cachedPiece]*fill
	digests map[int]map[digest]bool // by node
}

// digest names the edge series of some rows. Its size stands for how far they were decimated.
type digest struct {
	rows  flow.Read
	bytes int64
}

type cachedPiece struct{ piece, node int }

// fill is the fetching of a piece into a cache.
type fill struct {
	done    bool
	waiting []func()
}

// place lays out a case's own signal.
func place(c Case, name string, random *rand.Rand) *input {
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: c.samples(), NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}
	in := newInput(name, random.Perm(c.Nodes))
	if in.add(meta, pieceSamples, c.Layout, nil); c.Sealed {
		in.seal(c.Nodes, c.Seed)
	}
	return in
}

// placeRecording lays out one of a script's. Only its named holders may be nodes that have seats.
func placeRecording(c Case, name string, r *bench.Recording, random *rand.Rand) *input {
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: r.Samples, NChan: r.NChan, NPol: r.NPol,
		FreqMHz: r.FreqMHz, BWMHz: r.BWMHz, Rate: r.BWMHz * 1e6 / float64(r.NChan),
	}
	others := slices.DeleteFunc(random.Perm(c.Nodes), func(node int) bool { return node < c.Seats || slices.Contains(r.Holders, node) })
	in := newInput(name, slices.Concat(r.Holders, others))
	in.add(meta, batchSamples(meta), r.Layout, r.Holders)
	return in
}

// withResponse returns the input of a filter.
func (in input) withResponse() *input {
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: in.metas[0].Samples, NChan: 1, NPol: 1, Rate: in.metas[0].Rate}
	in.metas, in.boxes, in.pieces = slices.Clone(in.metas), slices.Clone(in.boxes), slices.Clone(in.pieces)
	in.add(meta, batchSamples(meta), "even", nil)
	for k := len(in.boxes[0]); k < len(in.pieces); k++ {
		in.pieces[k].OfResponse = true
	}
	return &in
}

// batchSamples is about what an ingest chooses: a power of two that makes 8 MiB or 64 batches, with rows of 16 KiB or more.
func batchSamples(m signal.Meta) int64 {
	row := m.Coding.Bytes(int64(m.Streams()))
	return 1 << (bits.Len64(uint64(max(min(8<<20, m.Samples*row/64), int64(m.Streams())<<14)/row)) - 1)
}

func newInput(name string, ring []int) *input {
	return &input{name: name, ring: ring, traces: &traces{cached: map[cachedPiece]*fill{}, digests: map[int]map[digest]bool{}}}
}

// add lays a signal out in runs, as package placement does. An even one has each run's mirror on the next run's node. The others have first
// copies on some holders that begin the ring, or else on six nodes (hashed), three (packed and paired), or two in unequal shares (lopsided).
func (in *input) add(meta signal.Meta, batch int64, layout string, holders []int) {
	pieces, ring := int((meta.Samples-1)/batch+1), in.ring
	few := ring[:min(3, len(ring)/2)]
	firsts := map[string][]int{"even": ring, "hashed": ring[:min(6, len(ring)-1)], "packed": few, "paired": few, "lopsided": {ring[0], ring[1], ring[0]}}[layout]
	if holders != nil {
		firsts = holders
	}
	n := min(len(firsts), max(2, pieces/2))
	laps, others := (pieces-1)/(longestRun*n)+1, ring[n:]
	var boxes []signal.Box
	for k := range pieces {
		turn := k * laps * n / pieces % n
		var mirror int
		switch layout {
		case "even":
			mirror = firsts[(turn+1)%n]
		case "paired":
			mirror = others[turn]
		default:
			mirror = others[(turn*len(others)/n+k%min(mirrorNodes, len(others)))%len(others)]
		}
		box := meta.Range(int64(k)*batch, min(meta.Samples, int64(k+1)*batch))
		boxes, in.pieces = append(boxes, box), append(in.pieces, plan.Piece{Bytes: meta.Coding.BoxBytes(box), Nodes: [2]int{firsts[turn], mirror}})
	}
	in.metas, in.boxes = append(in.metas, meta), append(in.boxes, boxes)
}

// samples counts those of all the signal's streams.
func (in *input) samples() float64 {
	return float64(in.metas[0].Samples) * float64(in.metas[0].Streams())
}

// pieceRead is what a task reads of one piece.
type pieceRead struct {
	piece int
	bytes float64
	home  int // through whose cache, or -1; set by fillCaches
}

func (in *input) piecesOf(reads ...flow.Read) (all []pieceRead) {
	for _, r := range reads {
		boxes, first := in.boxes[r.Input], r.Input*len(in.boxes[0])
		for k := int(r.Box.From / boxes[0].To); k < len(boxes) && boxes[k].From < r.Box.To; k++ {
			if samples := r.Box.Clip(boxes[k].From, boxes[k].To).Len() * int64(r.Box.Streams); samples > 0 {
				all = append(all, pieceRead{piece: first + k, bytes: float64(in.metas[r.Input].Coding.Bytes(samples))})
			}
		}
	}
	return all
}

// homes returns where each piece of the signal is cached round a ring.
func (in *input) homes(ring []int) (all [][2]int) {
	var pieces []replica.Piece
	for k, box := range in.boxes[0] {
		if pieces = append(pieces, replica.Piece{Box: box}); k < len(in.sealedOn) {
			pieces[k].Stripe, pieces[k].Copies = new(replica.Stripe), []replica.Copy{{Site: replica.Site{Node: in.sealedOn[k]}}}
		}
	}
	homes := replica.Deal(ring, in.metas[0].Samples, pieces)
	for k := range pieces {
		first, second := homes.Of(&pieces[k])
		all = append(all, [2]int{first, second})
	}
	return all
}

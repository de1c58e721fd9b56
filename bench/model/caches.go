package main

import "slices"

// home returns the node through whose cache the run reads a piece, if it does. A node that has a real copy caches none.
func (r *run) home(piece int) (node int, cached bool) {
	holders, homes := r.input.pieces[piece].Nodes, r.sources[piece]
	if node = homes[0]; r.Node == homes[1] {
		node = homes[1]
	}
	return node, !slices.Contains(holders[:], r.Node) && !slices.Contains(holders[:], node) && !r.machines[node].down
}

// fillCaches goes on once the homes of some reads have their pieces.
func (r *run) fillCaches(reads []pieceRead, then func([]pieceRead)) {
	waits := 1
	filled := func() {
		if waits--; waits == 0 && !r.stopped {
			then(reads)
		}
	}
	for _, read := range reads {
		if home, cached := r.home(read.piece); cached {
			waits++
			r.fill(read.piece, home, filled)
		}
	}
	filled()
}

// fill calls then once a home has the whole of a piece. The second home fetches it from the first.
func (r *run) fill(piece, home int, then func()) {
	f, begun := r.input.cached[cachedPiece{piece, home}]
	if !begun {
		f = new(fill)
		r.input.cached[cachedPiece{piece, home}] = f
		if first := r.sources[piece][0]; first != home && !slices.Contains(r.input.pieces[piece].Nodes[:], first) {
			r.fill(piece, first, func() { r.fetchPiece(f, first, home) })
		} else {
			r.fetchPiece(f, r.holder(piece, home, nil), home)
		}
	}
	if f.done {
		then()
	} else {
		f.waiting = append(f.waiting, then)
	}
}

func (r *run) fetchPiece(f *fill, from, home int) {
	fetched := func() {
		f.done = true
		for _, then := range f.waiting {
			then()
		}
	}
	r.transfer(&activity{due: r.due}, fetched, func(c charge) {
		r.read(c, from, home, sampleBytes*pieceSamples)
		c.disk(r.machines[home], sampleBytes*pieceSamples, usual.Write)
	})
}

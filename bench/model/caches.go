package main

import "slices"

// home returns the node through whose cache the task reads a piece, if it does. A node that has a real copy caches none.
func (t *task) home(piece int) (node int, cached bool) {
	holders, homes := t.input.pieces[piece].Nodes, t.sources[piece]
	if node = homes[0]; t.node == homes[1] {
		node = homes[1]
	}
	return node, !slices.Contains(holders[:], t.node) && !slices.Contains(holders[:], node) && !t.machines[node].down
}

// fillCaches goes on once the homes of some reads have their pieces.
func (t *task) fillCaches(reads []pieceRead, then func([]pieceRead)) {
	waits := 1
	filled := func() {
		if waits--; waits == 0 && !t.stopped {
			then(reads)
		}
	}
	for _, read := range reads {
		if home, cached := t.home(read.piece); cached {
			waits++
			t.fill(read.piece, home, filled)
		}
	}
	filled()
}

// fill calls then once a home has the whole of a piece. The second home fetches it from the first.
func (t *task) fill(piece, home int, then func()) {
	f, begun := t.input.cached[cachedPiece{piece, home}]
	if !begun {
		f = new(fill)
		t.input.cached[cachedPiece{piece, home}] = f
		if first := t.sources[piece][0]; first != home && !slices.Contains(t.input.pieces[piece].Nodes[:], first) {
			t.fill(piece, first, func() { t.fetchPiece(f, first, home) })
		} else {
			t.fetchPiece(f, t.holder(piece, home, t.order.Avoid), home)
		}
	}
	if f.done {
		then()
	} else {
		f.waiting = append(f.waiting, then)
	}
}

func (t *task) fetchPiece(f *fill, from, home int) {
	fetched := func() {
		f.done = true
		for _, then := range f.waiting {
			then()
		}
	}
	t.transfer(&activity{due: t.due}, fetched, func(c charge) {
		t.read(c, from, home, sampleBytes*pieceSamples)
		c.disk(t.machines[home], sampleBytes*pieceSamples, usual.Write)
	})
}

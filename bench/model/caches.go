package main

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// home returns the node through whose cache the task reads a piece, if it does. A node that has a real copy caches none.
func (t *task) home(piece int) (node int, cached bool) {
	holders, homes := t.input.pieces[piece].Nodes, t.sources[piece]
	if node = homes[0]; t.node == homes[1] {
		node = homes[1]
	}
	return node, !slices.Contains(holders[:], t.node) && !slices.Contains(holders[:], node) && !t.machines[node].down
}

// digestOf names what a task of a stage with Digests leaves on its node for later jobs.
func (j *job) digestOf(t flow.Task) digest {
	st := &j.stages[t.Stage]
	return digest{j.program.Reads(t)[0], st.KeepBytes / int64(st.Tasks)}
}

func (t *task) keepDigest() {
	if t.input.digests[t.node] == nil {
		t.input.digests[t.node] = map[digest]bool{}
	}
	t.input.digests[t.node][t.digestOf(t.order.Task)] = true
}

// recall returns the tasks that a node finishes from its digests as it joins.
func (j *job) recall(node int) (held []worker.Report) {
	for stage, st := range j.stages {
		for index := 0; st.Digests && j.input.digests[node] != nil && index < st.Tasks; index++ {
			if t := (flow.Task{Stage: stage, Index: index}); j.input.digests[node][j.digestOf(t)] && slices.Contains(j.near(t), node) {
				held = append(held, worker.Report{Task: t})
			}
		}
	}
	return held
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
			t.fill(piece, first, func() { t.fetchPiece(f, piece, first, home) })
		} else {
			t.fetchPiece(f, piece, t.holder(piece, home, t.order.Avoid), home)
		}
	}
	if f.done {
		then()
	} else {
		f.waiting = append(f.waiting, then)
	}
}

func (t *task) fetchPiece(f *fill, piece, from, home int) {
	fetched := func() {
		f.done = true
		for _, then := range f.waiting {
			then()
		}
	}
	bytes := float64(t.input.pieces[piece].Bytes)
	t.transfer(&activity{due: t.due}, fetched, func(c charge) {
		t.read(c, from, home, bytes, 1)
		c.disk(t.machines[home], bytes, usual.Write)
	})
}

package main

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// caching tells the planner of the input's cache, as the service does.
func (j *job) caching() plan.Caching {
	in := j.input
	c := plan.Caching{Ring: in.homesOn, Filling: max(0, in.filled-j.now), Seed: xxh3.HashString(in.name), Reuses: max(1, in.uses), Homes: in.homes}
	if j.Caches || j.Placement == plan.Cache {
		c.Widest, c.Least = plan.WidestRing(len(in.boxes[0])), 1
	}
	return c
}

// openCache records any cache that the planner has opened. It fills only as it is read: the model has no filling behind jobs.
func (j *job) openCache() {
	if ring, seconds := j.planner.Opened(); ring != nil {
		j.input.homesOn, j.input.filled = ring, j.now+seconds
	}
}

// home returns the node through whose cache the task reads a piece, or -1. A node that has a real copy caches none.
func (t *task) home(read pieceRead) int {
	piece := t.input.pieces[read.piece]
	if len(t.choice.Homes) == 0 && !t.choice.Keeps || slices.Contains(piece.Nodes[:], t.node) {
		return -1
	}
	if t.input.cached[cachedPiece{read.piece, t.node}] != nil || t.choice.Keeps && replica.WorthKeeping(int64(read.bytes), piece.Bytes) {
		return t.node
	}
	if node := t.holder(t.sources[read.piece], t.node, t.order.Avoid); !slices.Contains(piece.Nodes[:], node) && !t.machines[node].down {
		return node
	}
	return -1
}

// kept lists the tasks whose rows a node has as it joins.
func (j *job) kept(node int) schedule.Kept {
	if !j.choice.Keeps {
		return nil
	}
	return schedule.ListKept(j.stages, func(t flow.Task) (has, lacks bool) {
		for _, read := range j.input.piecesOf(j.program.Reads(t)...) {
			if j.input.cached[cachedPiece{read.piece, node}] != nil || slices.Contains(j.input.pieces[read.piece].Nodes[:], node) {
				has = true
			} else {
				lacks = true
			}
		}
		return has, lacks
	})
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
	for i, read := range reads {
		if reads[i].home = t.home(read); reads[i].home >= 0 {
			waits++
			t.fill(read.piece, reads[i].home, filled)
		}
	}
	filled()
}

// fill calls then once a node has cached the whole of a piece. The second home fetches it from the first, and other nodes from either.
func (t *task) fill(piece, home int, then func()) {
	f, begun := t.input.cached[cachedPiece{piece, home}]
	if !begun {
		f = new(fill)
		t.input.cached[cachedPiece{piece, home}] = f
		first := t.sources[piece][0]
		if !slices.Contains(t.sources[piece][:], home) {
			first = t.holder(t.sources[piece], home, t.order.Avoid)
		}
		if first != home && !t.machines[first].down && !slices.Contains(t.input.pieces[piece].Nodes[:], first) {
			t.fill(piece, first, func() { t.fetchPiece(f, piece, first, home) })
		} else {
			t.fetchPiece(f, piece, t.holder(t.input.pieces[piece].Nodes, home, t.order.Avoid), home)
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

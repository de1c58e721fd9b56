package main

import "slices"

// gate stands for a worker's, which blocks and reads the true clock. It admits the earliest due first.
// A run with under half as long left as those inside starts beside them, up to twice the room in all.
type gate struct {
	room            int
	inside, waiting []*run
}

func (g *gate) busy() bool { return len(g.inside)+len(g.waiting) >= g.room }

// enter calls then once the run is inside.
func (g *gate) enter(r *run, then func()) {
	at := len(g.waiting)
	for at > 0 && g.waiting[at-1].due > r.due {
		at--
	}
	r.admitted, g.waiting = then, slices.Insert(g.waiting, at, r)
	g.admit()
}

// leave removes a run, if it is inside or waiting.
func (g *gate) leave(r *run) {
	same := func(other *run) bool { return other == r }
	g.inside, g.waiting = slices.DeleteFunc(g.inside, same), slices.DeleteFunc(g.waiting, same)
	g.admit()
}

func (g *gate) admit() {
	for len(g.waiting) > 0 && g.fits(g.waiting[0]) {
		r := g.waiting[0]
		g.inside, g.waiting = append(g.inside, r), g.waiting[1:]
		r.admitted()
	}
}

func (g *gate) fits(r *run) bool {
	ahead := 0
	for _, other := range g.inside {
		if other.due-r.due <= max(0, other.due-r.now)/2 {
			ahead++
		}
	}
	return ahead < g.room && len(g.inside) < 2*g.room
}

// want stands for a worker's demand: how long one job's runs have wanted a node's cores, shared equally among them.
type want struct{ runs, share, at float64 }

// wantCore notes that a run begins or ceases to want a core.
func (r *run) wantCore(wanting bool) {
	if r.wants[r.Node] == nil {
		r.wants[r.Node] = new(want)
	}
	w := r.wants[r.Node]
	w.share, w.at = w.share+(r.now-w.at)*cores/max(cores, w.runs), r.now
	if wanting {
		w.runs, r.since = w.runs+1, w.share
	} else if r.wanting {
		w.runs, r.OnCore = w.runs-1, r.OnCore+duration(w.share-r.since)
	}
	r.wanting = wanting
}

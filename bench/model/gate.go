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

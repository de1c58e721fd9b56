package plan

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// traffic is what a whole stage does, on some number of nodes.
type traffic struct {
	*flow.Stage
	input             *layout
	decoding          decoding
	tasks, arithmetic float64
	fetch, read       float64
	// even is an equal share, and whole is layout.whole.
	even, whole float64
	// mirrored is the second copies that are sent, and written the copies that
	// tasks write for themselves.
	mirrored, written      float64
	tiles, requests, files float64
	from                   []float64 // by node: its fraction of the tiles that are fetched; nil if none are
	sources                int       // the nodes that one asks for tiles
	// streamed says that its tiles come from neighbours along the signal, and
	// beyond is then the part of them that is on other nodes.
	streamed bool
	beyond   float64
}

// source guesses which earlier stage's tiles a stage fetches: the latest that
// kept enough, or else the one that kept most. It returns -1 for none.
func source(stages []flow.Stage, s int) int {
	best := -1
	for e := s - 1; e >= 0 && stages[s].FetchBytes > 0; e-- {
		if 4*stages[e].KeepBytes >= stages[s].FetchBytes {
			return e
		}
		if best < 0 || stages[e].KeepBytes > stages[best].KeepBytes {
			best = e
		}
	}
	return best
}

func (p *pricer) traffic(plan *layoutPlan, s, workers int) traffic {
	st, in := &plan.stages[s], plan.input
	store := float64(st.StoreBytes)
	t := traffic{
		Stage: st, input: in, decoding: plan.decodingIn(s), tasks: float64(max(1, st.Tasks)), arithmetic: p.arithmetic(st),
		fetch: float64(st.FetchBytes), read: float64(st.ReadBytes), even: 1 / float64(workers), whole: in.whole(st, workers),
		mirrored: float64(st.SentCopies()), files: min(float64(st.Tasks), store),
	}
	if workers < 2 {
		t.mirrored = store // twins on one node are copied all the same
	}
	t.written = 2*store - float64(st.SentCopies())
	e := source(plan.stages, s)
	if e < 0 {
		return t
	}
	t.from, t.tiles = p.keepers[e], t.tasks*float64(plan.stages[e].Tasks)
	for _, i := range p.active {
		if t.from[i] > nothing {
			t.sources++
		}
	}
	if t.streamed = streams(plan.stages, s-1); t.streamed {
		// Only the tasks within reach of a stretch's ends ask others, and only those in reach.
		asked := lesser(float64(workers-1), st.Reach/stretchOf(st, t.even))
		t.sources, t.tiles = min(t.sources, 1+2*int(math.Ceil(asked/2))), t.tasks*asked
		t.beyond = lesser(1-t.even, farFraction(st.Reach, stretchOf(st, t.even)))
		// Where stretches follow the rows, leaving holders out lengthens none. It gives each node a second, shorter one.
		if out := 1 - float64(workers)/float64(len(in.holders)); in.run() > 1 && out > 0 {
			far := func(part float64) float64 { return part * farFraction(st.Reach, part*stretchOf(st, t.even)) }
			t.beyond = lesser(1-t.even, far(1-out)+far(out))
		}
		t.requests = t.tiles / (t.beyond + nothing)
		return t
	}
	t.requests = lesser(t.tiles, t.tasks*float64(t.sources))
	t.requests /= merged(t.tasks*t.even, t.fetch/(t.requests+1))
	return t
}

// merged is how many of a node's tasks share a request, when each needs so many
// bytes from one holder.
func merged(tasks, bytes float64) float64 {
	const most, fullRequest = 4, 1 << 20
	return max(1, min(most, tasks, fullRequest/(bytes+1)))
}

// nearRows returns the part of a node's reads that its own disks serve.
func (t *traffic) nearRows(i int) float64 {
	held := lesser(1, t.input.held[i])
	switch {
	case t.AtData:
		return 1
	case t.Relay: // tasks are handed out with no regard to their rows
		return held
	}
	near := t.whole*lesser(1, held/stretchOf(t.Stage, t.even)) + (1-t.whole)*held
	return near + (1-near)*t.input.kept
}

// farTiles returns the part of a node's fetches that other nodes serve.
func (t *traffic) farTiles(i int) float64 {
	if t.streamed || t.from == nil {
		return t.beyond
	}
	return 1 - t.from[i]
}

// peers is how many nodes one asks for rows or tiles, or is asked by, when so many
// bytes of rows are read from afar.
func (t *traffic) peers(i int, share, farRead float64) float64 {
	pieces := float64(t.input.pieces) * farRead / t.input.bytes
	peers := lesser(share*pieces, float64(len(t.input.holders))) + lesser(t.input.supply[i]*pieces, 1/t.even)
	if t.fetch > t.read && share > nothing {
		peers += float64(t.sources)
	}
	if t.fetch > t.read && t.from != nil && t.from[i] > nothing && !t.streamed {
		peers += 1 / t.even
	}
	return peers
}

// following returns the bytes that would follow the tasks if they all changed nodes.
func (t *traffic) following() float64 {
	if t.AtData {
		return 0
	}
	bytes := t.read * t.whole
	if t.Along {
		bytes = t.read
	}
	if t.streamed {
		bytes += t.fetch
	}
	return bytes
}

package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

// mostSamples is how many of a range of needed tasks stand for all.
const mostSamples = 8

// list numbers a lane's tasks as the ledger does, in order along the signal.
func (s *Schedule) list(l *lane) {
	var all []placed
	for _, i := range l.stages {
		for index := range s.stages[i].tasks {
			t := flow.Task{Stage: i, Index: index}
			all = append(all, placed{t, s.position(t)})
		}
	}
	slices.SortFunc(all, byPosition)
	l.duplicable = map[int][]int32{}
	for entry, t := range all {
		l.tasks, s.task(t.Task).entry = append(l.tasks, t.Task), int32(entry)
		if st := &s.stages[t.Stage]; st.streamed && mayDuplicate(&st.Stage) {
			l.duplicable[t.Stage] = append(l.duplicable[t.Stage], int32(entry))
		}
	}
}

func byPosition(a, b placed) int { return cmp.Or(cmp.Compare(a.at, b.at), a.Stage-b.Stage) }

// describe tells the ledger of some tasks. It reads no state of the schedule, so any goroutine may call it.
func (g *Graph) describe(tasks []flow.Task) *ledger.Graph {
	entries := make([][]int32, len(g.Stages)) // by stage and index; a stage's tasks are in order
	for entry, t := range tasks {
		entries[t.Stage] = append(entries[t.Stage], int32(entry))
	}
	all := make([]ledger.Task, len(tasks))
	for entry, t := range tasks {
		st, e := &g.Stages[t.Stage], &all[entry]
		e.Stage, e.Twin = t.Stage, ledger.None
		if st.Twins && t.Stage == len(g.Stages)-1 {
			e.Twin = int(entries[t.Stage][st.Twin(t.Index)])
		}
		if st.ReadBytes > 0 {
			e.Rows = g.Rows(t)
		}
		needs := g.Needs(t)
		e.Tiles = sampleTiles(needs, entries, t.Index, float64(st.FetchBytes)/float64(st.Tasks))
		e.Empty = st.FetchBytes > 0 && len(needs) == 0 && len(e.Rows) == 0
	}
	return ledger.NewGraph(all)
}

// sampleTiles spreads the bytes that a task fetches over a few of the entries that it needs. The
// golden ratio staggers the samples of neighbouring tasks, so that each maker gets its due.
func sampleTiles(needs []flow.Need, entries [][]int32, index int, bytes float64) (tiles []ledger.Tile) {
	needed := 0
	for _, need := range needs {
		if entries[need.Stage] != nil {
			needed += need.To - need.From
		}
	}
	_, offset := math.Modf(float64(index) * math.Phi)
	for _, need := range needs {
		n := need.To - need.From
		stride := float64(n) / float64(min(n, mostSamples))
		for k := 0; k < min(n, mostSamples) && entries[need.Stage] != nil; k++ {
			maker := entries[need.Stage][need.From+int((float64(k)+offset)*stride)]
			tiles = append(tiles, ledger.Tile{Task: maker, Bytes: float32(bytes * stride / float64(needed))})
		}
	}
	return tiles
}

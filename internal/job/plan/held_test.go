package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// realJob is any job of the real methods, on an 8-bit signal of 2^log2 samples in all.
type realJob struct {
	log2, channels int
	bwMHz          float64
	args           recipe.Args
}

func (j realJob) on(t testing.TB, nodes []load.Report) Request {
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << j.log2 / int64(j.channels), NChan: j.channels, NPol: 1,
		FreqMHz: 1400, BWMHz: j.bwMHz, Rate: 1e6 * j.bwMHz / float64(j.channels),
	}
	rec, err := recipe.Resolve(j.args, meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := job{j.log2, 2, 0, false, even}.on(nodes, Blocks)
	var stored []signal.Box
	batch := meta.Samples / int64(len(r.Pieces))
	for k := int64(0); k < meta.Samples; k += batch {
		stored = append(stored, signal.Box{Streams: j.channels, From: k, To: k + batch})
	}
	r.Graph = func(name string, shape flow.Shape, _ []int) (schedule.Graph, error) {
		m, _ := method.Named(name)
		shape.Stored = [][]signal.Box{stored}
		program, err := m.Program(rec, shape)
		if err != nil {
			return schedule.Graph{}, err
		}
		if shape.Twice {
			program = flow.Twice(program)
		}
		rows := func(task flow.Task) (rows []ledger.Rows) {
			for _, read := range program.Reads(task) {
				rows = ledger.AddRows(rows, r.Pieces[read.Box.From/batch].Nodes, float64(2*read.Box.Len()*int64(read.Box.Streams)))
			}
			return rows
		}
		return schedule.Graph{Stages: flow.MeasuredStages(program), Needs: program.Needs, Rows: rows, Near: func(flow.Task) []int { return nil }}, nil
	}
	r.Stages = func(name string, shape flow.Shape) ([]flow.Stage, error) {
		graph, err := r.Graph(name, shape, nil)
		return graph.Stages, err
	}
	return r
}

// mostHeld has the scheduler run a plan, and returns the most bytes of tiles that its nodes held at once.
func mostHeld(t *testing.T, r Request, c Choice) (most int64) {
	graph, err := r.Graph(c.Method, c.Shape, c.Homes)
	if err != nil {
		t.Fatal(err)
	}
	graph.Advice = c.Advice
	s, random := schedule.New(graph), rand.New(rand.NewPCG(1, 1))
	for _, node := range c.Nodes {
		w := c.Worker(node, r.Nodes[node].Cores, false)
		w.Memory = r.Nodes[node].MemoryBudget / 3
		s.Join(w, nil)
	}
	type set struct {
		flow.Task
		node int
	}
	var running []*schedule.Attempt
	var now time.Duration
	var bytes int64
	held, ends, busy := map[set]int64{}, map[*schedule.Attempt]time.Duration{}, map[int]time.Duration{}
	for !s.Done() {
		if b := s.Snapshot(now); b != nil {
			b.Solve()
			s.Apply(b, now)
		}
		for _, a := range s.Offer(now) {
			for _, task := range a.Free {
				bytes -= held[set{task, a.Node}]
				delete(held, set{task, a.Node})
			}
			a.OnCore = time.Duration(c.Advice(a.Stage).Prices.Core * (0.8 + 0.4*random.Float64()) * 1e9)
			busy[a.Node] = max(now, busy[a.Node]) + a.OnCore/time.Duration(r.Nodes[a.Node].Cores)
			running, ends[a] = append(running, a), busy[a.Node]
		}
		if len(running) == 0 {
			now += 10 * time.Millisecond
			continue
		}
		a := slices.MinFunc(running, func(a, b *schedule.Attempt) int { return int(ends[a] - ends[b]) })
		now = max(now, ends[a])
		_, beaten := s.Finish(a, now)
		running = slices.DeleteFunc(running, func(b *schedule.Attempt) bool { return a == b || slices.Contains(beaten, b) })
		st, made := &graph.Stages[a.Stage], set{a.Task, a.Node}
		bytes += st.KeepBytes/int64(st.Tasks) - held[made]
		held[made] = st.KeepBytes / int64(st.Tasks)
		most = max(most, bytes)
	}
	return most
}

func TestAPlanAsksForTheDiskThatItsTilesTake(t *testing.T) {
	const budget = 256 << 20
	search := func(dms string, channels, average int, step, width float64) recipe.Args {
		return recipe.Args{Op: recipe.Search, DMRange: dms, Channels: channels, Average: average, Searching: recipe.Searching{MaxWidth: width, CoherentStep: step}}
	}
	dms := []float64{71, 72, 73, 74}
	for name, j := range map[string]realJob{
		"a short search of channels": {26, 64, 16, search("0:40:1", 64, 1, 4, 5e-4)},
		"a search for wide pulses":   {28, 64, 16, search("0:40:1", 64, 1, 4, 1e-2)},
		"a search of one channel":    {30, 1, 400, search("0:500:1", 1024, 16, 50, 1e-3)},
		"voltages":                   {31, 1, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms[:1]}},
		"voltages that wrap":         {31, 1, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms[:1], Edges: recipe.Wrap}},
		"channels that wrap":         {31, 4, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms[:1], Edges: recipe.Wrap}},
		"filterbanks":                {32, 1, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms, Output: signal.Filterbank, Channels: 1024}},
		"filterbanks of channels":    {30, 64, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms, Output: signal.Filterbank, Average: 1}},
		"profiles":                   {32, 16, 400, recipe.Args{Op: recipe.Dedisperse, DMs: dms, Output: signal.Profile, Channels: 512, Period: 0.0894}},
	} {
		nodes := rentedMachines(3)
		for i := range nodes {
			nodes[i].Cores, nodes[i].MemoryBudget = 1, budget
		}
		r := j.on(t, nodes)
		c := choose(t, r)
		asked := c.Disk
		for _, st := range c.Stages {
			asked -= 2 * st.StoreBytes
		}
		// Running tasks take up to half of the memory.
		held, memory := mostHeld(t, r, c), int64(len(c.Nodes))*budget
		t.Logf("%s: %d MiB are held, and %d MiB of disk asked for", name, held>>20, asked>>20)
		if asked < held*9/10-memory || asked > 2*held-memory/2 {
			t.Errorf("%s: that is too far out", name)
		}
	}
}

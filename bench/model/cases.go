package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// Case is a cluster, a signal, and the jobs on it. Its outcome depends on nothing else.
type Case struct {
	Name        string
	Seed        uint64
	Nodes, Log2 int
	Racks       int    // or 0 if none is named
	Seats       int    // so many of the first nodes hold the catalog
	Layout      string // see place
	Sealed      bool   // an even layout, with no spare
	Load        string // what ails a tenth of the nodes: see afflict
	Rough       bool   // see roughen

	DM    float64
	Edges string
	Fold  bool
	// Search, unless empty, is the range of DMs of a search for pulses.
	Search string
	// Method, SecondCopy, Placement and Width force a plan. With Rivals, the case is also run under each plan that bench grid forces.
	Method, SecondCopy, Placement string
	Width                         int
	Rivals                        bool

	// Each of the Users has a signal of their own, and runs Repeats jobs on it in a row.
	Users, Repeats int
	Caches         bool // may be filled
	// Mixed has them share some signals instead, and draws each request.
	Mixed bool
	// Traffic, unless nil, has the signals and the requests instead.
	Traffic *Traffic `json:",omitempty"`
	// CrashAt, unless 0, is when a node is killed, as a share of the time that the case otherwise takes.
	CrashAt float64
	// Victim is that node, or else the next that works on the job and does not drive it. It is drawn with the case, so no change to the scheduler draws another.
	Victim int
}

func (c *Case) samples() int64 { return 1 << c.Log2 }

// args returns the request of a case that has no Traffic.
func (c *Case) args() recipe.Args {
	if c.Search != "" {
		return recipe.Args{Op: recipe.Search, DMRange: c.Search, Channels: 4096, Average: 8}
	}
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{c.DM}, Edges: c.Edges}
	if c.Fold {
		args.Output, args.Period, args.Channels = signal.Profile, bench.Period, 512
	}
	return args
}

// suites has the function that makes case number i of each suite.
var suites = map[string]func(seed uint64, i int) Case{
	"alone": func(seed uint64, i int) Case { return draw(seed, i, 1000) },
	"crashed": func(seed uint64, i int) Case {
		c := draw(seed, i, 300)
		c.CrashAt, c.Victim = 0.2+0.15*float64(i%5), rand.New(rand.NewPCG(c.Seed, 0)).IntN(c.Nodes)
		return c
	},
	"cached": func(seed uint64, i int) Case {
		c := draw(seed, i, 300)
		c.Repeats, c.Caches = 3, true
		return c
	},
	"crowded": func(seed uint64, i int) Case {
		c := draw(seed, i, 75)
		c.Users, c.Repeats, c.Caches = 6, 2, true
		return c
	},
	"forced": func(seed uint64, i int) Case {
		c := draw(seed, i/16*24+[]int{0, 1, 4, 5}[i/4%4]*4+i%4, 75) // the loads that the planner is told of
		c.Rivals = true
		return c
	},
	"burst": func(seed uint64, i int) Case { return scripted(seed, i, Traffic{Rate: 0.6, Span: 90, Burst: 30}) },
	"crowd": func(seed uint64, i int) Case { // in which jobs mostly wait for each other's tasks
		return scripted(seed, i, Traffic{Crowd: true, Rate: 3, Span: 128, Burst: 16, Recordings: 12, Log2: 28})
	},
	"heavy": func(seed uint64, i int) Case { // and here for the holders' rows
		return scripted(seed, i, Traffic{Crowd: true, Rate: 0.5, Span: 320, Burst: 16, Recordings: 12, Log2: 30})
	},
	"large": func(seed uint64, i int) Case { // and here a fiftieth of the jobs have 2^33 samples
		return scripted(seed, i, Traffic{Crowd: true, Rate: 0.8, Span: 128, Burst: 16, Recordings: 12, Log2: 30, Large: []int{33}})
	},
	"full": func(seed uint64, i int) Case { return mixed(seed, i, 32, 12) },
	"transposes": func(seed uint64, i int) Case {
		c := draw(seed, i, 75)
		c.Method = method.Transpose
		return c
	},
	"sealed": func(seed uint64, i int) Case { // in pairs: four jobs on two copies, and then four on stripes
		c := draw(seed, i/2*24, 75)
		c.Repeats, c.Caches = 4, true
		if c.Nodes = max(c.Nodes, 8); i%2 == 1 {
			c.Sealed, c.Name = true, c.Name+"/sealed"
		}
		return c
	},
	"measured": func(seed uint64, i int) Case {
		c := measured[i%len(measured)]
		c.Nodes, c.Users, c.Repeats, c.Seed = 75, 1, 1, seed<<32+uint64(i/len(measured))
		return c
	},
}

// draw returns one job on an idle cluster of at most some nodes. Layouts and loads take turns, so 24 cases have every pair.
func draw(seed uint64, i, mostNodes int) Case {
	random := rand.New(rand.NewPCG(seed, uint64(i)))
	c := Case{
		Seed: seed<<32 + uint64(i), Edges: "pad", Users: 1, Repeats: 1,
		Nodes:  min(mostNodes, []int{4, 8, 16, 32, 75, 75, 75, 150, 300, 1000}[random.IntN(10)]),
		Log2:   26 + random.IntN(8),
		Layout: []string{"even", "hashed", "packed", "paired"}[i%4],
		Load:   []string{"none", "hog", "unseen", "late", "disk", "link"}[i/4%6],
		Fold:   random.IntN(4) == 0,
	}
	for c.samples() > int64(c.Nodes)<<27 { // or tiles would spill
		c.Log2--
	}
	lengthsPerDM := bench.Band{}.SweepPerDM() / float64(c.samples())
	c.DM = min(bench.MostDM, []float64{0.0002, 0.004, 0.03, 0.25, 1.2}[random.IntN(5)]/lengthsPerDM)
	output := map[bool]string{true: "fold", false: "volt"}[c.Fold]
	c.Name = fmt.Sprintf("%03d/n%d/2^%d/s%.2g/%s/%s/%s", i, c.Nodes, c.Log2, c.DM*lengthsPerDM, c.Layout, c.Load, output)
	return c
}

// rivals returns the case under each plan that bench grid forces, but for those that move rows for later jobs.
func (c Case) rivals() []Case {
	c.Rivals, c.Placement = false, plan.Spread
	all := slices.Repeat([]Case{c}, 8)
	all[0].Placement = plan.Stay
	all[1].Width, all[2].Width, all[3].Width = c.Nodes, c.Nodes/2, c.Nodes/4
	all[4].Method, all[5].Method = method.Subbands, method.Transpose
	all[6].SecondCopy, all[7].SecondCopy = plan.Sent, plan.Computed
	if c.Fold {
		return all[:6]
	}
	return all
}

// measured has jobs that were timed on 75 machines (journal/simulated-grid.md).
var measured = []Case{
	{Name: "long-packed", Log2: 30, DM: 497, Edges: "pad", Layout: "lopsided", Method: method.Subbands, SecondCopy: "sent"},
	{Name: "long-packed-16", Log2: 30, DM: 497, Edges: "pad", Layout: "lopsided", Method: method.Subbands, SecondCopy: "sent", Width: 16},
	{Name: "long-packed-transposes", Log2: 30, DM: 497, Edges: "pad", Layout: "lopsided", Method: method.Transpose},
	{Name: "even", Log2: 33, DM: 71, Layout: "even"},
	{Name: "even-500", Log2: 33, DM: 500, Layout: "even"},
	{Name: "even-fold", Log2: 33, DM: 71, Layout: "even", Fold: true},
	{Name: "packed", Log2: 33, DM: 71, Layout: "packed", SecondCopy: "computed"},
	{Name: "packed-fold", Log2: 33, DM: 71, Layout: "packed", Fold: true},
	{Name: "disks-unseen", Log2: 33, DM: 71, Layout: "even", Load: "newdisk"},
	{Name: "disks", Log2: 33, DM: 71, Layout: "even", Load: "disk"},
	{Name: "racks", Log2: 33, DM: 71, Layout: "even", Racks: 5},
	{Name: "racks-sent", Log2: 33, DM: 71, Layout: "even", Racks: 5, SecondCopy: "sent"},
	{Name: "racks-hogs", Log2: 33, DM: 71, Layout: "even", Load: "unseen", Racks: 3},
	{Name: "racks-packed", Log2: 33, DM: 71, Layout: "packed", Racks: 2},
	{Name: "hogs", Log2: 33, DM: 71, Layout: "even", Load: "hog"},
	{Name: "hogs-fold", Log2: 33, DM: 71, Layout: "even", Load: "hog", Fold: true},
	{Name: "hogs-unseen", Log2: 33, DM: 71, Layout: "even", Load: "unseen"},
}

package plan

import (
	"cmp"
	"math"
	"slices"
)

// Alternatives lists the ways to run a job, each with its cost on idle nodes. It is all that the
// admitter needs to pick one, and the nodes for it, however long the job has waited.
type Alternatives struct {
	Plans []Alternative `json:"plans"`
	// Input names the version that the job reads. The caller sets it.
	Input string `json:"input,omitempty"`
	// Reuses is how many more jobs on it are expected while a cache lasts.
	Reuses int `json:"reuses,omitempty"`
	// Holders lists, in order, the nodes that store any of the input.
	Holders []int `json:"holders"`
	// Slowness has a node's time for this job over a usual node's, where that is not 1.
	Slowness map[int]float64 `json:"slowness,omitempty"`
	// Spared lists the nodes that the job must not be given.
	Spared []int `json:"spared,omitempty"`
}

// Alternative is one way to run a job on some number of nodes.
type Alternative struct {
	Method    string `json:"method"`
	Placement string `json:"placement"`
	Twice     bool   `json:"twice,omitempty"`
	Relay     bool   `json:"relay,omitempty"`
	Tasks     int    `json:"tasks"`

	// It runs on so many of the input's holders, and so many other nodes.
	Holders int `json:"holders,omitempty"`
	Others  int `json:"others,omitempty"`
	// AllToAll says that it gets on only as fast as the busiest of them.
	AllToAll bool `json:"all_to_all,omitempty"`

	// Uneven says that the ledger could not share it out as evenly as the closed forms suppose.
	Uneven bool `json:"uneven,omitempty"`

	// Seconds is its time on nodes that are together as quick as Speed usual ones.
	Seconds float64 `json:"seconds"`
	Speed   float64 `json:"speed"`
	// Work is its node-seconds, of which Serving fall on holders that it doesn't run on.
	// Like Seconds, it has only this job's share of a rebalance.
	Work    float64 `json:"work"`
	Serving float64 `json:"serving,omitempty"`
	// Fill is what a Cache plan needs besides, unless its nodes have the input already.
	Fill Fill `json:"fill,omitzero"`
	// Memory is the bytes that it holds on each node, and Disk those that it writes on all.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
	// Spill is the part of Disk that is for tiles, which only its own nodes' disks can take.
	Spill int64 `json:"spill,omitempty"`
}

// Width returns the number of its nodes.
func (b Alternative) Width() int { return b.Holders + b.Others }

// Fill is the cost of filling some nodes' caches, in the terms of an Alternative.
type Fill struct {
	Seconds float64 `json:"seconds"`
	Work    float64 `json:"work"`
	Serving float64 `json:"serving"`
}

// Filling returns a plan with some part of its Fill added.
func (b Alternative) Filling(part float64) Alternative {
	b.Seconds, b.Work, b.Serving = b.Seconds+part*b.Fill.Seconds, b.Work+part*b.Fill.Work, b.Serving+part*b.Fill.Serving
	return b
}

// FillShare returns the part of a Fill that this job bears, if so many other sets of nodes have the
// input cached. The later jobs will be divided among them all.
func (t *Alternatives) FillShare(others int) float64 {
	return 1 / (1 + float64(t.Reuses)/float64(1+others))
}

func (s *Planner) summarize(t *Alternatives, c *candidate) Alternative {
	jobs, holders, move := float64(1+max(0, s.request.Uses)), s.input.holding(c.nodes), c.move
	var fill Fill
	if c.placement == Cache {
		fill, move = Fill{move.Seconds, move.work, move.serving}, priced{}
	}
	b := Alternative{
		Method: c.method.Name, Placement: c.placement, Twice: c.shape.Twice, Relay: c.shape.Relay, Tasks: c.shape.Tasks,
		Holders: holders, Others: len(c.nodes) - holders, AllToAll: c.method.AllToAll, Uneven: c.uneven,
		Seconds: s.overhead + c.Seconds + move.Seconds/jobs, Work: c.work + move.work/jobs, Serving: c.serving, Fill: fill,
		Memory: s.memory(c), Disk: s.disk(c), Spill: s.spillRoom(c),
	}
	for _, i := range c.nodes {
		b.Speed += t.Speed(s.nodes[i].id)
	}
	return b
}

// Speed returns how quick a node is at this job, where a usual one is 1.
func (t *Alternatives) Speed(node int) float64 { return 1 / cmp.Or(t.Slowness[node], 1) }

// Length returns the job's time on an idle cluster.
func (t *Alternatives) Length() float64 {
	least := math.Inf(1)
	for _, b := range t.Plans {
		least = min(least, b.Filling(t.FillShare(0)).Seconds)
	}
	return least
}

// Trim drops each plan that cannot win, because another is no slower, and needs no more
// work, disk or nodes of either kind, nor waits longer for them. What a Cache plan costs depends
// on which nodes have the input by then, so it is compared only with others of its width.
func (t *Alternatives) Trim() {
	slices.SortStableFunc(t.Plans, func(a, b Alternative) int { return cmp.Compare(a.Seconds, b.Seconds) })
	var kept []Alternative
	for _, b := range t.Plans {
		better := func(a Alternative) bool {
			if (a.Placement == Cache || b.Placement == Cache) && (a.Placement != b.Placement || a.Width() != b.Width()) {
				return false
			}
			lessDisk := a.Disk <= b.Disk && a.Spill*int64(b.Width()) <= b.Spill*int64(a.Width())
			return a.Work <= b.Work && lessDisk && a.Holders <= b.Holders && a.Others <= b.Others && (!a.AllToAll || b.AllToAll)
		}
		if !slices.ContainsFunc(kept, better) {
			kept = append(kept, b)
		}
	}
	t.Plans = kept
}

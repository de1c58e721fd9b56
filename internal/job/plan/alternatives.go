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
	// Cache, if set, is the ring of nodes through whose caches every plan reads. The plans are
	// then those of a signal that is stored evenly on that ring.
	Cache []int `json:"cache,omitempty"`
	// Share is the seconds for which its least work would take all the nodes.
	Share float64 `json:"share,omitempty"`
	// Fixed says that the user has chosen its width, or has it stay with its rows.
	Fixed bool `json:"fixed,omitempty"`
	// Holders lists, in order, the nodes that store any of the input, or cache it.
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
	// Memory is the bytes that it holds on each node, and Disk those that it writes on all.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
	// Spill is the part of Disk that is for tiles, which only its own nodes' disks can take.
	Spill int64 `json:"spill,omitempty"`
}

// Width returns the number of its nodes.
func (b Alternative) Width() int { return b.Holders + b.Others }

func (s *Planner) summarize(t *Alternatives, c *candidate) Alternative {
	jobs, holders, move := float64(1+max(0, s.request.Uses)), s.input.holding(c.nodes), c.move
	b := Alternative{
		Method: c.method.Name, Placement: c.placement, Twice: c.shape.Twice, Relay: c.shape.Relay, Tasks: c.shape.Tasks,
		Holders: holders, Others: len(c.nodes) - holders, AllToAll: c.method.AllToAll, Uneven: c.uneven,
		Seconds: s.overhead + s.fill.Seconds + c.Seconds + move.Seconds/jobs, Work: c.work + move.work/jobs, Serving: c.serving,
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
		least = min(least, b.Seconds)
	}
	return least
}

// Trim drops each plan that cannot win, because another is no slower, and needs no more
// work, disk or nodes of either kind, nor waits longer for them.
func (t *Alternatives) Trim() {
	slices.SortStableFunc(t.Plans, func(a, b Alternative) int { return cmp.Compare(a.Seconds, b.Seconds) })
	var kept []Alternative
	for _, b := range t.Plans {
		better := func(a Alternative) bool {
			lessDisk := a.Disk <= b.Disk && a.Spill*int64(b.Width()) <= b.Spill*int64(a.Width())
			return a.Work <= b.Work && lessDisk && a.Holders <= b.Holders && a.Others <= b.Others && (!a.AllToAll || b.AllToAll)
		}
		if !slices.ContainsFunc(kept, better) {
			kept = append(kept, b)
		}
	}
	t.Plans = kept
}

// Scale is a job's time and work on some number of nodes.
type Scale struct {
	Nodes   int     `json:"nodes"`
	Seconds float64 `json:"seconds"`
	Work    float64 `json:"work"`
}

// Scales returns how one of the plans would fare if it were given more nodes: its own Scale, and then the wider
// and quicker ones of its kind. There are none if the job may not widen.
func (t *Alternatives) Scales(plan int) (scales []Scale) {
	if t.Fixed {
		return nil
	}
	own := t.Plans[plan]
	scales = []Scale{{own.Width(), own.Seconds, own.Work}}
	for _, b := range slices.SortedFunc(slices.Values(t.Plans), func(a, b Alternative) int { return cmp.Or(a.Width()-b.Width(), cmp.Compare(a.Seconds, b.Seconds)) }) {
		if last := scales[len(scales)-1]; b.Method == own.Method && b.Placement != Rebalance && b.Width() > last.Nodes && b.Seconds < last.Seconds {
			scales = append(scales, Scale{b.Width(), b.Seconds, b.Work})
		}
	}
	return scales
}

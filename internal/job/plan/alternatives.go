package plan

import (
	"cmp"
	"slices"
)

// Alternatives lists the ways to run a job, each with its cost on idle nodes. It is all that the
// admitter needs to pick one, and the nodes for it, however long the job has waited.
type Alternatives struct {
	Plans []Alternative `json:"plans"`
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

	// Seconds is its time on nodes that are together as quick as Speed usual ones.
	Seconds float64 `json:"seconds"`
	Speed   float64 `json:"speed"`
	// Work is its node-seconds, of which Serving fall on holders that it doesn't run on.
	// Like Seconds, it has only this job's share of a move that later jobs gain by.
	Work    float64 `json:"work"`
	Serving float64 `json:"serving,omitempty"`
	// Memory is the bytes that it holds on each node, and Disk those that it writes on all.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
}

func (s *Planner) summarize(t *Alternatives, c *candidate) Alternative {
	jobs, holders := float64(1+max(0, s.request.Uses)), s.input.holding(c.nodes)
	serving := c.serving
	if c.placement == Cache {
		if !s.request.Hot {
			jobs = 1
		}
		serving = c.move.serving / jobs // the homes that serve it are not the holders
	}
	b := Alternative{
		Method: c.method.Name, Placement: c.placement, Twice: c.shape.Twice, Relay: c.shape.Relay, Tasks: c.shape.Tasks,
		Holders: holders, Others: len(c.nodes) - holders, AllToAll: c.method.AllToAll,
		Seconds: jobSeconds + c.Seconds + c.move.Seconds/jobs, Work: c.work + c.move.work/jobs, Serving: serving,
		Memory: s.memory(c), Disk: s.disk(c),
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
	return slices.MinFunc(t.Plans, func(a, b Alternative) int { return cmp.Compare(a.Seconds, b.Seconds) }).Seconds
}

// LeastDisk returns the bytes that the job must write, whichever way it runs.
func (t *Alternatives) LeastDisk() int64 {
	return slices.MinFunc(t.Plans, func(a, b Alternative) int { return cmp.Compare(a.Disk, b.Disk) }).Disk
}

// Trim drops each plan that cannot win, because another is no slower, and needs no more
// work, disk or nodes of either kind, nor waits longer for them.
func (t *Alternatives) Trim() {
	slices.SortStableFunc(t.Plans, func(a, b Alternative) int { return cmp.Compare(a.Seconds, b.Seconds) })
	var kept []Alternative
	for _, b := range t.Plans {
		better := func(a Alternative) bool {
			return a.Work <= b.Work && a.Disk <= b.Disk && a.Holders <= b.Holders && a.Others <= b.Others && (!a.AllToAll || b.AllToAll)
		}
		if !slices.ContainsFunc(kept, better) {
			kept = append(kept, b)
		}
	}
	t.Plans = kept
}

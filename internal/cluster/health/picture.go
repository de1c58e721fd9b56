// Package health says whether each node, link and disk is sound, slow, flapping or down.
//
// It does no I/O and reads no clock. Package checkup gathers the evidence, Judge weighs it,
// and member.View gives every node the resulting Picture.
//
// A verdict can be wrong or late, so it may only steer work. No safety rule may rest on one,
// and work that has nowhere else to go must still go to a part that is not sound.
package health

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

type (
	// State is how well a part works.
	State = api.Condition
	// Verdict says that a part is not sound, and why.
	Verdict = api.Verdict
)

// The states, and the parts of a node that have one.
const (
	Sound    = api.Sound
	Slow     = api.Slow
	Flapping = api.Flapping
	Down     = api.Down

	OfNode       = api.OfNode
	OfLink       = api.OfLink
	OfDisk       = api.OfDisk
	OfCatalog    = api.OfCatalog
	OfThroughput = api.OfThroughput
)

// NoSegment is the Segment of a part that is no disk.
const NoSegment = -1

var severity = []State{Sound, Slow, Flapping, Down}

// Standing is what the catalog knows of a node.
type Standing struct {
	Live     bool
	Failed   []int // its segments whose disks can't be used
	Verdicts []Verdict
}

// Picture is the health of a cluster at one moment. It is immutable. In a nil Picture, everything is sound.
type Picture struct {
	verdicts     map[int][]Verdict
	nodes, disks map[int]State // those that are not sound
}

// NewPicture puts together the standings of the nodes, which are indexed by number.
//
// Invariant: at most half of the live nodes have verdicts that keep work off them. Each was judged beside a few others, and if
// most are found wanting then the trouble is the whole cluster's, and the rest could not take their work.
func NewPicture(nodes []Standing) *Picture {
	p := &Picture{verdicts: map[int][]Verdict{}, nodes: map[int]State{}, disks: map[int]State{}}
	live, marked := 0, 0
	for _, n := range nodes {
		if n.Live {
			live++
			if slices.ContainsFunc(n.Verdicts, func(v Verdict) bool { return v.Part != OfThroughput }) {
				marked++
			}
		}
	}
	worsen := func(states map[int]State, id int, to State) {
		if slices.Index(severity, to) > slices.Index(severity, states[id]) {
			states[id] = to
		}
	}
	for id, n := range nodes {
		if !n.Live {
			p.nodes[id] = Down
		}
		for _, segment := range n.Failed {
			p.disks[segment] = Down
		}
		if 2*marked > live || len(n.Verdicts) == 0 {
			continue
		}
		p.verdicts[id] = n.Verdicts
		for _, v := range n.Verdicts {
			switch v.Part {
			case OfDisk:
				worsen(p.disks, v.Segment, v.State)
			case OfCatalog, OfThroughput:
			case OfNode, OfLink:
				worsen(p.nodes, id, v.State)
			}
		}
	}
	return p
}

// Node returns the worse of the states of a node's process and its link.
func (p *Picture) Node(id int) State {
	if p == nil || p.nodes[id] == "" {
		return Sound
	}
	return p.nodes[id]
}

// Unsound lists, in order, the nodes for which Node does not give Sound.
func (p *Picture) Unsound() []int {
	if p == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(p.nodes))
}

// Disk returns the state of a segment's disk, whatever that of its node.
func (p *Picture) Disk(segment int) State {
	if p == nil || p.disks[segment] == "" {
		return Sound
	}
	return p.disks[segment]
}

// Sound reports whether a node is up, and has no verdict against it, its link or any of its disks.
func (p *Picture) Sound(node int) bool { return p.Node(node) == Sound && len(p.Verdicts(node)) == 0 }

// Verdicts returns those against a node's parts. There is none for merely having stopped, or for a failed disk.
func (p *Picture) Verdicts(node int) []Verdict {
	if p == nil {
		return nil
	}
	return p.verdicts[node]
}

// Away returns how long a segment has lately been away in all, if its disk or its node is flapping.
func (p *Picture) Away(node, segment int) (away time.Duration) {
	for _, v := range p.Verdicts(node) {
		if v.Part != OfDisk || v.Segment == segment {
			away = max(away, time.Duration(v.AwaySeconds*float64(time.Second)))
		}
	}
	return away
}

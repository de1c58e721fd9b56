package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

// disk returns the room that a plan needs on all nodes together.
func (s *Planner) disk(c *candidate) int64 {
	bytes := s.spillRoom(c)
	for _, st := range slices.Concat(c.stages, c.move.stages) {
		bytes += 2 * st.StoreBytes
	}
	return bytes
}

// spillRoom returns the part of that which is for tiles: the most that the plan's nodes hold at once, less what their memory takes.
//
// Of a stage whose tiles are freed as it goes, a node holds a window that moves along its stretch, and the tasks in flight.
// Unless its stretch is the first, it also holds a window at the start, which waits for its neighbour's end.
func (s *Planner) spillRoom(c *candidate) int64 {
	var held, working float64
	nodes, slots := float64(len(c.nodes)), s.nodes[c.nodes[0]].slots
	for k, st := range c.stages {
		part := 1.0
		if st.Window > 0 {
			inFlight := slots / float64(min(st.Tasks, c.stages[k+1].Tasks))
			part = min(1, (2*nodes-1)*st.Window/float64(st.Copies())+nodes*inFlight)
		}
		held += part * float64(st.KeepBytes)
		working = max(working, min(slots, float64(st.Tasks)/nodes)*float64(st.Memory))
	}
	for _, i := range c.nodes {
		held -= max(s.nodes[i].budget-working, s.nodes[i].budget/2)
	}
	return int64(max(0, held))
}

// room returns what is free on the disks of a plan's nodes.
func (s *Planner) room(c *candidate) int64 {
	reports := make([]load.Report, len(c.nodes))
	for k, i := range c.nodes {
		reports[k] = s.request.Nodes[i]
	}
	return load.FreeRoom(reports)
}

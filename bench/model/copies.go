package main

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// copies sees that each task's rows of the result are on two nodes before the commit.
type copies struct {
	*driver
	nodes    map[flow.Task][]int // that have a finished task's rows
	underWay int
}

// add enters a finished task's rows. Twins that ran on one node, or in one rack, need a copy elsewhere.
func (c *copies) add(t flow.Task, nodes []int) {
	c.nodes[t] = nodes
	together := func(a, b int) bool { return a == b || c.Racks > 0 && c.racks[a] == c.racks[b] }
	if st := &c.stages[t.Stage]; st.Twins && len(nodes) > 0 && slices.EqualFunc(nodes, c.nodes[flow.Task{Stage: t.Stage, Index: st.Twin(t.Index)}], together) {
		c.mend(t)
	}
}

// lose copies the rows that a node shared with another, and returns the tasks whose only rows it had.
func (c *copies) lose(node int) (redo []flow.Task) {
	for stage := range c.stages {
		for index := range c.stages[stage].Tasks {
			t := flow.Task{Stage: stage, Index: index}
			at := slices.Index(c.nodes[t], node)
			if at < 0 {
				continue
			}
			if c.nodes[t] = slices.Delete(c.nodes[t], at, at+1); len(c.nodes[t]) == 0 {
				redo = append(redo, t)
			} else {
				c.mend(t)
			}
		}
	}
	return redo
}

func (c *copies) mend(t flow.Task) {
	st, from := &c.stages[t.Stage], c.nodes[t][0]
	bytes := stored(st) / float64(st.Tasks)
	c.underWay++
	c.transfer(new(activity), func() { c.post(func() { c.underWay-- }) }, func(by charge) {
		by.disk(c.machines[from], bytes, usual.Read)
		c.nodes[t] = []int{from, c.sendCopy(by, from, bytes)}
	})
}

package plan

import "math"

const (
	// rivalRatio is the factor in size within which jobs compete for nodes.
	rivalRatio = 3
	// fullPair is the bytes between two nodes from which an exchange gains nothing by being narrower.
	fullPair = 8 << 20
	// thinPair is the bytes below which, past mostPeers, its connections cost more than they gain.
	thinPair = 2 << 20
)

// misfit returns how many times too wide or too narrow a transpose is, or 1.
//
// The prices know nothing of handshakes, so even a lone job has a widest useful
// width. They also take a shared node for an evenly slower one. In truth each of a
// wide job's many short waits is for the busiest, so jobs of mixed widths get little
// done, and the queue behind them grows. So beside several of its size a job keeps
// to its share of the nodes, or to the width at which it is efficient if that is more.
func (c *cluster) misfit(allToAll bool, plan *layoutPlan) float64 {
	if !allToAll {
		return 1
	}
	var kept, exchanged int64
	for _, st := range plan.stages {
		kept, exchanged = kept+st.KeepBytes, max(exchanged, st.KeepBytes)
	}
	rivals := 0.0
	for _, memory := range c.sizes {
		if memory < rivalRatio*kept && kept < rivalRatio*memory {
			rivals++
		}
	}
	width := float64(len(plan.nodes))
	widest := max(c.nodes[plan.nodes[0]].peers(), math.Sqrt(float64(exchanged)/thinPair))
	if rivals < manyJobs {
		return max(1, width/widest)
	}
	fair := min(widest, max(float64(len(c.nodes))/(1+rivals), math.Sqrt(float64(exchanged)/fullPair)))
	return max(width/fair, fair/width)
}

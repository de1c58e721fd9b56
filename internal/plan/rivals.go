package plan

import "math"

const (
	// rivalRatio is the factor in size within which jobs compete for nodes.
	rivalRatio = 3
	// fullPair is the bytes between two nodes from which an exchange gains nothing by being narrower.
	fullPair = 8 << 20
)

// misfit returns how many times too wide, or too narrow, a transpose is beside
// several of its size; or 1.
//
// The prices take a shared node for an evenly slower one. In truth each of a wide
// job's many short waits is for the busiest, so jobs of mixed widths get little
// done, and the queue behind them grows. So each keeps to its share of the
// nodes, or to the width at which its exchanges are efficient if that is more.
func (c *cluster) misfit(method string, plan *layoutPlan) float64 {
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
	if method != Transpose || rivals < manyJobs {
		return 1
	}
	width, fair := float64(len(plan.nodes)), max(float64(len(c.nodes))/(1+rivals), math.Sqrt(float64(exchanged)/fullPair))
	return max(width/fair, fair/width)
}

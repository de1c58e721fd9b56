package plan

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// streams reports whether a stage's tiles go only to neighbours along the signal, in
// the next stage, and are freed as those finish.
func streams(stages []flow.Stage, s int) bool {
	return s >= 0 && s+1 < len(stages) && stages[s].Along && stages[s+1].Along && source(stages, s+1) == s
}

// sameStretches reports whether a stage and the next give each node the same share.
// They must run on the same nodes, or the next one's shares would not sum to 1.
func (plan *layoutPlan) sameStretches(s int) bool {
	return streams(plan.stages, s) && plan.width(s) == plan.width(s+1) && !plan.stages[s].AtData
}

// farFraction returns how much of what a stretch fetches comes from other stretches.
// It is the mean part of a task's reach that lies beyond the stretch's ends.
func farFraction(reach, stretch float64) float64 {
	if reach > 2*stretch {
		return 1 - stretch/reach
	}
	return reach / (4*stretch + nothing)
}

// stretchOf returns the length on the axis of a share of a stage.
func stretchOf(st *flow.Stage, share float64) float64 { return share * float64(st.Copies()) }

// heldFraction returns the most of a stage's tiles that a node with some share of it
// holds at once. Of a stage that streams, that is a sweep at the start of its stretch,
// which waits for its neighbour's end, a sweep that moves along, and the tasks in flight.
func heldFraction(stages []flow.Stage, s int, share, slots float64) float64 {
	if !streams(stages, s) {
		return share
	}
	st, next := &stages[s], &stages[s+1]
	return lesser(share, 2*next.Reach/float64(st.Copies())+slots*greater(1/float64(st.Tasks), 1/float64(next.Tasks)))
}

// overlap returns the seconds saved because a stage runs beside the one that streams to
// it, where their scarcest resources differ. A stretch's first sweep runs alone.
func overlap(before, after *Stage) float64 {
	a, b := before.Predicted, after.Predicted
	saved := max(a.CPU, a.Disk, a.Network) + max(b.CPU, b.Disk, b.Network) - max(a.CPU+b.CPU, a.Disk+b.Disk, a.Network+b.Network)
	return saved * max(0, 1-after.Reach/stretchOf(&after.Stage, 1/float64(after.Nodes)))
}

// shares returns the part that each of a plan's nodes should take of its longest stage
// that is dealt in stretches, or nil if there is none. The plan must be the last one priced.
func (p *pricer) shares(plan *layoutPlan) map[int]float32 {
	longest := -1
	for s, st := range plan.stages {
		if st.Along && !st.AtData && (longest < 0 || st.Seconds > plan.stages[longest].Seconds) {
			longest = s
		}
	}
	if longest < 0 || plan.stages[longest].Tasks < len(plan.nodes) {
		return nil
	}
	shares := map[int]float32{}
	for _, i := range plan.nodes { // with none, a node would be taken for a usual one
		shares[p.nodes[i].id] = float32(max(p.keepers[longest][i], leastShare/float64(len(plan.nodes))))
	}
	return shares
}

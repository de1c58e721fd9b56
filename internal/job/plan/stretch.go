package plan

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// streams reports whether a stage's tiles go only to neighbours along the signal, in
// the next stage, and are freed as those finish.
func streams(stages []flow.Stage, s int) bool {
	return s >= 0 && s+1 < len(stages) && stages[s].Along && stages[s+1].Along && source(stages, s+1) == s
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

// shares returns the part of the stretches that each of a plan's nodes should take, or nil if
// there are none. All stages that run along the signal have the same stretches, so a node's
// speed is that for all of them together. The plan must be the last one priced.
func (p *pricer) shares(plan *priced) map[int]float32 {
	speeds, total := map[int]float64{}, 0.0
	for _, i := range plan.nodes {
		seconds := 0.0
		for s, st := range plan.stages {
			if c := plan.predicted[s].Predicted; st.Along && !st.AtData && st.Tasks >= len(plan.nodes) {
				seconds += max(c.CPU, c.Disk, c.Network) / max(p.keepers[s][i], leastShare/float64(len(plan.nodes)))
			}
		}
		if seconds == 0 {
			return nil
		}
		speeds[p.nodes[i].id], total = 1/seconds, total+1/seconds
	}
	shares := make(map[int]float32, len(speeds))
	for id, speed := range speeds {
		shares[id] = float32(speed / total)
	}
	return shares
}

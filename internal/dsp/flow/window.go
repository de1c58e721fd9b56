package flow

import (
	"math"
	"slices"
)

// windowSamples is how many of a stage's tasks stand for all.
const windowSamples = 16

// halo is how far along the axis a stage's tasks need the tiles of another, behind them and ahead.
type halo struct{ behind, ahead float64 }

// MeasuredStages returns a program's stages with their Windows. It finds those from what the tasks need, as the scheduler
// does when it frees tiles. Reach would not do: it says only where most bytes come from, and one stage's wait holds up the next.
func MeasuredStages(p Program) []Stage {
	stages := slices.Clone(p.Stages())
	waits, lasting := make([]halo, len(stages)), make([]bool, len(stages))
	for s := range stages {
		halos := halosOf(p, stages, s)
		for needed, e := range halos {
			if stages[needed].Along && stages[s].Along {
				waits[s] = halo{max(waits[s].behind, waits[needed].behind+e.behind), max(waits[s].ahead, waits[needed].ahead+e.ahead)}
			} else {
				lasting[needed] = true
			}
		}
		for needed, e := range halos {
			moving, left := waits[s].ahead+e.behind-waits[needed].ahead, waits[s].behind+e.ahead-waits[needed].behind
			stages[needed].Window = max(stages[needed].Window, (moving+left)/2, 1/float64(stages[needed].Tasks))
		}
	}
	for s := range stages {
		if lasting[s] {
			stages[s].Window = 0
		}
	}
	return stages
}

// halosOf returns those of a stage, by the stage that it needs. They are the upper quartiles
// of its tasks', since the few at the signal's ends may need tiles from the other end.
func halosOf(p Program, stages []Stage, s int) map[int]halo {
	behind, ahead := map[int][]float64{}, map[int][]float64{}
	for k := 0; k < windowSamples && stages[s].Tasks > 0; k++ {
		_, along := math.Modf(0.5 + float64(k)*math.Phi) // in step with no order of channels or DMs
		index := int(along * float64(stages[s].Tasks))
		for _, need := range p.Needs(Task{s, index}) {
			if need.From == need.To {
				continue
			}
			at, e := stages[s].Position(index), need.Stage
			if behind[e] == nil {
				behind[e], ahead[e] = make([]float64, windowSamples), make([]float64, windowSamples)
			}
			behind[e][k], ahead[e][k] = max(behind[e][k], at-stages[e].Position(need.From)), max(ahead[e][k], stages[e].Position(need.To-1)-at)
		}
	}
	halos := map[int]halo{}
	for e := range behind {
		halos[e] = halo{upperQuartile(behind[e]), upperQuartile(ahead[e])}
	}
	return halos
}

func upperQuartile(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)*3/4]
}

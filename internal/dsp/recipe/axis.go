package recipe

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A reference outside the band may cost a shared axis no more of a DM's times than the band's own sweep, and no more than mostAxisLoss of them.
// Before definition 6 it could always cost slightAxisLoss.
const slightAxisLoss, mostAxisLoss = 0.01, 0.1

// checkAxis refuses a reference outside the band if it moves the DMs so far apart that their one time axis would lack
// times that each has. A trimmed profile is not at risk, since its channels keep their own times.
func (r *Recipe) checkAxis() error {
	first := &r.Results[0]
	if len(r.Args.AxisDMs) == 0 || !r.movesStart() || first.ragged.To > 0 {
		return nil
	}
	if mhz := first.Meta.Dedispersed.ReferenceMHz; mhz == 0 || math.Abs(mhz-r.Input.FreqMHz) <= math.Abs(r.Input.BWMHz)/2 {
		return nil
	}
	var head, tail int64
	var moves []int64
	for _, dm := range r.Args.AxisDMs {
		e, err := r.endsAt([]float64{dm})
		if err != nil {
			return err
		}
		before, after, moved := r.trims(e)
		head, tail, moves = max(head, before), max(tail, after), append(moves, moved)
	}
	// These are the times that the axis would have if no DM were moved.
	unmoved := Range[int64]{0, r.samples()}
	if r.Args.Edges == Trim {
		clean, _ := r.unspoilt() // fitEdges has refused any failure
		unmoved = Range[int64]{clean.From + head, clean.To - tail}
	}
	for i, moved := range moves {
		from, to := max(moved+unmoved.From, r.stretch[0]), min(moved+unmoved.To, r.stretch[1])
		lost := to - from - max(0, min(to, first.First+first.Samples)-max(from, first.First))
		if lost <= 0 {
			continue
		}
		share := float64(lost) / float64(to-from)
		if share > mostAxisLoss || lost > head+tail && (share > slightAxisLoss || r.Args.Definition >= filledDefinition) {
			remedy := "give the DMs as a list, with no --axis-dm"
			if r.Args.Timed() { // a list shares its axis too
				remedy = "run a job for each DM, with no --axis-dm"
			}
			return errs.Invalid.Errorf("the DMs share one time axis, along which this --reference moves them apart, so at DM %g it would lack %.2g%% of the times that the signal has: %s, or use a reference inside the band",
				r.Args.AxisDMs[i], min(99, 100*share), remedy)
		}
	}
	return nil
}

package recipe

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A response that changes from bin to bin spreads a share of every sample's power over the whole transform: see Delays.Floor.
// So a gap dims all times by that share of its own, and fills with power from them. No weight says either, and a job that would show them is refused.
const (
	// HarmlessShift is the share by which that may dim voltages.
	HarmlessShift = 0.002
	// harmlessFloor is the most that a job may have if it detects power beside gaps, where a value with little weight takes in the gap's.
	harmlessFloor = 0.01
)

// MeasuresParts reports whether a real response's echoes and floor are also measured in parts of its band.
func (r *Recipe) MeasuresParts() bool { return r.HasEchoes() && r.Args.Definition >= filledDefinition }

// ShareInGaps returns the greatest share of any stream's input that is in stored gaps or listed times.
func (r *Recipe) ShareInGaps(ctx context.Context) (share float64, _ error) {
	if r.Zap != nil {
		for _, t := range r.Zap.Times {
			share += float64(t.To-t.From) / float64(r.Input.Samples)
		}
	}
	if r.StoredGaps == nil {
		return share, nil
	}
	all := r.Reads()
	gaps, err := r.StoredGaps(ctx, all)
	lost, most := make([]int64, all.Streams), int64(0)
	for _, g := range gaps {
		for i := g.Stream - all.Stream; i < g.Stream-all.Stream+g.Streams; i++ {
			lost[i] += g.To - g.From
			most = max(most, lost[i])
		}
	}
	return min(1, share+float64(most)/float64(all.Len())), err
}

// CheckFloor refuses a job whose response's floor would shift its level, given the share of its input that it has itself found to be lost.
func (r *Recipe) CheckFloor(found float64) error {
	d := r.Args.Delays
	switch {
	case d == nil || !r.MeasuresParts():
	case r.Weighted() && d.Floor > harmlessFloor:
		return errs.Invalid.Errorf("the response changes from bin to bin, and so spreads %.2g%% of the power into every gap and padded end, where the weights of a %s can't follow it: "+
			"smooth the response, or filter to voltages and then detect those", 100*d.Floor, r.Args.Output)
	case d.Floor*(d.Lost+found) > HarmlessShift:
		return errs.Invalid.Errorf("the response changes from bin to bin, and so spreads the signal's gaps over all of its time, which would dim it by %.2g%%: "+
			"smooth the response, give a mask as --zap-band, or filter a stretch that has fewer gaps", 100*d.Floor*(d.Lost+found))
	}
	return nil
}

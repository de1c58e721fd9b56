package recipe

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Fill is what a recorder writes in place of the samples that it has lost. It is a run of whole samples, outside
// the stored gaps, whose values are all the same and are one of its FillRule's. They may also alternate in sign,
// as a join makes them do if it reverses a member's sideband. Fill reads as zero, and counts as a gap.

// FillSurvey is how many of the samples that a job reads first show whether a polarisation is off: fill takes over half of them in it, and not in
// the other. Its fill is then a gap only where both have it, since a gap in one takes both, and the other is all that the receiver has left.
const FillSurvey = 1 << 17

// FillRule says which runs of one value are fill. Its zero value finds none.
type FillRule struct {
	// Least is the fewest values in a run, counting real and imaginary parts apart.
	Least int
	// Lowest is the value of a zero byte in offset binary. It is 0 if that is not sought.
	Lowest float32
	// Quiet says that 0 is one, and so is Near, which is the value of a zero byte in two's complement.
	Quiet bool
	Near  float32
	// Any says that every level is one. Even a saturated sampler changes its sign.
	Any bool
}

// FillRuleOf returns the rule for a stored signal. The zeros of floats are as often a user's own, and so are no fill.
func FillRuleOf(m signal.Meta) FillRule {
	c := m.Coding
	switch {
	case m.Kind != signal.Voltage || m.FromDetected():
		return FillRule{}
	case c.Bits == 32: // a join of mixed sidebands reads 8 bits as floats
		return FillRule{Least: 128, Lowest: math.MinInt8}
	case c.Bits <= 2:
		return FillRule{Least: 128 / c.Bits, Any: true}
	case c.Levels == nil:
		return FillRule{Least: 128, Lowest: -float32(int(1) << (c.Bits - 1)), Quiet: true}
	}
	least := slices.MinFunc(c.Levels, func(a, b float32) int { return cmp.Compare(a*a, b*b) })
	return FillRule{Least: 128, Lowest: slices.Min(c.Levels), Quiet: true, Near: max(least, -least)}
}

// Loud returns the rule without the fill that adds no power.
func (f FillRule) Loud() FillRule {
	f.Quiet = false
	return f
}

// Has reports whether a long run of some value is fill.
func (f FillRule) Has(v float32) bool {
	if v == 0 {
		return f.Quiet
	}
	return f.Any || v == f.Lowest || v == -f.Lowest || f.Quiet && (v == f.Near || v == -f.Near)
}

// FillRule returns the job's. A search has its own rule for zeros: see FindsDropouts. And since
// --sk would test what a filter makes of zeros, it finds those in floats too.
func (r *Recipe) FillRule() FillRule {
	if r.Search != nil {
		return r.Search.Filterbank.FillRule()
	}
	stored, _ := r.Stored(r.Input.Range(0, 1))
	rule := FillRuleOf(stored)
	switch {
	case r.Args.Definition < filledDefinition:
		return FillRule{}
	case r.FeedsSearch():
		return rule.Loud()
	case r.Args.SK && stored.Coding.Bits == 32:
		rule.Quiet = true
	}
	return rule
}

// FindsFill reports whether the job begins by finding its input's fill. Most inputs have none,
// so a job first runs without, and starts again with Args.HasFill if a task meets any.
func (r *Recipe) FindsFill() bool { return r.Args.HasFill && r.FillRule().Least > 0 }

// expectFill lets the results have the weights and gaps that fill gives them.
func (r *Recipe) expectFill() error {
	if !r.FindsFill() {
		return nil
	}
	return r.SetGaps(noGaps)
}

type fillKey struct{}

// WithFill returns a context in which the Gaps of a recipe that FindsFill include those of a reader.
// A recipe is shared by all of a node's tasks, and each fetches the fill for itself.
func WithFill(ctx context.Context, fill signal.GapReader) context.Context {
	return context.WithValue(ctx, fillKey{}, fill)
}

// withFill returns a reader of the stored gaps and the context's fill.
func withFill(stored signal.GapReader) signal.GapReader {
	return func(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
		gaps, err := stored(ctx, box)
		if err != nil {
			return nil, err
		}
		fill, err := ctx.Value(fillKey{}).(signal.GapReader)(ctx, box)
		return signal.MergeGaps(slices.Concat(gaps, fill)), err
	}
}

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

// Real samples can make such runs too, so each stream's are judged together, by its FillCensus.

// FillRule says which runs of one value may be fill. Its zero value finds none.
type FillRule struct {
	// Least is the fewest values in a run, counting real and imaginary parts apart.
	Least int
	// Lowest is the size of the value of a zero byte in offset binary, or 0. Highest is then the value at the other end.
	Lowest, Highest float32
	// Widened says that the samples may once have had fewer bits, and so another lowest value.
	Widened bool
	// Quiet says that 0 may be, and so may Near, which is the size of a zero byte in two's complement.
	Quiet bool
	Near  float32
	// Any says that every level may be. Even a saturated sampler changes its sign.
	Any bool
}

// FillRuleOf returns the rule for a stored signal. The zeros of floats are as often a user's own, and so are no fill.
func FillRuleOf(m signal.Meta) FillRule {
	c := m.Coding
	switch {
	case m.Kind != signal.Voltage || m.FromDetected():
		return FillRule{}
	case c.Bits == 32:
		return FillRule{Least: 128, Widened: true}
	case c.Bits <= 2:
		return FillRule{Least: 128 / c.Bits, Any: true}
	case c.Levels == nil: // a join of mixed sidebands reads 8 bits as 16
		lowest := float32(int(1) << (c.Bits - 1))
		return FillRule{Least: 128, Lowest: lowest, Highest: lowest - 1, Quiet: true, Widened: c.Bits == 16}
	}
	least := slices.MinFunc(c.Levels, func(a, b float32) int { return cmp.Compare(a*a, b*b) })
	return FillRule{Least: 128, Lowest: -slices.Min(c.Levels), Highest: slices.Max(c.Levels), Quiet: true, Near: max(least, -least)}
}

// Loud returns the rule without the fill that adds no power.
func (f FillRule) Loud() FillRule {
	f.Quiet = false
	return f
}

// FillKind says what else could make a run of some value.
type FillKind int64

// The kinds.
const (
	NoFill FillKind = iota
	// LowestFill is the coding's lowest value, which a sampler that clips can hold too.
	LowestFill
	// LevelFill is a level of 1 or 2 bits, which a slow tone can hold too.
	LevelFill
	// DoubtfulFill is zero, or another coding's lowest value. It is fill only among noise.
	DoubtfulFill
)

// ShortestFill is the fewest values in a run of LowestFill. A packet of many channels has few of each, and even saturated noise gives so many once in 4e9.
const ShortestFill = 32

// LeastOf returns the fewest values in a run of some kind.
func (f FillRule) LeastOf(kind FillKind) int {
	if kind == LowestFill {
		return min(f.Least, ShortestFill)
	}
	return f.Least
}

// KindOf returns that of a long run of some value.
func (f FillRule) KindOf(v float32) FillKind {
	switch size := math.Float32frombits(math.Float32bits(v) << 1 >> 1); {
	case f.Quiet && (size == 0 || size == f.Near), f.Widened && isLowestOfACoding(size) && size != f.Lowest:
		return DoubtfulFill
	case size == 0:
		return NoFill
	case f.Any:
		return LevelFill
	case size == f.Lowest:
		return LowestFill
	}
	return NoFill
}

// isLowestOfACoding knows integers of 4 to 32 bits, and VDIF's levels for 4 and 8.
func isLowestOfACoding(size float32) bool {
	return size == 1<<3 || size == 1<<7 || size == 1<<15 || size == 1<<31 || size == 8/float32(2.95) || size == 127.5/35.5
}

// FillStride is how far apart the values of a FillCensus lie. The first is the signal's own first.
const FillStride = 61

// FillCensus describes one stream, over all the time that a job reads.
type FillCensus struct {
	// Live counts one in FillStride of the values outside runs and gaps, and Alike those of them that could be in a run of DoubtfulFill.
	Live, Alike int64
	// Clipped counts those that have the highest value.
	Clipped int64
	// Signs counts the samples in runs of LevelFill. Bit 0 of its index is set if their even values are positive, and bit 1 if their odd ones are.
	Signs [4]int64
}

// Count takes in a live value.
func (c *FillCensus) Count(f FillRule, v float32) {
	c.Live++
	if f.KindOf(v) == DoubtfulFill {
		c.Alike++
	}
	if f.Highest > 0 && v >= f.Highest {
		c.Clipped++
	}
}

// Trusts reports whether the stream's runs of some kind are fill. A weak channel is mostly zeros
// between its runs too, and a tone holds each level, or clips, as long in the opposite sign.
func (c FillCensus) Trusts(kind FillKind) bool {
	const leastLive, mostAlike, mostOpposed, mostClipped = 16, 0.8, 1.0 / 8, 0.05
	switch s := c.Signs; kind {
	case DoubtfulFill:
		return c.Live >= leastLive && float64(c.Alike) < mostAlike*float64(c.Live)
	case LevelFill:
		return float64(min(s[0], s[3])+min(s[1], s[2])) <= mostOpposed*float64(s[0]+s[1]+s[2]+s[3])
	default:
		return kind == LowestFill && float64(c.Clipped) <= mostClipped*float64(c.Live)
	}
}

// IsOff reports whether a polarisation has next to nothing, beside the other. Its fill is then
// no gap, since a gap in one takes both, and the other is all that the receiver has left.
func (c FillCensus) IsOff(other FillCensus) bool { return 16*c.Live < other.Live }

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

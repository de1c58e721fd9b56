package recipe

import (
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// MaxTaps bounds a stream's taps.
const MaxTaps = 1 << 20

// Convolution filters each stream by some stored taps h before a job does anything else. Sample n becomes the sum of h[k] x[n-k].
//
// The samples before the first are zero, unless the filter Wraps. An output that has any tap in a gap is in a gap too.
type Convolution struct {
	Taps         signal.Meta
	Stored, Meta signal.Meta // the second is the first in floats
	Wraps        bool
	// Block is the length of its transforms. Each begins with Halo samples that only the taps need.
	Block, Halo int64
	// Lost finds the gaps of the filtered signal, which is zero in those that are not swept. It is nil if the job needs none cleared.
	Lost signal.GapReader
	// FollowsPower says that the stored samples first take levels that follow their power.
	FollowsPower bool
}

// Hop returns how many samples a block gives.
func (c *Convolution) Hop() int64 { return c.Block - c.Halo }

// TapsOf returns the stream of the taps that filters a stored stream.
func (c *Convolution) TapsOf(stream int) int { return sharedStream(c.Taps, c.Stored, stream) }

// Sources returns the stored samples of the blocks that give a box, and then any that they take from round the end.
func (c *Convolution) Sources(box signal.Box) []signal.Box {
	from, to := box.From/c.Hop()*c.Hop()-c.Halo, ((box.To-1)/c.Hop()+1)*c.Hop()
	sources := []signal.Box{storedBox(box, from, to, c.Stored, c.FollowsPower)}
	if n := c.Stored.Samples; c.Wraps && from < 0 {
		sources = append(sources, storedBox(box, n+from, n, c.Stored, c.FollowsPower))
	}
	return sources
}

// convolve takes the job's second input for taps, and makes its first that of their Convolution, if it asks for one.
func (r *Recipe) convolve() error {
	a, polarimetry, in, h := r.Args, r.Args.Polarimetry, r.Input, r.Response
	if a.Taps == "" {
		return nil
	}
	switch {
	case a.Definition < faithfulDefinition:
		return errs.Invalid.Errorf("definition %d has no --taps: use the latest definition", a.Definition)
	case h == nil || h.Samples < 1 || h.Samples > MaxTaps:
		return errs.Invalid.Errorf("--taps needs a signal of 1 to %d samples: give a longer filter as a --response, with a value for each bin", MaxTaps)
	case in.Kind != signal.Voltage || in.FromDetected():
		return errs.Invalid.Errorf("--taps filters voltages against time, and the signal is not those: use --response")
	case h.Kind != signal.Voltage || h.FromDetected():
		return errs.Invalid.Errorf("the taps are a %s, and must be amplitudes against time: give a spectrum as --response, or run ifft on it first", h.Kind)
	case !shares(*h, in):
		return errs.Invalid.Errorf("the taps have %d channels and %d polarisations, and the signal %d and %d: each count must be the signal's, or 1 to share the taps", h.NChan, h.NPol, in.NChan, in.NPol)
	case h.Rate > 1 && in.Rate > 1 && math.Abs(h.Rate/in.Rate-1) > 1e-6: // a plain array's is 1
		return errs.Invalid.Errorf("the taps are sampled at %g Hz, and the signal at %g Hz: give taps at the signal's rate, or ingest them as a plain array, with no --bw or --sample-rate", h.Rate, in.Rate)
	case h.Coding.Complex && !in.Coding.Complex && (len(a.DMs) > 0 || a.Output.Detected()):
		return errs.Invalid.Errorf("real samples must stay real to be dedispersed or detected, and the taps are complex: give real taps")
	case !polarimetry.isEmpty():
		return errs.Invalid.Errorf("--taps can't be used with --rm or the feeds' options: filter to voltages, and give those to a second job")
	}
	c := &Convolution{Taps: *h, Stored: in, Meta: in, Wraps: a.Edges == Wrap, FollowsPower: r.FollowsPower()}
	c.Meta.Coding = signal.Coding{Bits: 32, Complex: in.Coding.Complex || h.Coding.Complex}
	// Longer blocks repeat less, until they fall out of the caches.
	const grain, shortest, cached, longest = 256, 1 << 13, 1 << 18, 2 * MaxTaps
	c.Halo = (h.Samples - 1 + grain - 1) / grain * grain
	c.Block = max(grain, min(max(shortest, 8*c.Halo), max(cached, 4*c.Halo), longest, c.Halo+max(1, in.Samples)))
	c.Block = 1 << bits.Len64(uint64(c.Block-1))
	r.Convolution, r.Input, r.Response = c, c.Meta, nil
	return nil
}

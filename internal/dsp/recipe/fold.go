package recipe

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// Limits on a profile.
const (
	MaxBins          = 1 << 16
	MaxProfileValues = 1 << 36 // bins x sub-integrations x channels x products

	defaultBins = 1024
	// pieceSeconds is how long a polyco's phase is taken as linear in time.
	// The tightest binaries then stray by under 1e-9 turn.
	pieceSeconds = 0.01
	// nudge, 2^-30 turn, puts a frame that lies on the edge between two bins
	// in the later one, as decimal arithmetic would, whatever the rounding.
	nudge = 1 << 34
)

// Fold says in which phase bin each frame falls. A frame's phase is that of
// its middle. Phases are fixed-point, 2^64 to a turn, so that every machine
// and every cut into tasks bins a frame alike.
type Fold struct {
	Bins   int
	Period float64 // frames in a turn, roughly
	// No sub-integration has more frames than Longest, and none but the first and the last has fewer than Subint.
	Subint, Longest int64
	// On the profile's time axis each lasts Mean frames, and the first begins Early frames before frame 0.
	Mean  float64
	Early int64
	// LeastWeight, if it is above MinWeight, stands for that.
	LeastWeight float64

	frames, subints int64
	edges           []int64 // the first frame of each sub-integration, if they are whole turns

	phase, step uint64 // for a constant period: of frame 0, and between frames

	blocks  []foldBlock // of a polyco or predictor, in time order
	seconds float64     // between frames
}

// foldBlock is a polyco block, and the frames to which it is the nearest.
type foldBlock struct {
	polyco.Block
	offset float64 // seconds from Mid to frame 0, at the block's frequency
	end    int64   // the first frame of the next block
	ahead  int64   // in a Timing, the whole turns by which its phase exceeds the first block's
}

// Bin returns the bin of a phase.
func (f *Fold) Bin(phase uint64) int {
	bin, _ := bits.Mul64(phase, uint64(f.Bins))
	return int(bin)
}

// Piece returns the phase of a frame, and how much each frame before end adds.
func (f *Fold) Piece(frame int64) (phase, step uint64, end int64) {
	if f.blocks == nil {
		return f.phase + uint64(frame)*f.step, f.step, math.MaxInt64
	}
	i, _ := slices.BinarySearchFunc(f.blocks, frame+1, func(b foldBlock, next int64) int { return cmp.Compare(b.end, next) })
	b := &f.blocks[i]
	frames := int64(max(1, pieceSeconds/f.seconds))
	first := frame - frame%frames
	whole0, fraction0 := b.Phase(b.offset + float64(float64(first)*f.seconds))
	whole1, fraction1 := b.Phase(b.offset + float64(float64(first+frames)*f.seconds))
	step = fixed(exact((float64(whole1-whole0) + fraction1 - fraction0) / float64(frames)))
	return fixed(exact(fraction0)) + nudge + uint64(frame-first)*step, step, min(first+frames, b.end)
}

// fixed returns the fraction of some turns in fixed point.
func fixed(turns wide) uint64 {
	upper, lower := turns.sub(exact(math.Floor(turns.hi))).mul(exact(1 << 32)).split()
	return uint64(int64(upper))<<32 + uint64(int64(math.Round(lower*(1<<32))))
}

// fold finishes profiles, whose Meta so far counts frames.
func (r *Recipe) fold() error {
	a := &r.Args
	if a.NeedsPredictor() {
		return r.askForPredictor()
	}
	if (a.Period != 0) == a.predicted() || a.Period != 0 && a.Par != "" || a.Polyco != "" && a.Predictor != "" {
		return errs.Invalid.Errorf("a profile needs the pulsar's phase from one source: give --par, --predictor, or either --period or --polyco")
	}
	if a.Par != "" && a.Predictor != "" { // a polyco may be from a program that reads more of it
		if err := r.checkEphemeris(a.Par); err != nil {
			return err
		}
	}
	period, rate := a.Period, r.Results[0].Meta.Rate
	var blocks []polyco.Block
	if a.predicted() {
		var err error
		if blocks, err = a.phaseBlocks(r.Input); err != nil {
			return err
		}
		period = 1 / blocks[0].F0
	}
	frames := period * rate // in a turn
	if !positive(period) || frames < 2 {
		return errs.Invalid.Errorf("the period is %g s: it must be finite and at least two spectra, %g s; check it, or ask for fewer --channels", period, 2/rate)
	}
	a.Bins = cmp.Or(a.Bins, powerOfTwoWithin(min(frames, defaultBins)))
	if most := int(min(math.Round(frames), MaxBins)); a.Bins < 1 || a.Bins > most {
		return errs.Invalid.Errorf("--bins is %d: ask for 1 to %d (a bin can't be shorter than a spectrum, %g s, and the limit is %d)", a.Bins, most, 1/rate, MaxBins)
	}
	if a.Subint != 0 && (!positive(a.Subint) || a.Subint*rate < 1) {
		return errs.Invalid.Errorf("--subint is %g s: give at least one spectrum, %g s, or 0 for a single sub-integration", a.Subint, 1/rate)
	}
	if err := r.checkTurns(frames); err != nil {
		return err
	}
	for i := range r.Results {
		if err := r.foldResult(&r.Results[i], blocks, frames); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recipe) foldResult(result *Result, blocks []polyco.Block, period float64) error {
	m, frame := &result.Meta, float64(result.Detection.Frame)
	f := &Fold{Bins: r.Args.Bins, Period: period, Subint: m.Samples, frames: m.Samples, seconds: 1 / m.Rate}
	if r.Args.Subint != 0 {
		f.Subint = int64(min(math.Round(r.Args.Subint*m.Rate), float64(m.Samples)))
	}
	middle := (frame - 1) / 2 // of frame 0, in samples
	if blocks == nil {
		// Phase 0 is the stored signal's first sample, so profiles of all DMs and stretches line up.
		turn := exact(r.rate()).mul(exact(r.Args.Period))
		f.phase = fixed(exact(float64(r.cutOff()+result.First)+middle).div(turn)) + nudge
		f.step = fixed(exact(frame).div(turn))
	} else if err := f.follow(blocks, *m, middle/r.rate()); err != nil {
		return err
	}
	if r.Args.Definition != FirstDefinition {
		if err := f.checkHandovers(*m); err != nil {
			return err
		}
	}
	if r.Args.Definition >= strictDefinition {
		m.Header = HeaderFor(r.Args.Pulsar, *m)
	}
	result.Detection.Fold, m.Bins = f, f.Bins
	if r.Args.Turns == 0 {
		f.subints, f.Longest, f.Mean = (f.frames+f.Subint-1)/f.Subint, f.Subint, float64(f.Subint)
		if rest := f.frames % f.Subint; r.Args.Definition >= overrunDefinition && rest > 0 && float64(rest+1) <= signal.MostOverrun*f.Mean {
			f.subints, f.Longest = f.subints-1, f.Subint+rest
		}
		m.Folded = float64(f.frames) / m.Rate
		m.Samples, m.Rate = f.subints*int64(f.Bins), m.Rate*float64(f.Bins)/float64(f.Subint)
	} else if err := f.foldByTurns(m, int64(r.Args.Turns), middle/r.rate()); err != nil {
		return err
	}
	if values := float64(f.subints) * float64(f.Bins) * float64(m.Streams()); values > MaxProfileValues {
		return errs.Invalid.Errorf("%d sub-integrations of %d bins in %d channels make %.3g values, and the limit is %d: use a longer --subint, or fewer --bins or --channels", f.subints, f.Bins, m.NChan, values, MaxProfileValues)
	}
	return nil
}

package reference

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
)

const (
	// Power is checked in up to mostPowerPatches, but after the first only while
	// they transform under powerBudget samples a stream in all.
	mostPowerPatches = 16
	powerBudget      = 1 << 26
	// ringing is how many samples a window rings for, to under 1e-7, times its taper's width.
	ringing = 10
)

// powerPatch is some consecutive samples of one fine channel. Its frames are made
// in runs, each from one short transform of the input.
type powerPatch struct {
	channel, fine int
	from, samples int64
	length        int64 // of a transform
	frames        int64 // the most in a run
	lead          int64 // from a run's first sample to the first of the input that it depends on
	runs          [][2]int64
}

// spotCheckPower compares patches of a filterbank or profile, drawn from the seed.
// A fine channel's window is smooth, so its frames depend only on the input nearby.
// A patch of a profile is a few phase bins through every turn of a sub-integration,
// so it shows any stretch of time that was folded wrongly, twice or not at all.
func (j *job) spotCheckPower(ctx context.Context, stored Reader, seed uint64) (Report, error) {
	random := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // The check is against accidents.
	var patches []powerPatch
	for cost := int64(0); len(patches) < mostPowerPatches; {
		p := j.drawPowerPatch(random)
		if cost += p.length * int64(len(p.runs)); cost > powerBudget && len(patches) > 0 {
			break
		}
		patches = append(patches, p)
	}
	err := parallel(ctx, len(patches), runtime.GOMAXPROCS(0), func(ctx context.Context, i int) error {
		return j.checkPowerPatch(ctx, patches[i], stored)
	})
	if err != nil {
		return Report{}, err
	}
	return j.report()
}

func (j *job) drawPowerPatch(random *rand.Rand) powerPatch {
	d, frame, samples := j.result.Detection, int64(j.result.Detection.Frame), j.result.Meta.Samples
	p := powerPatch{channel: random.IntN(j.recipe.Input.NChan), fine: random.IntN(d.Frame), length: 1}
	low, high := tapers(p.fine, d.Frame)
	chirp := newDispersion(j.recipe, j.index, p.channel, p.fine, j.recipe.Length)
	a, b, ring := chirp.lag(low.zero), chirp.lag(high.zero), ringing/min(low.one-low.zero, high.zero-high.one)
	halo := int64(math.Abs(a-b)+2*ring) + 4
	for p.length < 2*halo {
		p.length *= 2
	}
	p.frames, p.lead = (p.length-halo)/frame, int64(math.Floor(min(a, b)-ring))

	first, end := j.result.Frames(p.channel, p.fine)
	if f := d.Fold; f != nil {
		_, step, _ := f.Piece(first)
		bins, subint := int64(f.Bins), random.Int64N(samples/int64(f.Bins))
		p.samples = max(1, min(bins, int64(float64(p.frames-1)*float64(step)/(1<<64)*float64(bins))))
		p.from = subint*bins + random.Int64N(bins-p.samples+1)
		first, end = max(first, f.FirstFrame(subint)), min(end, f.FirstFrame(subint+1))
	} else {
		p.samples = max(1, min(samples, p.frames/int64(d.Average)))
		p.from = random.Int64N(samples - p.samples + 1)
		first, end = max(first, p.from*int64(d.Average)), min(end, (p.from+p.samples)*int64(d.Average))
	}
	for from, to := range j.runsOf(p, first, end) {
		p.runs = append(p.runs, [2]int64{from, to})
	}
	return p
}

// runsOf yields runs that cover those of the frames [first, end) which fall in a patch.
func (j *job) runsOf(p powerPatch, first, end int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		frames := sampler{Detection: j.result.Detection}
		for frame := first; frame < end; {
			if at := frames.of(frame) - p.from; at < 0 || at >= p.samples {
				frame++
				continue
			}
			if !yield(frame, min(frame+p.frames, end)) {
				return
			}
			frame += p.frames
		}
	}
}

func (j *job) checkPowerPatch(ctx context.Context, p powerPatch, stored Reader) error {
	frame := j.result.Detection.Frame
	chirp, total := newDispersion(j.recipe, j.index, p.channel, p.fine, p.length), j.newSums(p.from, p.samples)
	err := parallel(ctx, len(p.runs), runtime.GOMAXPROCS(0), func(ctx context.Context, i int) error {
		first, end := p.runs[i][0], p.runs[i][1]
		at := j.result.First + first*int64(frame)
		start := (at + p.lead) &^ 1 // even, as in checkPatch
		voltages := func(stream int) (*series, error) {
			spectrum, err := j.spectrumAt(ctx, stream, start, p.length)
			if err != nil {
				return nil, err
			}
			defer spectrum.close()
			return j.throughWindow(ctx, spectrum, chirp.read, p.fine, at-start, end-first)
		}
		return j.withPols(p.channel, voltages, func(pols []*series) error { return j.sumFrames(ctx, first, end, pols, 0, total) })
	})
	if err != nil {
		return err
	}
	if j.recipe.Weighted() {
		j.loseGaps(p.channel, p.fine, j.result.Detection.Passband(p.fine), total)
	}
	return j.handOut(ctx, p.channel*frame+p.fine, []*channelSums{total}, j.compareWith(stored))
}

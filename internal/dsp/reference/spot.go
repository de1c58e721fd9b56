package reference

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	spotPatches = 64
	// shortestPatch is the length of a patch, unless the sweep needs a longer one.
	shortestPatch = 1 << 18
	// A Gaussian is taken to end this many deviations out, where it is 1.5e-8.
	deviations = 6
)

// SpotCheck compares a dedispersed result with exact float64 values in 64 small
// patches of time and frequency, spread over the result and drawn from the seed.
// Its cost doesn't grow with the signal.
//
// The result and the input are both passed through a Gaussian band filter. That
// removes the band edge, and with it the endless ringing that makes the answer
// depend on the whole signal, so a short transform gives exact values.
//
// An error that is spread over the result, as from any task of the transposes,
// shows in every patch. One that is confined to a stretch of time, or to the
// outermost two percent of the band, can be missed. A patch is judged against its own
// power, so the check suits signals with a roughly flat spectrum.
//
// Streams too short for patches are compared whole, up to 64 of them. Fine channels
// have patches of their own: see spotCheckPower. Any other result is given to Verify.
func SpotCheck(ctx context.Context, r *recipe.Recipe, result int, input, response, stored Reader, seed uint64) (Report, error) {
	j, err := newJob(r, result, input, response)
	if err != nil {
		return Report{}, err
	}
	switch {
	case !HasPatches(r):
		return Verify(ctx, r, result, input, response, stored)
	case j.result.Detection != nil:
		return j.spotCheckPower(ctx, stored, seed)
	}
	return j.spotCheck(ctx, stored, spotPatches, seed)
}

// HasPatches reports whether SpotCheck can check a recipe's results without computing the whole.
// Power with no window depends on the band edge, and so on the whole signal.
func HasPatches(r *recipe.Recipe) bool {
	d := r.Results[0].Detection
	return r.Args.Op == recipe.Dedisperse && r.Zap == nil && !r.FindsFill() && (d == nil || d.Frame > 1 && r.Gaps == nil)
}

func (j *job) spotCheck(ctx context.Context, stored Reader, patches int, seed uint64) (Report, error) {
	streams := rand.New(rand.NewPCG(seed, uint64(patches))).Perm(j.recipe.Input.Streams()) //nolint:gosec // The check is against accidents.
	err := parallel(ctx, patches, runtime.GOMAXPROCS(0), func(ctx context.Context, i int) error {
		random := rand.New(rand.NewPCG(seed, uint64(i))) //nolint:gosec // Likewise.
		p := j.fitPatch(streams[i%len(streams)], 2*random.Float64()-1)
		switch room := j.result.Samples - p.length; {
		case room >= 0:
			p.from = int64((float64(i) + random.Float64()) / float64(patches) * float64(room))
			return j.checkPatch(ctx, p, stored)
		case i < len(streams):
			return j.runStream(ctx, p.stream, j.compareWith(stored))
		}
		return nil
	})
	if err != nil {
		return Report{}, err
	}
	return j.report()
}

// patch is a stretch of one stream of a result, seen through a Gaussian filter.
// Its middle half is free of end effects.
type patch struct {
	stream        int
	from, length  int64
	centre, width float64 // of the filter, in cycles a sample
	lag           int64   // from the result's samples to those of the input that make them
	chirp         *dispersion
}

// fitPatch finds the shortest patch, and for that the widest filter, at a place
// in the band from -1 to 1.
func (j *job) fitPatch(stream int, place float64) patch {
	for length := int64(shortestPatch); ; length *= 2 {
		chirp, margin := newDispersion(j.recipe, j.index, stream/j.recipe.Input.NPol, 0, length), float64(length/4)
		for width := 1.0 / 256; deviations/(2*math.Pi*width) < margin; width /= 2 {
			reach := deviations * width
			centre := place * (0.5 - reach)
			low, high := chirp.lag(centre-reach), chirp.lag(centre+reach)
			if math.Abs(high-low)/2+deviations/(2*math.Pi*width) < margin {
				return patch{stream: stream, length: length, centre: centre, width: width, lag: int64((low + high) / 2), chirp: chirp}
			}
		}
	}
}

// gaussian is the patch's filter, followed by a delay, as a source of bins.
func (p patch) gaussian(delay int64) source {
	return func(_ context.Context, from int64, dst []complex128) error {
		for i := range dst {
			k := from + int64(i)
			u := float64(k) / float64(p.length)
			off := (u - math.Round(u) - p.centre) / p.width
			if dst[i] = 0; math.Abs(off) < deviations+1 {
				dst[i] = complex(math.Exp(-off*off/2), 0) * phasor(-ratio(k, modulo(delay, p.length), p.length))
			}
		}
		return nil
	}
}

// spectrumAt returns the spectrum of n samples of a stream, which repeats as it does in the recipe.
func (j *job) spectrumAt(ctx context.Context, stream int, start, n int64) (*series, error) {
	step := int64(1)
	if j.recipe.Halved() {
		step = 2
	}
	return j.spectrum(ctx, n, periodic(padded(j.inputSource(stream), j.recipe.Input.Samples), step*j.recipe.Length, step*start))
}

func (j *job) checkPatch(ctx context.Context, p patch, stored Reader) error {
	// Centring real input flips the sign of odd samples, so start on an even one.
	start := (j.result.First + p.from + p.lag) &^ 1
	want, err := j.spectrumAt(ctx, p.stream, start, p.length)
	if err != nil {
		return err
	}
	defer want.close()
	if err := want.convolve(ctx, j.times(p.chirp.read, p.gaussian(start-j.result.First-p.from))); err != nil {
		return err
	}

	// One read serves better than one for each chunk.
	values, release := j.buffer(p.length)
	defer release()
	if err := j.readResult(ctx, stored, streamBox(p.stream, p.from, values), values); err != nil {
		return err
	}
	got, err := j.transformed(ctx, p.length, func(_ context.Context, from int64, dst []complex128) error {
		copy(dst, values[from:])
		return nil
	}, forward)
	if err != nil {
		return err
	}
	defer got.close()
	if err := got.convolve(ctx, p.gaussian(0)); err != nil {
		return err
	}
	halves := [2][]complex128{values[:p.length/2], values[p.length/2:]}
	for i, s := range []*series{got, want} {
		if err := s.read(ctx, p.length/4, halves[i]); err != nil {
			return err
		}
	}
	j.compare(halves[0], halves[1])
	return nil
}

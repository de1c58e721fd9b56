// Package reference computes a recipe's answer on one machine in float64, to
// check the cluster's.
//
// It shares no arithmetic with the methods that it checks. Its short
// transforms are gonum's, and it works out the dispersion from frequencies and
// DMs, never from the recipe's Chirps. From the recipe it takes only lengths,
// the samples and frames to keep, the phase bin of each frame the passband of each channel,
// the probes of a leak, the gaps of a view, the delays of a response, and the cells and listed times of what is left out.
package reference

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Compute returns the whole of one result, stream by stream. The response is
// nil unless the recipe has one. Detected values have no imaginary part.
func Compute(ctx context.Context, r *recipe.Recipe, result int, input, response Reader) ([]complex128, error) {
	ctx, input, err := withoutFill(ctx, r, input)
	if err != nil {
		return nil, err
	}
	j, err := newJob(r, result, input, response)
	if err != nil {
		return nil, err
	}
	m := j.result.Meta
	out := make([]complex128, int64(m.Streams())*m.Samples)
	return out, j.run(ctx, func(_ context.Context, box signal.Box, values []complex128) error {
		signal.Copy(signal.As[byte](out), m.Range(0, m.Samples), signal.As[byte](values), box, valueBytes)
		return nil
	})
}

// Verify compares every sample of one stored result with the reference. A
// wrong result is not an error here: see Report.Err.
//
// It uses all cores, and 16 bytes for each sample of a stream. What doesn't
// fit in half the available memory, or half of GOMEMLIMIT, goes to TMPDIR.
func Verify(ctx context.Context, r *recipe.Recipe, result int, input, response, stored Reader) (Report, error) {
	return VerifyWithGaps(ctx, r, result, input, response, stored, nil)
}

// VerifyWithGaps is Verify, and also compares the weights that the result's own gaps give it, unless their reader is nil.
func VerifyWithGaps(ctx context.Context, r *recipe.Recipe, result int, input, response, stored Reader, gaps signal.GapReader) (Report, error) {
	ctx, input, err := withoutFill(ctx, r, input)
	if err != nil {
		return Report{}, err
	}
	if r.Search != nil {
		return verifySearch(ctx, r, input, stored)
	}
	j, err := newJob(r, result, input, response)
	if err != nil {
		return Report{}, err
	}
	j.storedGaps = gaps
	return j.verify(ctx, stored)
}

// job computes one result of a recipe.
type job struct {
	workspace
	recipe          *recipe.Recipe
	index           int
	result          recipe.Result
	input, response Reader
	stored          Reader           // nil unless a result is being compared
	storedGaps      signal.GapReader // likewise, and nil unless its gaps are too
	inputGaps       signal.GapReader // without the dropouts
	dropoutsIn      [][]signal.Gap   // by channel and cell
	gaps            []signal.Gap     // of the input, if they have weights
	leftOut         []leftOut        // by input channel, if the recipe has a Zap
	// takeChannel, if set, gets the sums of each detected channel in place of a sink, once their weights are settled.
	takeChannel func(channel int, sums *channelSums)

	mu           sync.Mutex // guards the rest
	inputEnergy  float64
	responsePeak float64 // the largest |H|^2
	wrong, norm  float64 // the energies of the difference, and of the reference
	compared     int64
	// Of detected power, leaving out cross terms: the reference's sum, and its largest value.
	powerSum, powerPeak float64
	// As wrong and norm, for the weights.
	weightsWrong, weightsNorm float64
}

// sink takes a box of a result, in the box's layout.
type sink func(ctx context.Context, box signal.Box, values []complex128) error

func newJob(r *recipe.Recipe, result int, input, response Reader) (*job, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	info, err := proc.Meminfo()
	if err != nil {
		return nil, err
	}
	limit, err := memory.Machine()
	if err != nil {
		return nil, err
	}
	j := &job{recipe: r, index: result, result: r.Results[result], input: input, response: response}
	j.free.Store(min(int64(*info.MemAvailableBytes), limit, debug.SetMemoryLimit(-1)) / 2)
	return j, nil
}

func power(v complex128) float64 { return real(v)*real(v) + imag(v)*imag(v) }

// run hands every sample of the result to out, once, from many goroutines.
func (j *job) run(ctx context.Context, out sink) error {
	// A long stream fills the cores by itself. Short ones run side by side.
	const samplesInFlight = 1 << 24
	together := int(max(1, min(samplesInFlight/j.recipe.Length, int64(runtime.GOMAXPROCS(0)))))
	if err := j.findDropouts(ctx); err != nil {
		return err
	}
	if err := j.findInterference(ctx); err != nil {
		return err
	}
	if d := j.result.Detection; d != nil {
		if err := j.loadGaps(ctx); err != nil {
			return err
		}
		return parallel(ctx, j.recipe.Input.NChan/d.Group, together, func(ctx context.Context, group int) error {
			return j.detect(ctx, group, out)
		})
	}
	return parallel(ctx, j.recipe.Input.Streams(), together, func(ctx context.Context, stream int) error {
		return j.runStream(ctx, stream, out)
	})
}

// runStream hands out one stream of a result that isn't detected.
func (j *job) runStream(ctx context.Context, stream int, out sink) error {
	y, err := j.stream(ctx, stream)
	if err != nil {
		return err
	}
	defer y.close()
	return j.chunks(ctx, j.result.Samples, 1, func(ctx context.Context, from int64, values []complex128) error {
		if err := periodic(y.read, y.n, j.result.First)(ctx, from, values); err != nil {
			return err
		}
		if !j.result.Meta.Coding.Complex {
			for i, v := range values {
				values[i] = complex(real(v), 0)
			}
		}
		return out(ctx, streamBox(stream, from, values), values)
	})
}

// stream returns the untrimmed transform of one stream. The caller closes it.
func (j *job) stream(ctx context.Context, stream int) (*series, error) {
	r := j.recipe
	x := padded(j.inputSource(stream), r.Input.Samples)
	switch r.Args.Op {
	case recipe.FFT:
		return j.transformed(ctx, r.Length, x, forward)
	case recipe.IFFT:
		return j.transformed(ctx, r.Length, x, inverse)
	}
	s, err := j.spectrum(ctx, r.Length, x)
	if err != nil {
		return nil, err
	}
	if err := s.convolve(ctx, j.filter(stream, 0)); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// spectrum returns what stands for fft(x) in the recipe, at length n.
func (j *job) spectrum(ctx context.Context, n int64, x source) (*series, error) {
	if !j.recipe.Halved() {
		return j.transformed(ctx, n, x, forward)
	}
	whole, err := j.transformed(ctx, 2*n, x, forward)
	if err != nil {
		return nil, err
	}
	defer whole.close()
	return j.load(ctx, n, periodic(whole.read, n, n/2))
}

// filter returns the bins of H for one of the channels that are made from a stream.
func (j *job) filter(stream, fine int) source {
	r := j.recipe
	h := func(_ context.Context, _ int64, dst []complex128) error {
		for i := range dst {
			dst[i] = 1
		}
		return nil
	}
	if len(r.Args.DMs) > 0 {
		h = newDispersion(r, j.index, stream/r.Input.NPol, fine, r.Length).read
	}
	if r.Response == nil {
		return h
	}
	return j.times(h, j.responseSource(stream))
}

// Package reference computes a recipe's answer on one machine in float64, to
// check the cluster's.
//
// It shares no arithmetic with the methods that it checks. Its short
// transforms are gonum's, and it works out the dispersion from frequencies and
// DMs, never from the recipe's Chirps. From the recipe it takes only lengths,
// the samples to keep, and the phase bin of each frame.
package reference

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
	"github.com/kestrel-ridge/chirpdb/internal/transform"
)

// The largest relative L2 errors that results may have. Squaring a voltage
// doubles its error.
const (
	Tolerance         = 2e-6
	DetectedTolerance = 2 * Tolerance
)

// Reader fills dst with a box of a signal, in its plain coding. It is called
// from many goroutines at once.
type Reader = func(ctx context.Context, box signal.Box, dst []byte) error

// Report says how far a result is from the reference.
type Report struct {
	// RelL2 is the norm of the difference over the norm of the reference. If a
	// stored response removes most of the signal, it is over the input's norm
	// times the response's largest size instead.
	RelL2     float64 `json:"rel_l2"`
	Tolerance float64 `json:"tolerance"`
	Values    int64   `json:"values"` // compared, over all streams
}

// Err returns an errs.Corrupt error unless the result is within the tolerance.
func (r Report) Err() error {
	if r.RelL2 <= r.Tolerance {
		return nil
	}
	return errs.Corrupt.Errorf("the result differs from the float64 reference by %.3g, and the tolerance is %g", r.RelL2, r.Tolerance)
}

// Compute returns the whole of one result, stream by stream. The response is
// nil unless the recipe has one. Detected values have no imaginary part.
func Compute(ctx context.Context, r *transform.Recipe, result int, input, response Reader) ([]complex128, error) {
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
func Verify(ctx context.Context, r *transform.Recipe, result int, input, response, stored Reader) (Report, error) {
	j, err := newJob(r, result, input, response)
	if err != nil {
		return Report{}, err
	}
	return j.verify(ctx, stored)
}

// job computes one result of a recipe.
type job struct {
	workspace
	recipe          *transform.Recipe
	index           int
	result          transform.Result
	input, response Reader

	mu           sync.Mutex // guards the rest
	inputEnergy  float64
	responsePeak float64 // the largest |H|^2
	wrong, norm  float64 // the energies of the difference, and of the reference
	compared     int64
}

// sink takes a box of a result, in the box's layout.
type sink func(ctx context.Context, box signal.Box, values []complex128) error

func newJob(r *transform.Recipe, result int, input, response Reader) (*job, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return nil, err
	}
	j := &job{recipe: r, index: result, result: r.Results[result], input: input, response: response}
	j.free.Store(min(int64(*memory.MemAvailableBytes), debug.SetMemoryLimit(-1)) / 2)
	return j, nil
}

func power(v complex128) float64 { return real(v)*real(v) + imag(v)*imag(v) }

func (j *job) verify(ctx context.Context, stored Reader) (Report, error) {
	if err := j.run(ctx, j.compareWith(stored)); err != nil {
		return Report{}, err
	}
	if most := j.inputEnergy * j.responsePeak; j.result.Detection == nil && j.norm < most/2 {
		j.norm = most
	}
	return j.report()
}

// compareWith returns a sink that compares its values with the stored ones.
func (j *job) compareWith(stored Reader) sink {
	return func(ctx context.Context, box signal.Box, want []complex128) error {
		got, release := j.buffer(int64(len(want)))
		defer release()
		if err := j.readResult(ctx, stored, box, got); err != nil {
			return err
		}
		j.compare(got, want)
		return nil
	}
}

func (j *job) readResult(ctx context.Context, stored Reader, box signal.Box, dst []complex128) error {
	if err := decode(ctx, stored, j.result.Meta.Coding, box, dst); err != nil {
		return fmt.Errorf("reading the result: %w", err)
	}
	return nil
}

func (j *job) compare(got, want []complex128) {
	var wrong, norm float64
	for i, v := range want {
		wrong, norm = wrong+power(got[i]-v), norm+power(v)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.wrong, j.norm, j.compared = j.wrong+wrong, j.norm+norm, j.compared+int64(len(want))
}

// report sums up what has been compared.
func (j *job) report() (Report, error) {
	wrong, norm := j.wrong, j.norm
	report := Report{Tolerance: Tolerance, Values: j.compared}
	if j.result.Detection != nil {
		report.Tolerance = DetectedTolerance
	}
	switch {
	case math.IsNaN(norm) || math.IsInf(norm, 0):
		return report, errs.Invalid.Errorf("the input holds NaN or infinite samples, so it has no reference: ingest it again without them")
	case math.IsNaN(wrong) || math.IsInf(wrong, 0):
		return report, errs.Corrupt.Errorf("the result holds NaN or infinite samples, and the reference has none")
	case norm > 0:
		report.RelL2 = math.Sqrt(wrong / norm)
	case wrong > 0:
		report.RelL2 = 1
	}
	return report, nil
}

// run hands every sample of the result to out, once, from many goroutines.
func (j *job) run(ctx context.Context, out sink) error {
	// A long stream fills the cores by itself. Short ones run side by side.
	const samplesInFlight = 1 << 24
	together := int(max(1, min(samplesInFlight/j.recipe.Length, int64(runtime.GOMAXPROCS(0)))))
	if d := j.result.Detection; d != nil {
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
		if err := y.read(ctx, j.result.First+from, values); err != nil {
			return err
		}
		return out(ctx, streamBox(stream, from, values), values)
	})
}

// stream returns the untrimmed transform of one stream. The caller closes it.
func (j *job) stream(ctx context.Context, stream int) (*series, error) {
	r := j.recipe
	x := padded(j.inputSource(stream), r.Input.Samples)
	switch r.Args.Op {
	case transform.FFT:
		return j.transformed(ctx, r.Length, x, forward)
	case transform.IFFT:
		return j.transformed(ctx, r.Length, x, inverse)
	}
	s, err := j.spectrum(ctx, r.Length, x)
	if err != nil {
		return nil, err
	}
	if err := s.convolve(ctx, j.filter(stream)); err != nil {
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

// filter returns the bins of H for one stream.
func (j *job) filter(stream int) source {
	r := j.recipe
	if len(r.Args.DMs) == 0 {
		return j.responseSource(stream)
	}
	chirp := newDispersion(r, j.index, stream/r.Input.NPol, r.Length).read
	if r.Response == nil {
		return chirp
	}
	return j.times(chirp, j.responseSource(stream))
}

func (j *job) inputSource(stream int) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		if err := decode(ctx, j.input, j.recipe.Input.Coding, streamBox(stream, from, dst), dst); err != nil {
			return fmt.Errorf("reading the input: %w", err)
		}
		var energy float64
		for _, v := range dst {
			energy += power(v)
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.inputEnergy += energy
		return nil
	}
}

func (j *job) responseSource(stream int) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		box := streamBox(j.recipe.ResponseStream(stream), from, dst)
		if err := decode(ctx, j.response, j.recipe.Response.Coding, box, dst); err != nil {
			return fmt.Errorf("reading the response: %w", err)
		}
		var peak float64
		for _, v := range dst {
			peak = max(peak, power(v))
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.responsePeak = max(j.responsePeak, peak)
		return nil
	}
}

func streamBox(stream int, from int64, values []complex128) signal.Box {
	return signal.Box{Stream: stream, Streams: 1, From: from, To: from + int64(len(values))}
}

// decode reads a box of a signal that is stored in the given coding.
func decode(ctx context.Context, read Reader, coding signal.Coding, box signal.Box, dst []complex128) error {
	coding = coding.Plain()
	// The raw samples go at the end of dst. Widening them from the front then
	// never overwrites one that is still to be read.
	raw := signal.As[byte](dst)
	raw = raw[int64(len(raw))-coding.Bytes(int64(len(dst))):]
	if err := read(ctx, box, raw); err != nil {
		return err
	}
	if coding.Bits == 8 {
		widen(dst, signal.As[int8](raw))
	} else {
		widen(dst, signal.As[float32](raw))
	}
	return nil
}

func widen[T int8 | float32](dst []complex128, src []T) {
	if len(src) == len(dst) {
		for i := range dst {
			dst[i] = complex(float64(src[i]), 0)
		}
		return
	}
	for i := range dst {
		dst[i] = complex(float64(src[2*i]), float64(src[2*i+1]))
	}
}

package reference

import (
	"context"
	"fmt"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The tolerances of results at the default width.
const (
	Tolerance         = recipe.Tolerance
	DetectedTolerance = recipe.DetectedTolerance
)

// Report says how far a result is from the reference.
type Report struct {
	// RelL2 is the norm of the difference over the norm of the reference. If the
	// result keeps under half of its input's energy, it is over a norm in
	// proportion to the input instead.
	RelL2 float64 `json:"rel_l2"`
	// SNRError stands for RelL2 in a search, and is the largest error of any S/N.
	SNRError  float64 `json:"snr_error,omitempty"`
	Tolerance float64 `json:"tolerance"`
	Values    int64   `json:"values"` // compared, over all streams
}

// Err returns an errs.Corrupt error unless the result is within the tolerance.
func (r Report) Err() error {
	if !(r.SNRError <= r.Tolerance) {
		return errs.Corrupt.Errorf("the search differs from the float64 reference by %.3g in S/N, and the tolerance is %.3g", r.SNRError, r.Tolerance)
	}
	if r.RelL2 <= r.Tolerance {
		return nil
	}
	return errs.Corrupt.Errorf("the result differs from the float64 reference by %.3g, and the tolerance is %g", r.RelL2, r.Tolerance)
}

func (j *job) verify(ctx context.Context, stored Reader) (Report, error) {
	j.stored = stored
	j.readInGroups()
	if err := j.run(ctx, j.compareWith(j.stored)); err != nil {
		return Report{}, err
	}
	for _, step := range []func(context.Context) error{j.measureUnconvolved, j.measureChannel, j.compareCarried, j.compareGaps} {
		if err := step(ctx); err != nil {
			return Report{}, err
		}
	}
	j.norm = j.scale()
	return j.report()
}

// measureChannel raises the input's energy to that of the whole channel, if the job
// takes a part of one. What lies outside the band is transformed too.
func (j *job) measureChannel(ctx context.Context) error {
	in := j.recipe.Input
	level, err := j.channelLevel(ctx, in.Range(0, in.Samples))
	j.inputEnergy = max(j.inputEnergy, level*float64(in.Samples))
	return err
}

// channelLevel returns the mean power of the whole channel behind a box of the input, summed
// over its streams. It is 0 unless the job takes a part of one channel.
func (j *job) channelLevel(ctx context.Context, box signal.Box) (float64, error) {
	if v := j.recipe.View; v == nil || v.Narrowing == nil {
		return 0, nil
	}
	stored, box := j.recipe.Stored(box)
	energy, err := j.storedEnergy(ctx, stored, box)
	// Noise keeps its level, so this is what a channel of noise would give the band.
	return energy / float64(box.Len()) * 2 / float64(stored.Coding.Values()), err
}

// scale returns the square of the norm against which the error is measured.
// Rounding is in proportion to what is transformed, however little of it is kept.
func (j *job) scale() float64 {
	r, m := j.recipe, j.result.Meta
	whole := j.inputEnergy // the most energy that y can have
	switch r.Args.Op {
	case recipe.Filter:
		whole *= j.responsePeak
	case recipe.FFT:
		whole *= float64(r.Length)
	case recipe.IFFT:
		whole /= float64(r.Length)
	case recipe.Dedisperse:
	}
	if j.result.Detection == nil {
		if j.norm < whole/2 {
			return whole
		}
		return j.norm
	}
	// A value is the mean of |y + e|^2 over some samples. If the error e has the
	// energy Tolerance^2 whole, the values' errors have a norm of at most
	// 2 Tolerance a (sqrt(peak) + Tolerance a / 2), where a^2 is whole / samples.
	samples := float64(j.result.Samples) * float64(r.Input.NChan) / (float64(m.Samples) * float64(m.NChan))
	if a := math.Sqrt(whole / samples); j.powerSum < a*a/2 {
		return math.Pow(a*(math.Sqrt(j.powerPeak)+Tolerance*a/2), 2)
	}
	return j.norm
}

// addPowers notes the size of a box of detected values.
func (j *job) addPowers(box signal.Box, want []complex128) {
	var sum, peak float64
	for s := range box.Streams {
		if (box.Stream+s)%j.result.Meta.NPol >= 2 {
			continue
		}
		for _, v := range want[int64(s)*box.Len():][:box.Len()] {
			sum, peak = sum+real(v), max(peak, real(v))
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.powerSum, j.powerPeak = j.powerSum+sum, max(j.powerPeak, peak)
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
		if j.result.Detection != nil {
			j.addPowers(box, want)
		}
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
	report := Report{Tolerance: j.recipe.Args.Tolerance(), Values: j.compared}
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
	if j.weightsWrong != 0 {
		// Narrow voltages have exact gaps, so their wider tolerance must not excuse wrong ones.
		strictness := 1.0
		if j.result.Detection == nil {
			strictness = report.Tolerance / Tolerance
		}
		report.RelL2 = max(report.RelL2, strictness*math.Sqrt(j.weightsWrong/max(j.weightsNorm, 1)))
	}
	return report, nil
}

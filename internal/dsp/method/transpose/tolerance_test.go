package transpose

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"testing"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/fine"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/subbands"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func fineOnly(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	if d := r.Results[0].Detection; d == nil || d.Frame == 1 {
		return nil, errors.ErrUnsupported
	}
	return fine.New(r, shape)
}

// withinToleranceOrRefused runs a job by each method that takes it. It returns the
// worst share of the tolerance that was used, and any refusal, which must blame the input.
func (j job) withinToleranceOrRefused(t *testing.T, name string) (share float64, refusal error) {
	t.Helper()
	r, _ := j.build(t).recipe.Whole()
	j.shape.TaskMemory = 1 << 30
	for _, method := range []func(*recipe.Recipe, flow.Shape) (flow.Program, error){New, subbands.New, fineOnly} {
		p, err := method(r, j.shape)
		if err != nil {
			continue
		}
		out, err := flowtest.Run(proof.WithAmplitudes(p, r), j.inputs, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{})
		if errors.Is(err, errs.Invalid) {
			refusal = err
			continue
		}
		var report reference.Report
		if err == nil {
			report, err = reference.Verify(t.Context(), r, 0, j.inputs[0].Read, j.inputs[len(j.inputs)-1].Read, out.Results[0].Read)
		}
		if err = cmp.Or(err, report.Err()); err != nil {
			t.Errorf("%s, %s to a %s, in stages from %s: %v", name, r.Args.Op, r.Args.Output, p.Stages()[0].Name, err)
			continue
		}
		share = max(share, report.RelL2/report.Tolerance)
	}
	return share, refusal
}

// everyOutput returns the arguments for voltages, filterbanks and a profile.
func everyOutput(args recipe.Args) []recipe.Args {
	raw, fine, profile := args, args, args
	raw.Output, raw.Average = signal.Filterbank, 1
	fine.Output, fine.Channels, fine.Average, fine.Products = signal.Filterbank, 64, 4, 4
	profile.Output, profile.Period, profile.Bins = signal.Profile, 1e-4, 16
	return []recipe.Args{args, raw, fine, profile}
}

func response(bins int64, w waveform) flowtest.Signal {
	return record(signal.Complex64, bins, 1, 1, w)
}

func TestAnyAmplitudeIsRightOrRefused(t *testing.T) {
	const n = 1 << 13
	filter := recipe.Args{Op: recipe.Filter}
	var worst float64
	for _, power := range []int{-44, -40, -37, -34, -33, -32, -28, -23, -19, -17, -16, 0, 15, 17, 18, 19, 23, 24, 25, 26, 30, 34, 37} {
		size := math.Pow10(power)
		sized := func(samples int64, size float64) flowtest.Signal {
			return record(signal.Complex64, samples, 1, 2, noise(1, size))
		}
		in, name := sized(n, size), "an amplitude of 1e"+strconv.Itoa(power)
		jobs := []job{
			newJob(recipe.Args{Op: recipe.FFT}, 4, in), newJob(recipe.Args{Op: recipe.IFFT}, 4, in), newJob(recipe.Args{Op: recipe.IFFT}, 4, sized(1009, size)),
			newJob(filter, 4, sized(n, 1), response(n, noise(2, size))),
		}
		for _, args := range everyOutput(dedisperse(recipe.Trim, 0.5)) {
			jobs = append(jobs, newJob(args, 4, in))
		}
		usual := len(jobs)
		jobs = append(jobs, newJob(filter, 4, in, response(n, noise(2, size))), newJob(filter, 4, in, response(n, noise(2, min(1/size, 1e37)))))
		for i, j := range jobs {
			share, refusal := j.withinToleranceOrRefused(t, name)
			fits := power >= -16 && power <= 15 || !j.args.Output.Detected() && power >= -28 && power <= 19
			if worst = max(worst, share); refusal != nil && fits && i < usual {
				t.Errorf("%s, %+v: %v", name, j.args, refusal)
			}
		}
	}
	t.Logf("the worst used %.2f of the tolerance", worst)
}

func TestResultsThatKeepLittleAreWithinTheTolerance(t *testing.T) {
	const n = 1 << 15
	notch := response(n, func(_ int, bin int64) complex128 { return complex(min(1, math.Abs(float64(bin-1000))), 0) })
	far := dedisperse(recipe.Pad, 1)
	far.Reference = "1000"
	for _, size := range []float64{1, 100, 250, 1e5, 1e9} {
		for name, j := range map[string]job{
			"a notched tone":        newJob(recipe.Args{Op: recipe.Filter}, 4, record(signal.Complex64, n, 1, 2, noise(1, 1).plus(tone(size, 1000.0/n))), notch),
			"a trimmed spike":       newJob(dedisperse(recipe.Trim, 1), 4, record(signal.Complex64, n, 1, 2, noise(1, 1).plus(pulse(size, 0)))),
			"a trimmed, lone spike": newJob(dedisperse(recipe.Trim, 1), 4, record(signal.Complex64, n, 1, 2, pulse(size, 0))),
			"a shift past the end":  newJob(far, 4, record(signal.Complex64, n, 1, 2, noise(1, size))),
		} {
			var worst float64
			for _, j.args = range everyOutput(j.args) {
				share, refusal := j.withinToleranceOrRefused(t, name)
				if worst = max(worst, share); refusal != nil {
					t.Errorf("%s of %g: %v", name, size, refusal)
				}
			}
			t.Logf("%s of %g used %.2f of the tolerance", name, size, worst)
		}
	}
}

func TestAFilterbankComesBackFromItsSpectrum(t *testing.T) {
	for _, shape := range [][2]int{{1 << 16, 1}, {1009, 1}, {1000, 24}} {
		in := record(signal.Float32, int64(shape[0]), shape[1], 1, noise(1, 1))
		in.Meta.Kind = signal.Filterbank
		spectrum, _ := newJob(recipe.Args{Op: recipe.FFT}, 4, in).verify(t)
		back, _ := newJob(recipe.Args{Op: recipe.IFFT}, 4, spectrum.Results[0]).verify(t)
		if got := back.Results[0]; got.Meta.Kind != signal.Filterbank || got.Meta.Coding.Complex ||
			got.Meta.Range(0, got.Meta.Samples) != in.Meta.Range(0, in.Meta.Samples) || !floats.EqualApprox(widened(got)[:len(in.Data)/4], widened(in), 1e-5) {
			t.Errorf("%v came back as %+v, or with other values", shape, got.Meta)
		}
		newJob(recipe.Args{Op: recipe.Filter}, 4, in, response(in.Meta.Samples, noise(2, 1))).verify(t)
	}
}

func widened(s flowtest.Signal) (values []float64) {
	for _, v := range signal.As[float32](s.Data) {
		values = append(values, float64(v))
	}
	return values
}

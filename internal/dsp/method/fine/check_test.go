package fine

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }

func TestOtherWidths(t *testing.T) { ffttest.OtherWidths(t, "Current|Random.*/[1-9].|Long|Merg") }

func noisyJob(args recipe.Args, kind string) job {
	return job{args: args, input: record(signal.ComplexInt8, 1<<17, 1, 2, noise(1, 20)), shape: flow.Shape{Tasks: 2, Seed: 3}, kind: kinds[kind]}
}

// One number is changed by a few times the usual size of those about it, or in a way that keeps the energy.
func TestDamageWithinATaskIsCaught(t *testing.T) {
	damages := map[string]func(values []float32){
		"a larger number": func(v []float32) { v[100] += 5 * slices.Max(v[:128]) },
		"a sign":          func(v []float32) { v[100+slices.Index(v[100:], slices.Max(v[100:128]))] *= -1 },
		"an order":        func(v []float32) { slices.Reverse(v[96:128]) },
	}
	for kind := range kinds {
		j := noisyJob(profile(map[bool]int{true: 16, false: 64}[kind == "joined"], 16, 1, 1e-3, 3), kind)
		j.args.Edges = recipe.Wrap // so that no block starts with zeros
		for _, step := range []string{"series", "waiting", "first pass", "spectrum", "bins", "voltages", "planes"} {
			for name, damage := range damages {
				// There are no series without a bank, and powers are checked only by their sum.
				if kind == "whole" && (step == "series" || step == "waiting") || step == "planes" && name == "an order" {
					continue
				}
				p, once := j.mustBuild(t), sync.Once{}
				p.tables().tamper = func(at string, buffer []byte) {
					if values := signal.As[float32](buffer); at == step {
						if step == "bins" { // the first lie outside the window
							values = values[len(values)/2:]
						}
						once.Do(func() { damage(values) })
					}
				}
				if _, err := j.run(p, flowtest.Tamper{}); !errors.Is(err, errs.Corrupt) {
					t.Errorf("damage to %s in the %s of a %s layout gave %v", name, step, kind, err)
				}
			}
		}
	}
}

func TestWrongMultipliersAreCaught(t *testing.T) {
	j := noisyJob(filterbank(64, 4, 4, 3), "split")
	p := j.mustBuild(t)
	for i := range p.tables().numbers {
		p.tables().numbers[i]++
	}
	if _, err := j.run(p, flowtest.Tamper{}); !errors.Is(err, errs.Corrupt) {
		t.Errorf("multipliers that were a bin out gave %v", err)
	}
}

func TestDamageBetweenTasksIsCaught(t *testing.T) {
	j, random := noisyJob(profile(64, 16, 4, 1e-3, 3), "whole"), rand.New(rand.NewPCG(1, 1))
	for name, tamper := range map[string]flowtest.Tamper{
		"a bit":   {Fetched: func(_ flow.Task, _ []flow.Part, data [][]byte) { data[0][random.IntN(len(data[0]))] ^= 1 }},
		"a place": {Fetched: func(_ flow.Task, _ []flow.Part, data [][]byte) { data[0], data[1] = data[1], data[0] }},
		"a row":   {Stored: func(_ flow.Task, _ signal.Box, data []byte) { data[5] ^= 1 }},
	} {
		if _, err := j.run(j.mustBuild(t), tamper); !errors.Is(err, errs.Corrupt) {
			t.Errorf("damage to %s gave %v", name, err)
		}
	}
	p := j.mustBuild(t)
	outcome := j.verify(t, p)
	outcome.Proofs[0][1] = outcome.Proofs[0][0]
	if err := p.Check(outcome.Proofs); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a stretch that was done twice, in place of another, gave %v", err)
	}
}

func TestInputThatIsNotFiniteIsRefused(t *testing.T) {
	for kind := range kinds {
		for _, size := range []float64{math.NaN(), math.Inf(1), 1e30} {
			j := noisyJob(filterbank(map[bool]int{true: 16, false: 64}[kind == "joined"], 4, 1, 3), kind)
			j.input = record(signal.Complex64, 1<<16, 1, 1, noise(1, 1).plus(pulse(size, 30000)))
			if _, err := j.run(j.mustBuild(t), flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
				t.Errorf("a sample of %g in a %s layout gave %v", size, kind, err)
			}
		}
	}
}

// Tones and pulses gather rounding errors, and find every cut between channels, series and blocks.
func TestTonesAndPulsesRaiseNoAlarm(t *testing.T) {
	for kind := range kinds {
		for _, w := range []waveform{
			tone(1, 0), tone(1e-12, 0.25), tone(1e12, 0.4991), tone(1, 1.1/64), tone(1, -7.0/128),
			pulse(1e6, 20011).plus(noise(1, 1)), pulse(1, 0), pulse(0, 0),
		} {
			j := noisyJob(profile(map[bool]int{true: 16, false: 64}[kind == "joined"], 16, 4, 1e-3, 9), kind)
			j.args.Edges, j.input = recipe.Wrap, record(signal.Complex64, 1<<16, 1, 2, w)
			j.verify(t, j.mustBuild(t))
		}
	}
}

package transpose

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// smallJobs has one job for each way through the package.
func smallJobs() map[string]job {
	in := func(c signal.Coding, samples int64, nchan, npol int) flowtest.Signal {
		return record(c, samples, nchan, npol, noise(uint64(samples), 20))
	}
	one, prime, rough := in(signal.ComplexInt8, 2048, 1, 1), in(signal.Complex64, 521, 1, 1), in(signal.Complex64, 8*127, 1, 1)
	filterbank := func(channels int) recipe.Args {
		args := dedisperse(recipe.Trim, 0.1)
		args.Output, args.Channels, args.Average = signal.Filterbank, channels, 1
		return args
	}
	return map[string]job{
		"dedisperse":    newJob(dedisperse(recipe.Trim, 0.1), 3, one),
		"two DMs":       newJob(dedisperse(recipe.Wrap, 0.1, 0), 4, in(signal.ComplexInt8, 1024, 1, 2)),
		"real":          newJob(dedisperse(recipe.Pad, 0.1), 3, in(signal.Int8, 4000, 1, 1)),
		"streams":       newJob(dedisperse(recipe.Trim, 0.1), 2, in(signal.ComplexInt8, 100, 3, 2)),
		"fft":           newJob(recipe.Args{Op: recipe.FFT}, 3, one),
		"ifft":          newJob(recipe.Args{Op: recipe.IFFT}, 3, one),
		"filter":        newJob(recipe.Args{Op: recipe.Filter}, 3, one, one),
		"prime filter":  newJob(recipe.Args{Op: recipe.Filter}, 2, prime, prime),
		"rough filter":  newJob(recipe.Args{Op: recipe.Filter}, 2, rough, rough),
		"filterbank":    newJob(filterbank(1), 3, in(signal.ComplexInt8, 2048, 1, 2)),
		"fine channels": newJob(filterbank(512), 3, in(signal.ComplexInt8, 2048, 1, 2)),
	}
}

// damages each spoil the bytes of a tile or of stored rows.
var damages = map[string]func(data []byte){
	"zeroed":  func(data []byte) { clear(data) },
	"flipped": func(data []byte) { data[len(data)/8*4+3] ^= 0x80 },
	"NaN":     func(data []byte) { copy(data[len(data)/8*4:], []byte{0xff, 0xff, 0xff, 0xff}) },
	"rotated": func(data []byte) { copy(data, slices.Concat(data[len(data)/16*8:], data[:len(data)/16*8])) },
}

// eachTask calls try for every task of every small job. mustStop runs the job with
// a fault, and requires it to stop if the fault says that it struck.
func eachTask(t *testing.T, try func(p *program, victim flow.Task, mustStop func(fault string, tamper func(struck func()) flowtest.Tamper))) {
	for name, j := range smallJobs() {
		t.Run(name, func(t *testing.T) {
			p, strikes := j.build(t), 0
			for s, stage := range p.Stages() {
				for i := range stage.Tasks {
					try(p, flow.Task{Stage: s, Index: i}, func(fault string, tamper func(func()) flowtest.Tamper) {
						var struck atomic.Bool
						_, err := j.run(p, tamper(func() { struck.Store(true) }))
						if struck.Load() {
							strikes++
						}
						if struck.Load() != errors.Is(err, errs.Corrupt) {
							t.Errorf("%s task %d, %s (struck: %t): %v", stage.Name, i, fault, struck.Load(), err)
						}
					})
				}
			}
			t.Logf("%v: %d faults", names(p.stages), strikes)
		})
	}
}

func TestAnyDamagedTileStopsTheJob(t *testing.T) {
	faults := map[string]func(tiles [][]byte, i int){
		"emptied":   func(tiles [][]byte, i int) { tiles[i] = nil },
		"swapped":   func(tiles [][]byte, i int) { j := (i + 1) % len(tiles); tiles[i], tiles[j] = tiles[j], tiles[i] },
		"misplaced": func(tiles [][]byte, i int) { tiles[i] = tiles[(i+1)%len(tiles)] },
	}
	for name, damage := range damages {
		faults[name] = func(tiles [][]byte, i int) { damage(tiles[i]) }
	}
	eachTask(t, func(_ *program, victim flow.Task, mustStop func(string, func(func()) flowtest.Tamper)) {
		for name, fault := range faults {
			strike := func(struck func(), task flow.Task, tiles [][]byte) {
				if task != victim || len(tiles) == 0 {
					return
				}
				i := (task.Index + len(name)) % len(tiles)
				before := slices.Clone(tiles[i])
				if len(before) > 0 {
					if fault(tiles, i); !slices.Equal(before, tiles[i]) {
						struck()
					}
				}
			}
			mustStop("kept tile "+name, func(struck func()) flowtest.Tamper {
				return flowtest.Tamper{Kept: func(task flow.Task, tiles [][]byte) { strike(struck, task, tiles) }}
			})
			mustStop("fetched tile "+name, func(struck func()) flowtest.Tamper {
				return flowtest.Tamper{Fetched: func(task flow.Task, _ []flow.Part, tiles [][]byte) { strike(struck, task, tiles) }}
			})
		}
	})
}

// A task that computes the wrong numbers seals them in good faith.
func TestAnyWrongOutputStopsTheJob(t *testing.T) {
	eachTask(t, func(p *program, victim flow.Task, mustStop func(string, func(func()) flowtest.Tamper)) {
		for name, damage := range damages {
			mustStop("rows "+name, func(struck func()) flowtest.Tamper {
				return flowtest.Tamper{Stored: func(task flow.Task, _ signal.Box, data []byte) {
					if before := slices.Clone(data); task == victim {
						if damage(data); !slices.Equal(before, data) {
							struck()
						}
					}
				}}
			})
			if !slices.Contains([]string{"columns", "rows", "respond"}, p.stages[victim.Stage].Name) {
				continue // its tiles are copies, or the detector's
			}
			mustStop("sealed tile "+name, func(struck func()) flowtest.Tamper {
				return flowtest.Tamper{Kept: func(task flow.Task, tiles [][]byte) {
					if task == victim && len(tiles) > 0 {
						i := task.Index % len(tiles)
						damage(tiles[i][proof.SealBytes:][:64])
						proof.Seal(tiles[i], int(p.seed), task.Stage, task.Index, i)
						struck()
					}
				}}
			})
		}
	})
}

func TestHardSignalsRaiseNoAlarm(t *testing.T) {
	const samples = 1 << 13
	for name, w := range map[string]waveform{
		"zero":          pulse(0, 0),
		"constant":      tone(100, 0),
		"tone in a bin": tone(1e6, 0.25).plus(noise(1, 1)),
		"tone at edge":  tone(1e4, 0.49999).plus(noise(1, 1)),
		"lone pulse":    pulse(1, 4321),
		"bright pulse":  pulse(1e6, 4321).plus(noise(1, 1)),
		"huge":          noise(1, 1e18),
		"tiny":          noise(1, 1e-25),
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []int64{samples, samples - 1, samples - 16} {
				in := record(signal.Complex64, n, 1, 1, w)
				narrow := record(signal.Float32, n, 1, 1, func(_ int, k int64) complex128 {
					return complex(math.Exp(-math.Pow(float64(k-100), 2)/50), 0)
				})
				for seed, j := range []job{
					newJob(dedisperse(recipe.Wrap, 0, 5), 1, in),
					newJob(dedisperse(recipe.Wrap, 0, 5), 6, in),
					newJob(recipe.Args{Op: recipe.FFT}, 6, in),
					newJob(recipe.Args{Op: recipe.IFFT}, 6, in),
					newJob(recipe.Args{Op: recipe.Filter}, 6, in, narrow),
				} {
					j.shape.Seed = uint64(seed)
					j.verify(t)
				}
			}
		})
	}
}

func TestInputThatIsNotFiniteIsInvalid(t *testing.T) {
	for _, bad := range []float64{math.NaN(), math.Inf(-1), 1e38} {
		for _, n := range []int64{2048, 2047} {
			good, spoilt := record(signal.Complex64, n, 1, 1, noise(1, 20)), record(signal.Complex64, n, 1, 1, pulse(bad, 1234))
			for _, tasks := range []int{1, 4} {
				for i, j := range []job{
					newJob(dedisperse(recipe.Wrap, 1), tasks, spoilt),
					newJob(recipe.Args{Op: recipe.FFT}, tasks, spoilt),
					newJob(recipe.Args{Op: recipe.IFFT}, tasks, spoilt),
					newJob(recipe.Args{Op: recipe.Filter}, tasks, good, spoilt),
				} {
					if _, err := j.run(j.build(t), flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
						t.Errorf("job %d on %g among %d samples, in %d tasks: %v", i, bad, n, tasks, err)
					}
				}
			}
		}
	}
}

// cancelled runs one stage's tasks with a context that has been cancelled.
type cancelled struct {
	flow.Program
	stage int
}

func (c cancelled) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if task.Stage == c.stage {
		cancel()
	}
	return c.Program.Run(ctx, task, env)
}

func TestCancelledTasksGiveUp(t *testing.T) {
	j := smallJobs()["dedisperse"]
	p := j.build(t)
	for stage := 1; stage < len(p.stages); stage++ {
		_, err := flowtest.Run(cancelled{p, stage}, j.inputs, []signal.Meta{p.recipe.Results[0].Meta}, flowtest.Tamper{})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("stage %d: %v", stage, err)
		}
	}
}

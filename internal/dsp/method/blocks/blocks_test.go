package blocks

import (
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// band describes channels of 1 MHz around 400 MHz. A DM of 1 sweeps each by 130
// samples, and shifts it by as many from the next.
func band(samples int64, channels, pols int, coding signal.Coding) signal.Meta {
	return signal.Meta{
		Kind: signal.Voltage, Coding: coding, Samples: samples, NChan: channels, NPol: pols,
		FreqMHz: 400, BWMHz: float64(channels), Rate: 1e6,
	}
}

// record makes noise with a tone, of an amplitude in standard deviations, at a
// distance from the edge of the band.
func record(meta signal.Meta, amplitude, distance float64) flowtest.Signal {
	random := rand.New(rand.NewPCG(uint64(meta.Samples), 7))
	in := flowtest.Signal{Meta: meta, Data: make([]byte, int64(meta.Streams())*meta.Coding.Bytes(meta.Samples))}
	tone, turn := complex(amplitude, 0), cmplx.Rect(1, 2*math.Pi*(0.5+distance))
	for i := range int64(meta.Streams()) * meta.Samples {
		x := tone + complex(random.NormFloat64(), random.NormFloat64())
		tone *= turn
		if meta.Coding.Bits == 32 {
			signal.As[complex64](in.Data)[i] = complex64(x)
		} else {
			scale := 120 / (amplitude + 6)
			in.Data[2*i], in.Data[2*i+1] = byte(int8(real(x)*scale)), byte(int8(imag(x)*scale))
		}
	}
	return in
}

func resolve(t testing.TB, args recipe.Args, meta signal.Meta) *recipe.Recipe {
	t.Helper()
	args.Op = recipe.Dedisperse
	recipe, err := recipe.Resolve(args, meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	return recipe
}

func build(t testing.TB, recipe *recipe.Recipe, shape flow.Shape) *program {
	t.Helper()
	p, err := New(recipe, shape)
	if err != nil {
		t.Fatal(err)
	}
	return p.(*program)
}

// force builds a program with a given cut.
func force(t *testing.T, recipe *recipe.Recipe, shape flow.Shape, channels int, block, factor int64) *program {
	j := newJob(recipe, shape)
	c := j.newCut(j.group(channels), block, factor)
	if !c.fit(shape.TaskMemory) {
		t.Fatalf("blocks of %d with factor %d do not fit", block, factor)
	}
	return newProgram(&c)
}

func run(p *program, in flowtest.Signal, tamper flowtest.Tamper) (*flowtest.Outcome, error) {
	var results []signal.Meta
	for _, result := range p.Results {
		results = append(results, result.Meta)
	}
	return flowtest.Run(p, []flowtest.Signal{in}, results, tamper)
}

// verify runs a program, and holds it to the reference and to its own Stages.
func verify(t *testing.T, p *program, in flowtest.Signal) {
	t.Helper()
	outcome, err := run(p, in, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	for r, result := range outcome.Results {
		report, err := reference.Verify(t.Context(), p.Recipe, r, in.Read, nil, result.Read)
		if err = errors.Join(err, report.Err()); err != nil {
			t.Errorf("result %d: %v", r, err)
		}
		t.Logf("block %d, factor %d, %d groups, %d segments: %+v", p.block, p.factor, len(p.groups), p.segments, report)
	}
	for i, said := range p.stages[:p.blockStage+1] {
		used := outcome.Used[i]
		if used.Memory > said.Memory || said.Memory > p.TaskMemory {
			t.Errorf("%s held %d bytes, declared %d, and was allowed %d", said.Name, used.Memory, said.Memory, p.TaskMemory)
		}
		if p.detected() && i == p.blockStage {
			used.KeepBytes = said.KeepBytes // the detector's estimate, which its own tests check
		}
		if used.Memory, used.Seconds, used.AtData = said.Memory, said.Seconds, said.AtData; used != said {
			t.Errorf("declared %+v, but used %+v", said, used)
		}
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func TestMatchesTheWholeLengthReference(t *testing.T) {
	const cases = 60
	cutUp := 0
	for seed := range uint64(cases) {
		random := rand.New(rand.NewPCG(seed, 1))
		args := recipe.Args{
			DMs:       pick(random, []float64{0}, []float64{0.01}, []float64{3}, []float64{-7}, []float64{12}, []float64{2, 0, -5}),
			Edges:     pick(random, recipe.Trim, recipe.Pad, recipe.Wrap),
			Reference: pick(random, recipe.Band, recipe.Band, recipe.Channel, "403.3"),
		}
		meta := band(pick[int64](random, 1<<16, 61440, 64000), pick(random, 1, 1, 2, 5), pick(random, 1, 2), pick(random, signal.ComplexInt8, signal.Complex64))
		meta.BWMHz *= pick(random, 1.0, -1)
		if args.Edges != recipe.Wrap {
			meta.Samples -= random.Int64N(9000)
		} else if seed%2 == 0 {
			args.Reference = "90" // shifts of many times the length
		}
		if seed%4 == 3 {
			args.Output, args.Channels = pick(random, signal.Filterbank, signal.Profile), meta.NChan*pick(random, 1, 8, 64)
			args.Products = pick(random, 1, meta.NPol*meta.NPol)
			if args.Output == signal.Profile {
				args.Period, args.Bins = 0.0071, 16
			}
		}
		recipe := resolve(t, args, meta)
		in := record(meta, pick(random, 0.0, 30), pick(random, 0, 1e-5, -0.002, 0.007, 1.0/16, -1.0/32))
		shape := flow.Shape{Tasks: pick(random, 1, 8, 200), TaskMemory: pick[int64](random, 1<<20, 3<<19, 64<<20), Seed: seed}
		if recipe.Length%(2*minFactor) != 0 {
			shape.TaskMemory = 64 << 20
		}
		if seed%5 > 0 {
			shape.Stored = [][]signal.Box{in.Boxes(pick[int64](random, 5001, 8192, 1<<20))}
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := build(t, recipe, shape)
			if !p.whole() {
				cutUp++
			}
			verify(t, p, in)
		})
	}
	if cutUp < cases/3 || cutUp == cases {
		t.Errorf("%d of %d cases were cut into blocks; want both kinds", cutUp, cases)
	}
}

// The search seldom picks large factors or wide groups for signals this short.
func TestEveryFactorAndGroupingIsExact(t *testing.T) {
	for _, tc := range []struct {
		meta            signal.Meta
		channels        int
		factor, stretch int64
	}{
		{band(1<<20, 1, 1, signal.Complex64), 1, 2048, 1},
		{band(1<<17, 1, 2, signal.ComplexInt8), 1, 128, 2},
		{band(1<<15, 11, 2, signal.ComplexInt8), 4, 32, 2},
		{band(1<<15, 8, 1, signal.Complex64), 8, 16, 4},
	} {
		in := record(tc.meta, 100, 0.12/float64(tc.factor))
		stored := in.Boxes(tc.meta.Samples/3 + 1)
		if streams := tc.meta.Streams(); streams > 1 { // as a result is stored: some streams to a box
			stored = append(stored, stored[0])
			stored[0].Streams, stored[3].Stream, stored[3].Streams = 1, 1, streams-1
		}
		recipe := resolve(t, recipe.Args{DMs: []float64{1, 2.5}, Edges: recipe.Wrap}, tc.meta)
		shape := flow.Shape{Tasks: 16, TaskMemory: 1 << 30, Stored: [][]signal.Box{stored}}
		verify(t, force(t, recipe, shape, tc.channels, 256*tc.factor*tc.stretch, tc.factor), in)
	}
}

func TestTinySignals(t *testing.T) {
	for _, samples := range []int64{1, 2, 17, 1000} {
		in := record(band(samples, 3, 2, signal.ComplexInt8), 0, 0)
		verify(t, build(t, resolve(t, recipe.Args{DMs: []float64{0.5}, Edges: recipe.Pad}, in.Meta), flow.Shape{Tasks: 4, TaskMemory: 1 << 20}), in)
	}
}

func smallJob(t *testing.T, args recipe.Args) (*program, flowtest.Signal) {
	in := record(band(1<<15, 2, 1, signal.Complex64), 0, 0)
	args.DMs = []float64{2}
	shape := flow.Shape{Tasks: 16, TaskMemory: 1 << 30, Stored: [][]signal.Box{in.Boxes(1 << 13)}}
	return force(t, resolve(t, args, in.Meta), shape, 1, 8192, 32), in
}

func TestSelfCheckStopsDamageToAnyTask(t *testing.T) {
	for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		p, in := smallJob(t, recipe.Args{Output: output})
		for s, stage := range p.stages {
			for i := range stage.Tasks {
				victim := flow.Task{Stage: s, Index: i}
				tampers := map[string]flowtest.Tamper{"stored bit": {Stored: func(task flow.Task, _ signal.Box, data []byte) {
					if task == victim {
						data[len(data)/2] ^= 1
					}
				}}}
				if stage.StoreBytes == 0 {
					tampers = map[string]flowtest.Tamper{"kept bit": {Kept: func(task flow.Task, tiles [][]byte) {
						if task == victim {
							longest := slices.MaxFunc(tiles, func(a, b []byte) int { return len(a) - len(b) })
							longest[len(longest)-1] ^= 1
						}
					}}}
				}
				if s < p.blockStage {
					tampers["swapped tiles"] = flowtest.Tamper{Kept: func(task flow.Task, tiles [][]byte) {
						if task == victim {
							tiles[0], tiles[1] = tiles[1], tiles[0]
						}
					}}
				}
				for name, tamper := range tampers {
					if _, err := run(p, in, tamper); !errors.Is(err, errs.Corrupt) {
						t.Errorf("%s, %s in task %+v: got %v, want a failed check", output, name, victim, err)
					}
				}
			}
		}
	}
}

func TestDecimationChecksItself(t *testing.T) {
	const n, factor = 1 << 16, 64
	s, series := newSliver(factor, 1), make([]complex64, n/factor+fft.Taps)
	for _, distance := range []float64{0, 0.001, 1.0 / factor, 0.3} {
		if err := s.decimate(series, record(band(n, 1, 1, signal.Complex64), 1e6, distance).Data, signal.Complex64, 5); err != nil {
			t.Errorf("a pure tone %g from the edge: %v", distance, err)
		}
	}
	s.filter = fft.NewDecimator(factor, func(i, tap int) float64 {
		return 1.001 * float64(1-i%2*2) * window(float64(i)/factor+early-float64(tap))
	})
	if err := s.decimate(series, record(band(n, 1, 1, signal.Complex64), 0, 0).Data, signal.Complex64, 5); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a filter that is slightly off: got %v, want a failed check", err)
	}
}

func TestSilenceIsFineAndNaNIsRefused(t *testing.T) {
	p, in := smallJob(t, recipe.Args{})
	clear(in.Data)
	if _, err := run(p, in, flowtest.Tamper{}); err != nil {
		t.Errorf("silence: %v", err)
	}
	signal.As[float32](in.Data)[999] = float32(math.NaN())
	if _, err := run(p, in, flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
		t.Errorf("NaN: got %v, want an invalid input", err)
	}
}

func TestRefusalsGiveTheReason(t *testing.T) {
	long, realValued, response := band(1<<30, 1, 1, signal.ComplexInt8), band(1<<20, 1, 1, signal.Int8), band(1<<30, 1, 1, signal.Complex64)
	realValued.Rate *= 2
	wrap := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1}, Edges: recipe.Wrap}
	response.Kind = signal.Spectrum
	for reason, tc := range map[string]struct {
		args     recipe.Args
		input    signal.Meta
		response *signal.Meta
	}{
		"sweep of":        {recipe.Args{Op: recipe.Dedisperse, DMs: []float64{9e4}}, long, nil},
		"stored response": {recipe.Args{Op: recipe.Filter}, long, &response},
		"whole spectrum":  {recipe.Args{Op: recipe.FFT}, long, nil},
		"are real":        {wrap, realValued, nil},
		"multiples of 32": {wrap, band(14348907, 1, 1, signal.ComplexInt8), nil},
		"prime factor":    {wrap, band(7<<20, 1, 1, signal.ComplexInt8), nil},
	} {
		recipe, err := recipe.Resolve(tc.args, tc.input, tc.response)
		if err == nil {
			_, err = New(recipe, flow.Shape{Tasks: 64, TaskMemory: 64 << 20})
		}
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

// dmFor returns the DM at which each channel of a band sweeps about so many samples.
func dmFor(sweep float64) []float64 { return []float64{sweep / 129.67} }

// stored cuts a signal into boxes of 16 MiB.
func stored(meta signal.Meta) [][]signal.Box {
	return [][]signal.Box{flowtest.Signal{Meta: meta}.Boxes(16 << 20 / meta.Coding.Bytes(int64(meta.Streams())))}
}

func TestLargeJobsMoveFewBytesInManyTasks(t *testing.T) {
	for _, tc := range []struct {
		meta               signal.Meta
		sweep              float64
		tasks, fewestTasks int
		wireBytes          float64
	}{
		{band(1<<26, 1, 1, signal.ComplexInt8), 1 << 20, 32, 16, 12},
		{band(1<<26, 1, 1, signal.ComplexInt8), 1 << 14, 256, 128, 12},
		{band(1<<30, 1, 1, signal.ComplexInt8), 1 << 20, 32, 32, 12},
		{band(1<<30, 1, 1, signal.ComplexInt8), 1 << 20, 256, 150, 12},
		{band(1<<30, 1, 1, signal.ComplexInt8), 1 << 20, 2048, 300, 12},
		{band(1<<33, 1, 2, signal.ComplexInt8), 1 << 20, 1024, 1024, 12},
		{band(1<<21, 256, 2, signal.ComplexInt8), 1 << 10, 256, 128, 12},
	} {
		p := build(t, resolve(t, recipe.Args{DMs: dmFor(tc.sweep)}, tc.meta), flow.Shape{Tasks: tc.tasks, TaskMemory: 256 << 20, Stored: stored(tc.meta)})
		var wire int64 // as if no block task found its samples on its own node
		for _, stage := range p.stages {
			if wire += stage.FetchBytes + stage.StoreBytes; !stage.AtData {
				wire += stage.ReadBytes
			}
		}
		perSample, tasks := float64(wire)/float64(tc.meta.Samples)/float64(tc.meta.Streams()), p.stages[p.blockStage].Tasks
		t.Logf("%d samples, aim %d: block %d, factor %d, %d groups, %d blocks a task, %d tasks, %.2f bytes", tc.meta.Samples, tc.tasks, p.block, p.factor, len(p.groups), p.blocks, tasks, perSample)
		if perSample > tc.wireBytes || tasks < tc.fewestTasks {
			t.Errorf("%d samples in about %d tasks: %.2f wire bytes a sample in %d tasks", tc.meta.Samples, tc.tasks, perSample, tasks)
		}
	}
}

package transpose

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomJob draws from everything that the package does. Resolve may refuse it.
func randomJob(random *rand.Rand) job {
	codings := []signal.Coding{signal.ComplexInt8, signal.ComplexInt8, signal.Complex64, signal.Int8, signal.Float32}
	samples := pick(random, 1+random.Int64N(40), 4*(1+random.Int64N(2500)), 1+random.Int64N(9000), pick[int64](random, 2187, 3125, 4096, 6000, 16384))
	in := record(pick(random, codings...), samples, pick(random, 1, 1, 1, 2, 5), pick(random, 1, 2), noise(random.Uint64(), 20))
	in.Meta.BWMHz *= pick(random, 1.0, -1)
	inputs := []flowtest.Signal{in}

	args := recipe.Args{Op: pick(random, recipe.Dedisperse, recipe.Dedisperse, recipe.Filter, recipe.FFT, recipe.IFFT)}
	if args.Op == recipe.Dedisperse || args.Op == recipe.Filter && random.IntN(2) == 0 {
		args.DMs = pick(random, []float64{0}, []float64{0.003}, []float64{-0.4}, []float64{1, 0.2, 0.7})
		if args.Op == recipe.Dedisperse {
			args.Edges = pick(random, recipe.Trim, recipe.Pad, recipe.Wrap)
		}
		if args.Output = pick(random, "", "", signal.Filterbank, signal.Profile); args.Output != "" {
			args.Channels, args.Products = pick(random, 1, in.Meta.NChan<<random.IntN(9)), pick(random, 1, 4)
		}
		if args.Output == signal.Profile {
			args.Period, args.Bins = 1.234e-4, 4
		}
	}
	if args.Op == recipe.Filter {
		if !in.Meta.Coding.Complex && args.DMs != nil {
			samples = (samples + 1) / 2
		}
		inputs = append(inputs, record(pick(random, codings...), samples, pick(random, 1, in.Meta.NChan), pick(random, 1, in.Meta.NPol), noise(random.Uint64(), 20)))
	}

	j := newJob(args, pick(random, 1, 3, 7, 16, 100), inputs...)
	j.shape.Seed = random.Uint64()
	for i, input := range inputs {
		if random.IntN(3) == 0 {
			j.shape.Stored[i] = stripes(input.Meta, 2+random.IntN(700), 1+random.IntN(5))
		}
	}
	return j
}

// stripes returns boxes like those of another job's result.
func stripes(meta signal.Meta, stride, parts int) (boxes []signal.Box) {
	columns := newSplit(stride, parts, 1)
	for i := range meta.Streams() * columns.parts() {
		box := columns.stripe(i%columns.parts(), meta.Samples)
		box.Stream = i / columns.parts()
		boxes = append(boxes, box)
	}
	return boxes
}

func TestRandomJobsMatchTheReference(t *testing.T) {
	plans := map[string]int{}
	for seed := range uint64(300) {
		j := randomJob(rand.New(rand.NewPCG(seed, 0)))
		if _, err := j.resolve(); err != nil {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			outcome, _ := j.verify(t)
			plans[fmt.Sprint(names(outcome.Used))]++
			if t.Failed() {
				t.Logf("%+v on %+v", j.args, j.inputs[0].Meta)
			}
		})
	}
	if len(plans) < 9 {
		t.Errorf("only these plans ran: %v", plans)
	}
}

func names(stages []flow.Stage) (all []string) {
	for _, stage := range stages {
		all = append(all, stage.Name)
	}
	return all
}

func TestRealSamplesSendHalfTheirRows(t *testing.T) {
	for _, length := range []int64{2 * 2187, 2 * 3125, 6000, 1 << 14} { // odd and even numbers of rows
		outcome, _ := newJob(dedisperse(recipe.Wrap, 1, -2), 5, record(signal.Int8, 2*length, 1, 1, noise(1, 20))).verify(t)
		if forward, back := outcome.Used[1].KeepBytes, outcome.Used[2].KeepBytes/2; 4*forward > 5*back {
			t.Errorf("length %d: %d bytes went forward, and %d came back", length, forward, back)
		}
	}
}

func TestFineChannelsOfAPrimeLength(t *testing.T) {
	args := dedisperse(recipe.Wrap, 2, 1)
	args.Output, args.Channels, args.Products = signal.Filterbank, 1024, 4
	outcome, _ := newJob(args, 8, record(signal.ComplexInt8, 9973, 1, 2, noise(1, 20))).verify(t)
	if stages := names(outcome.Used); !slices.Contains(stages, "respond") || !slices.Contains(stages, "detect") {
		t.Errorf("ran %v", stages)
	}
}

func TestALengthWithSomeSmallFactorsSendsNoMoreThanASmoothOne(t *testing.T) {
	sent := func(args recipe.Args, samples int64) (bytes float64) {
		inputs := []flowtest.Signal{record(signal.ComplexInt8, samples, 1, 2, noise(1, 20))}
		if args.Op == recipe.Filter {
			inputs = append(inputs, record(signal.Complex64, samples, 1, 1, noise(2, 20)))
		}
		outcome, _ := newJob(args, 4, inputs...).verify(t)
		for _, stage := range outcome.Used {
			bytes += float64(stage.FetchBytes)
		}
		return bytes / float64(samples)
	}
	for _, args := range []recipe.Args{{Op: recipe.Filter}, {Op: recipe.FFT}, {Op: recipe.IFFT}, dedisperse(recipe.Wrap, 1, 2)} {
		if rough, smooth := sent(args, 64*1021), sent(args, 64*1024); rough > 1.05*smooth {
			t.Errorf("%s fetches %.1f bytes a sample, and %.1f at a smooth length", args.Op, rough, smooth)
		}
	}
}

func TestEveryShortLength(t *testing.T) {
	for n := range int64(70) {
		in := record(signal.ComplexInt8, n+1, 1, 1, noise(1, 20))
		newJob(dedisperse(recipe.Wrap, 3), 4, in).verify(t)
		newJob(recipe.Args{Op: recipe.FFT}, 4, in).verify(t)
	}
}

func TestAJobReadsAnothersStripes(t *testing.T) {
	for _, samples := range []int64{1 << 15, 20011} {
		in := record(signal.ComplexInt8, samples, 1, 2, noise(1, 20))
		spectrum, _ := newJob(recipe.Args{Op: recipe.FFT}, 12, in).verify(t)
		back := newJob(recipe.Args{Op: recipe.IFFT}, 20, spectrum.Results[0])
		back.shape.Stored = spectrum.Boxes
		outcome, _ := back.verify(t)
		for i, x := range signal.As[float32](outcome.Results[0].Data) {
			if want := float64(int8(in.Data[i])); math.Abs(float64(x)-want) > 1e-3 {
				t.Fatalf("value %d came back as %g, not %g", i, x, want)
			}
		}
	}
}

func TestStagesSayWhatTasksDo(t *testing.T) {
	long, many := record(signal.ComplexInt8, 1<<18, 1, 1, noise(1, 20)), record(signal.ComplexInt8, 500, 300, 2, noise(1, 20))
	prime := record(signal.Complex64, 50021, 1, 1, noise(1, 20))
	for _, j := range []job{
		newJob(dedisperse(recipe.Trim, 50, 20), 12, long),
		newJob(dedisperse(recipe.Trim, 1), 12, many),
		newJob(dedisperse(recipe.Trim, 1), 12, record(signal.Int8, 1<<19, 1, 1, noise(1, 20))),
		newJob(recipe.Args{Op: recipe.Filter}, 12, prime, prime),
	} {
		outcome, _ := j.verify(t)
		for i, said := range j.build(t).Stages() {
			used := outcome.Used[i]
			amounts := func(s flow.Stage) []int64 {
				return []int64{s.ReadBytes, s.FetchBytes, s.KeepBytes, s.StoreBytes, s.Memory}
			}
			if !slices.EqualFunc(amounts(said), amounts(used), func(a, b int64) bool { return math.Abs(float64(a-b)) <= 0.02*float64(b) }) {
				t.Errorf("said %+v, used %+v", said, used)
			}
		}
	}
}

func TestTaskMemoryWinsOverTasks(t *testing.T) {
	for _, in := range []flowtest.Signal{
		record(signal.Complex64, 1<<18, 1, 1, noise(1, 20)),
		record(signal.ComplexInt8, 1<<12, 32, 2, noise(1, 20)),
	} {
		j := newJob(dedisperse(recipe.Trim, 1), 1, in)
		j.shape.TaskMemory = 600 << 10
		j.verify(t)

		j.shape.TaskMemory = 10 << 10
		recipe, _ := j.resolve()
		if _, err := New(recipe, j.shape); !errors.Is(err, errs.Invalid) {
			t.Errorf("with too little memory: %v", err)
		}
	}
}

// plan builds a program for a signal that is never read.
func plan(t testing.TB, args recipe.Args, c signal.Coding, samples int64, nchan int, shape flow.Shape) *program {
	in := record(c, 0, nchan, 1, nil)
	in.Meta.Samples = samples
	shape.Stored = [][]signal.Box{in.Boxes(4 << 20 / int64(nchan))}
	inputs := []flowtest.Signal{in}
	if args.Op == recipe.Filter {
		in.Meta.Coding = signal.Complex64
		inputs, shape.Stored = append(inputs, in), append(shape.Stored, in.Boxes(1<<20/int64(nchan)))
	}
	return job{args, inputs, shape}.build(t)
}

func TestLargeJobsAreCutAsAsked(t *testing.T) {
	for _, c := range []struct {
		samples      int64
		nchan, tasks int
		stages       int
		leastRun     int
	}{
		{1 << 26, 1, 64, 4, 1024},
		{1 << 30, 1, 1200, 4, 512},
		{1 << 33, 1, 1200, 4, 1024},
		{1 << 36, 1, 16000, 4, 128},
		{3 * 5 * 5 << 22, 1, 300, 4, 512},
		{1 << 26, 8, 1200, 4, 256},
		{1 << 18, 4096, 1200, 2, 1 << 18},
	} {
		p := plan(t, dedisperse(recipe.Trim, 10), signal.ComplexInt8, c.samples, c.nchan, flow.Shape{Tasks: c.tasks, TaskMemory: 256 << 20})
		for _, stage := range p.Stages()[1:] {
			if len(p.stages) != c.stages || 3*stage.Tasks < 2*c.tasks || 2*stage.Tasks > 3*c.tasks || p.panels.width < c.leastRun {
				t.Errorf("%+v: %d stages, runs of %d, and %+v", c, len(p.stages), p.panels.width, stage)
			}
		}
	}
}

// The larger a filterbank, the more exactly its regions fill the tasks that store it.
func TestLargeFilterbanksFitTaskMemory(t *testing.T) {
	for _, c := range []struct {
		log2, channels int
		unsharedMiB    int64 // a task then fetches a block of 256 frames of every channel
	}{{18, 1 << 16, 512}, {30, 1 << 16, 1024}, {33, 4096, 256}, {33, 1 << 16, 1024}} {
		args := dedisperse(recipe.Trim, 10)
		args.Output, args.Channels, args.Average = signal.Filterbank, c.channels, 1
		for _, shape := range []flow.Shape{{Tasks: 256, TaskMemory: 64 << 20, Frugal: true}, {Tasks: 256, TaskMemory: 256 << 20, Frugal: true}, {Tasks: 256, TaskMemory: c.unsharedMiB << 20}} {
			if p := plan(t, args, signal.ComplexInt8, 1<<c.log2, 1, shape); p.memory() > shape.TaskMemory {
				t.Errorf("%+v: a task holds %d bytes, and may hold %d", c, p.memory(), shape.TaskMemory)
			}
		}
	}
}

func TestFrugalTasksFetchVoltagesAsTheyReadThem(t *testing.T) {
	args := dedisperse(recipe.Trim, 10)
	args.Output, args.Channels, args.Average = signal.Filterbank, 1024, 3
	j := newJob(args, 2, record(signal.ComplexInt8, 3<<17, 1, 2, noise(1, 20)))
	j.shape.TaskMemory, j.shape.Frugal = 8<<20, true
	j.verify(t)
}

func TestTheLongestFilterbankIsRefusedIfNoTaskFits(t *testing.T) {
	in := record(signal.ComplexInt8, 0, 1, 1, nil)
	in.Meta.Samples = recipe.MaxLength
	args := dedisperse(recipe.Wrap, 10)
	args.Output, args.Channels = signal.Filterbank, 2
	r, err := recipe.Resolve(args, in.Meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := New(r, flow.Shape{Tasks: 256, TaskMemory: 512 << 20, Stored: [][]signal.Box{in.Boxes(1 << 28)}}); !errors.Is(err, errs.Invalid) {
		t.Errorf("planning gave %v", err)
	}
}

package subbands

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// band describes channels of 1 MHz around 400 MHz. A DM of 1 sweeps each by 130
// samples, and shifts it by as many from the next.
func band(samples int64, channels, pols int, coding signal.Coding) signal.Meta {
	each := 2 / coding.Values() // real samples come twice as fast
	return signal.Meta{
		Kind: signal.Voltage, Coding: coding, Samples: each * samples, NChan: channels, NPol: pols,
		FreqMHz: 400, BWMHz: float64(channels), Rate: 1e6 * float64(each),
	}
}

// record makes noise with a tone, of an amplitude in standard deviations, at a distance from
// half the sample rate. That is the edge of a complex band.
func record(meta signal.Meta, amplitude, distance float64) flowtest.Signal {
	random := rand.New(rand.NewPCG(uint64(meta.Samples), 7))
	in := flowtest.Signal{Meta: meta, Data: make([]byte, int64(meta.Streams())*meta.Coding.Bytes(meta.Samples))}
	tone, turn, values := complex(amplitude, 0), cmplx.Rect(1, 2*math.Pi*(0.5+distance)), meta.Coding.Values()
	for i := range int64(meta.Streams()) * meta.Samples * values {
		x := real(tone)
		if i%values == 1 {
			x = imag(tone)
		}
		if x += random.NormFloat64(); meta.Coding.Bits == 32 {
			signal.As[float32](in.Data)[i] = float32(x)
		} else {
			in.Data[i] = byte(int8(x * 120 / (amplitude + 6)))
		}
		if i%values == values-1 {
			tone *= turn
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

// layout is the choices that a search makes.
type layout struct {
	channels    int
	step, block int64
	exchanged   bool
	factor      int64 // 0 for the usual
}

// force builds a program with a given layout. Its block is lengthened if the sweep needs that.
func force(t testing.TB, recipe *recipe.Recipe, shape flow.Shape, l layout) *program {
	t.Helper()
	j := newJob(recipe, shape)
	c := cut{job: j, grouping: j.group(l.channels), step: l.step}
	c.block = smoothAbove(max(l.block, c.overlap(bank.Ringing)+batch), 128)
	if l.factor > 0 { // a long signal in little memory needs a narrow sliver
		j.longestEdge = recipe.Length / l.factor
	}
	if !c.fit(l.exchanged, shape.TaskMemory) {
		t.Fatalf("%+v does not fit", l)
	}
	return newProgram(&c)
}

func (p *program) String() string {
	return fmt.Sprintf("step %d, block %d, hop %d, %d rounds, factor %d, %d groups, %d segments, %d splits of %d",
		p.step, p.block, p.hop, p.rounds, p.factor, len(p.groups), p.segments, p.splits, p.splitFrames)
}

func run(p *program, in flowtest.Signal, tamper flowtest.Tamper) (*flowtest.Outcome, error) {
	var results []signal.Meta
	whole, _ := p.Whole()
	for _, result := range whole.Results {
		results = append(results, result.Meta)
	}
	return flowtest.Run(p, []flowtest.Signal{in}, results, tamper)
}

// verify runs a program, and holds it to the reference and to its own Stages.
func verify(t *testing.T, p *program, in flowtest.Signal) *flowtest.Outcome {
	t.Helper()
	outcome, err := run(p, in, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := p.Whole()
	for r, result := range outcome.Results {
		report, err := reference.Verify(t.Context(), whole, r, in.Read, nil, result.Read)
		if err = errors.Join(err, report.Err()); err != nil {
			t.Errorf("result %d: %v", r, err)
		}
		t.Logf("%v: %+v", p, report)
	}
	for i, said := range p.stages[:p.voltageStage+1] {
		if used := outcome.Used[i]; used.Memory > said.Memory || said.Memory > p.TaskMemory || used.StoreBytes != said.StoreBytes {
			t.Errorf("declared %+v, used %+v, and was allowed %d bytes", said, used, p.TaskMemory)
		}
	}
	return outcome
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomJob draws a small job of any kind.
func randomJob(t *testing.T, random *rand.Rand) (*recipe.Recipe, flow.Shape, flowtest.Signal) {
	args := recipe.Args{
		DMs:       pick(random, []float64{0}, []float64{0.01}, []float64{3}, []float64{-70}, []float64{120}, []float64{20, 0, -5}),
		Edges:     pick(random, recipe.Trim, recipe.Pad, recipe.Wrap, recipe.Wrap),
		Reference: pick(random, recipe.Band, recipe.Band, recipe.Channel, "401.3"),
	}
	coding := pick(random, signal.ComplexInt8, signal.Complex64, signal.ComplexInt8, signal.Complex64, signal.Int8, signal.Float32)
	samples := pick[int64](random, 1<<17, 122880, 131071, 110_006)
	meta := band(samples-samples%(3-coding.Values()), pick(random, 1, 1, 2, 3), pick(random, 1, 2), coding)
	meta.BWMHz *= pick(random, 1.0, -1)
	if args.Edges != recipe.Wrap {
		meta.Samples -= random.Int64N(9000)
	} else if random.IntN(3) == 0 {
		args.Reference = "90" // shifts of many times the length
	} else if random.IntN(2) == 0 {
		args.DMs = pick(random, []float64{800}, []float64{-3000, 1}) // and sweeps
	}
	if random.IntN(4) == 0 {
		args.Output, args.Products = pick(random, signal.Filterbank, signal.Profile), pick(random, 1, meta.NPol*meta.NPol)
		if args.Output == signal.Profile {
			args.Period, args.Bins = 0.0071, 16
		}
	}
	in := record(meta, pick(random, 0.0, 30), pick(random, 0, 1e-5, -0.0002, 0.0007, 1.0/160, -0.5, -0.4999, 0.3))
	shape := flow.Shape{Tasks: pick(random, 1, 8, 200), TaskMemory: 64 << 20, Seed: random.Uint64()}
	if random.IntN(5) > 0 {
		shape.Stored = [][]signal.Box{in.Boxes(pick[int64](random, 5001, 8192, 1<<20))}
	}
	return resolve(t, args, meta), shape, in
}

func TestMatchesTheWholeLengthReference(t *testing.T) {
	for seed := range uint64(90) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			recipe, shape, in := randomJob(t, random)
			// The search seldom exchanges series, or takes long steps, for signals this short.
			l := layout{1, pick[int64](random, 64, 64, 128, 256), pick[int64](random, 256, 384, 640), seed%3 == 1, pick[int64](random, 0, 0, 1024, 8192)}
			if seed%3 == 0 {
				shape.TaskMemory = pick[int64](random, 3<<20, 64<<20)
				verify(t, build(t, recipe, shape), in)
				return
			}
			if !l.exchanged {
				l.channels = pick(random, 1, 2, 4)
			}
			verify(t, force(t, recipe, shape, l), in)
		})
	}
}

func TestLongStepsAndOddlyStoredRows(t *testing.T) {
	for _, tc := range []struct {
		meta signal.Meta
		layout
	}{
		{band(1<<20, 1, 1, signal.Complex64), layout{1, 1024, 256, true, 1 << 16}},
		{band(1<<19, 1, 2, signal.Int8), layout{1, 512, 384, true, 0}},
		{band(1<<15, 11, 2, signal.ComplexInt8), layout{4, 64, 256, false, 0}},
	} {
		in := record(tc.meta, 100, 0.12/float64(max(tc.factor, 2*tc.step)))
		stored := in.Boxes(tc.meta.Samples/3 + 1)
		if streams := tc.meta.Streams(); streams > 1 { // as a result is stored: some streams to a box
			stored = append(stored, stored[0])
			stored[0].Streams, stored[3].Stream, stored[3].Streams = 1, 1, streams-1
		}
		recipe := resolve(t, recipe.Args{DMs: []float64{1, 2500}, Edges: recipe.Wrap}, tc.meta)
		verify(t, force(t, recipe, flow.Shape{Tasks: 16, TaskMemory: 1 << 30, Stored: [][]signal.Box{stored}}, tc.layout), in)
	}
}

func TestTinySignals(t *testing.T) {
	for _, samples := range []int64{1, 2, 17, 1000} {
		for _, edges := range []string{recipe.Pad, recipe.Wrap} {
			for _, meta := range []signal.Meta{band(samples, 3, 2, signal.ComplexInt8), band(2*samples, 1, 1, signal.Float32)} {
				recipe := resolve(t, recipe.Args{DMs: []float64{0.5}, Edges: edges}, meta)
				verify(t, build(t, recipe, flow.Shape{Tasks: 4, TaskMemory: 4 << 20}), record(meta, 0, 0))
			}
		}
	}
}

func smallJob(t *testing.T, args recipe.Args, exchanged bool) (*program, flowtest.Signal) {
	return smallJobOf(t, signal.Complex64, args, exchanged)
}

func smallJobOf(t *testing.T, c signal.Coding, args recipe.Args, exchanged bool) (*program, flowtest.Signal) {
	in := record(band(1<<16, 1, 2, c), 0, 0)
	args.DMs, args.Edges = []float64{100}, recipe.Wrap
	shape := flow.Shape{Tasks: 3, TaskMemory: 1 << 30, Stored: [][]signal.Box{in.Boxes(1 << 15)}}
	return force(t, resolve(t, args, in.Meta), shape, layout{1, 64, 512, exchanged, 0}), in
}

func TestBothCopiesHaveTheSameBytes(t *testing.T) {
	for _, exchanged := range []bool{false, true} {
		p, in := smallJob(t, recipe.Args{}, exchanged)
		if _, err := flowtest.Run(flow.Twice(p), []flowtest.Signal{in}, []signal.Meta{p.Results[0].Meta}, flowtest.Tamper{}); err != nil {
			t.Error(err)
		}
	}
}

func TestSilenceIsFineAndNaNIsRefused(t *testing.T) {
	p, in := smallJob(t, recipe.Args{}, true)
	clear(in.Data)
	if _, err := run(p, in, flowtest.Tamper{}); err != nil {
		t.Errorf("silence: %v", err)
	}
	signal.As[float32](in.Data)[999] = float32(math.NaN())
	if _, err := run(p, in, flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
		t.Errorf("NaN: got %v, want an invalid input", err)
	}
	// A split that passed it on would have a join fail its check, and the job begin again.
	kept := flowtest.Tamper{Kept: func(task flow.Task, _ [][]byte) {
		if task.Stage == splitStage && task.Index%p.splits == 0 {
			t.Errorf("split %d of the twins took a NaN", task.Index)
		}
	}}
	_, _ = flowtest.Run(flow.Twice(splitsOnly{p}), []flowtest.Signal{in}, []signal.Meta{p.Results[0].Meta}, kept)
}

type splitsOnly struct{ flow.Program }

func (p splitsOnly) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	if task.Stage != splitStage {
		return nil, nil
	}
	return p.Program.Run(ctx, task, env)
}

func TestRefusalsGiveTheReason(t *testing.T) {
	long, response := band(1<<30, 1, 1, signal.ComplexInt8), band(1<<30, 1, 1, signal.Complex64)
	response.Kind = signal.Spectrum
	for reason, tc := range map[string]struct {
		args     recipe.Args
		input    signal.Meta
		response *signal.Meta
	}{
		"sweep of":        {recipe.Args{Op: recipe.Dedisperse, DMs: []float64{9e4}}, long, nil},
		"stored response": {recipe.Args{Op: recipe.Filter}, long, &response},
		"whole spectrum":  {recipe.Args{Op: recipe.FFT}, long, nil},
	} {
		recipe, err := recipe.Resolve(tc.args, tc.input, tc.response)
		if err == nil {
			_, err = New(recipe, flow.Shape{Tasks: 64, TaskMemory: 1 << 20})
		}
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

// sweeping resolves a job on 400 MHz at 1400 MHz, with the DM that sweeps the lowest channel by so many samples.
func sweeping(t testing.TB, args recipe.Args, meta signal.Meta, sweep float64) *recipe.Recipe {
	meta.FreqMHz, meta.BWMHz, meta.Rate = 1400, 400, meta.Rate*400/meta.BWMHz
	width := 400 / float64(meta.NChan)
	args.DMs = []float64{sweep / (1e6 * width * recipe.DispersionConstant * (1/(1200.0*1200) - 1/((1200+width)*(1200+width))))}
	return resolve(t, args, meta)
}

// stored cuts a signal into boxes of 16 MiB.
func stored(meta signal.Meta) [][]signal.Box {
	return [][]signal.Box{flowtest.Signal{Meta: meta}.Boxes(16 << 20 / meta.Coding.Bytes(int64(meta.Streams())))}
}

func TestLargeJobsMoveFewBytesInSmallTasks(t *testing.T) {
	for _, tc := range []struct {
		meta  signal.Meta
		sweep float64
		tasks int
		bytes float64 // fetched and read, for each sample, wherever they are
	}{
		{band(1<<26, 1, 1, signal.ComplexInt8), 1 << 14, 32, 3},
		{band(1<<28, 1, 1, signal.ComplexInt8), 1 << 20, 32, 13},
		{band(1<<28, 1, 1, signal.ComplexInt8), 1 << 25, 32, 13},
		{band(1<<33, 1, 1, signal.ComplexInt8), 1 << 25, 512, 13},
		{band(1<<33, 1, 2, signal.Int8), 1 << 28, 512, 13},
		{band(1<<42, 1, 2, signal.ComplexInt8), 1 << 28, 2048, 14},
		{band(1<<21, 256, 2, signal.ComplexInt8), 1 << 10, 256, 3},
	} {
		shape := flow.Shape{Tasks: tc.tasks, TaskMemory: 256 << 20}
		short := tc.meta
		short.Samples = min(short.Samples, recipe.MaxLength)
		r, more := sweeping(t, recipe.Args{}, short, tc.sweep), tc.meta.Samples-short.Samples
		r.Input.Samples, r.Length, r.Results[0].Samples = tc.meta.Samples, r.Length+more, r.Results[0].Samples+more
		p := build(t, r, shape)
		var moved int64
		for _, stage := range p.stages[1:] {
			if moved += stage.FetchBytes + stage.ReadBytes; stage.Memory > shape.TaskMemory {
				t.Errorf("%+v holds too much", stage)
			}
		}
		perSample, tasks := float64(moved)/float64(p.Length)/float64(tc.meta.Streams()), p.stages[p.voltageStage].Tasks
		if t.Logf("%v: %.2f bytes", p, perSample); perSample > tc.bytes || tasks < tc.tasks/2 {
			t.Errorf("%d samples in about %d tasks: %.2f bytes a sample in %d tasks", tc.meta.Samples, tc.tasks, perSample, tasks)
		}
		// Memory is bounded because a task needs only the splits within a sweep of its own time.
		if need := p.Needs(flow.Task{Stage: p.voltageStage, Index: tasks / 2}); p.exchanged() {
			if time := int64(need[1].To-need[1].From) * p.splitFrames * p.step; float64(time) > tc.sweep+1<<26+float64(p.Length>>14) {
				t.Errorf("%d samples: a join task needs the splits of %d", tc.meta.Samples, time)
			}
		}
	}
}

func TestStagesDeclareWhatTheyMove(t *testing.T) {
	for _, exchanged := range []bool{false, true} {
		for _, edges := range []string{recipe.Trim, recipe.Pad, recipe.Wrap} {
			in := record(band(1<<20, 1, 1, signal.ComplexInt8), 0, 0)
			shape := flow.Shape{Tasks: 8, TaskMemory: 1 << 30, Stored: [][]signal.Box{in.Boxes(1 << 17)}}
			p := force(t, sweeping(t, recipe.Args{Edges: edges}, in.Meta, 1<<17), shape, layout{1, 64, 512, exchanged, 0})
			near := func(a, b int64) bool { return math.Abs(float64(a-b)) <= 0.1*float64(b) }
			for i, used := range verify(t, p, in).Used {
				if said := p.stages[i]; !near(said.ReadBytes, used.ReadBytes) || !near(said.FetchBytes, used.FetchBytes) || !near(said.KeepBytes, used.KeepBytes) {
					t.Errorf("%s: declared %+v, but used %+v", edges, said, used)
				}
			}
		}
	}
}

func TestNeighboursShareAllThatTheyBothFetch(t *testing.T) {
	in := record(band(1<<21, 1, 1, signal.ComplexInt8), 0, 0)
	shape := flow.Shape{Tasks: 16, TaskMemory: 1 << 30, Stored: [][]signal.Box{in.Boxes(1 << 17)}}
	p := force(t, sweeping(t, recipe.Args{Edges: recipe.Pad}, in.Meta, 1<<19), shape, layout{1, 64, 2048, true, 0})
	var mu sync.Mutex
	seen, once := map[flow.Part]bool{}, 0
	_, err := run(p, in, flowtest.Tamper{Fetched: func(_ flow.Task, parts []flow.Part, _ [][]byte) {
		mu.Lock()
		defer mu.Unlock()
		for _, part := range parts {
			if part.Stage == splitStage && (!part.Shared || !seen[part]) {
				seen[part], once = true, once+part.Bytes
			}
		}
	}})
	joins := &p.stages[p.voltageStage]
	if said := float64(joins.FetchBytes) * (1 - joins.Overlap); err != nil || math.Abs(float64(once)/said-1) > 0.05 || float64(once) > 0.85*float64(joins.FetchBytes) {
		t.Errorf("one node would fetch %d bytes of %d, and said %.0f: %v", once, joins.FetchBytes, said, err)
	}
}

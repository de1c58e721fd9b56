package subbands

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestSelfCheckStopsDamageToWhatAnyTaskFetches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		p, in := smallJob(t, recipe.Args{Output: output}, output == signal.Voltage)
		for s, stage := range p.stages {
			for i := 0; i < stage.Tasks && stage.FetchBytes > 0; i++ {
				for name, spoil := range map[string]func(data [][]byte){
					"a bit of any part":       func(data [][]byte) { part := pick(random, data...); part[random.IntN(len(part))] ^= 1 },
					"a bit of the first part": func(data [][]byte) { data[0][len(data[0])-1] ^= 1 },
					"parts swapped":           func(data [][]byte) { copy(data[len(data)-1], data[len(data)-2]) },
				} {
					_, err := run(p, in, flowtest.Tamper{Fetched: func(task flow.Task, _ []flow.Part, data [][]byte) {
						if task == (flow.Task{Stage: s, Index: i}) {
							spoil(data)
						}
					}})
					if !errors.Is(err, errs.Corrupt) {
						t.Errorf("%s, %s in task %d of %s: got %v, want a failed check", output, name, i, stage.Name, err)
					}
				}
			}
		}
	}
}

// Only one twin opens the seals of its series.
func TestDamageToEitherTwinsSeriesStopsTheJob(t *testing.T) {
	for _, bits := range []int{24, 8} {
		p, in := smallJobOf(t, signal.ComplexInt8, recipe.Args{Bits: bits}, true)
		twice := flow.Twice(p)
		for _, index := range []int{0, twice.Stages()[p.voltageStage].Twin(0)} {
			for _, junk := range []byte{0x3c, 0x7f, 0xff} { // as a scale: small, near the greatest, and NaN
				spoil := func(task flow.Task, _ []flow.Part, data [][]byte) {
					if task == (flow.Task{Stage: p.voltageStage, Index: index}) {
						part := data[len(data)/2]
						copy(part, slices.Repeat([]byte{junk}, len(part)))
					}
				}
				_, err := flowtest.Run(twice, []flowtest.Signal{in}, []signal.Meta{p.Results[0].Meta}, flowtest.Tamper{Fetched: spoil})
				if !errors.Is(err, errs.Corrupt) {
					t.Errorf("%d bits, with %#x in a series of join %d: got %v, want a failed check", bits, junk, index, err)
				}
			}
		}
	}
}

// faultyMemory is an Env whose working space goes wrong whenever it is given samples to store.
type faultyMemory struct {
	flow.Env
	flow.Writer
	largest []byte
}

func (e *faultyMemory) Scratch(n int) []byte {
	room := e.Env.Scratch(n)
	if n > len(e.largest) {
		e.largest = room
	}
	return room
}

func (e *faultyMemory) Stream(ctx context.Context, result int, box signal.Box, form packed.Form) (_ flow.Writer, err error) {
	e.Writer, err = e.Env.Stream(ctx, result, box, form)
	return e, err
}

func (e *faultyMemory) Write(samples []complex64) error {
	signal.As[float32](e.largest)[300] += 0.1 // in a filtered series, in the second batch that will be joined
	return e.Writer.Write(samples)
}

type faultyProgram struct{ flow.Program }

func (p faultyProgram) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	return p.Program.Run(ctx, task, &faultyMemory{Env: env})
}

func TestSelfCheckStopsWrongArithmetic(t *testing.T) {
	p, in := smallJob(t, recipe.Args{}, true)
	if _, err := flowtest.Run(faultyProgram{p}, []flowtest.Signal{in}, []signal.Meta{p.Results[0].Meta}, flowtest.Tamper{}); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a filtered series that changes while it waits: got %v, want a failed check", err)
	}
	for _, exchanged := range []bool{false, true} {
		p, in := smallJob(t, recipe.Args{}, exchanged)
		tables := p.tables()
		tables.split = proof.NewSplit(tables.bank, signal.Float32, 1) // as if real samples went to the kernels for complex ones
		if _, err := run(p, in, flowtest.Tamper{}); !errors.Is(err, errs.Corrupt) || !strings.Contains(err.Error(), "samples and their sub-bands") {
			t.Errorf("the wrong split: got %v, want a failed check", err)
		}
	}
}

// oneTask is a program in which one task runs otherwise.
type oneTask struct {
	flow.Program
	victim flow.Task
	other  flow.Program
}

func (p oneTask) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	if task == p.victim {
		return p.other.Run(ctx, task, env)
	}
	return p.Program.Run(ctx, task, env)
}

// A mistake of one twin's shows when they are compared, and one that both make fails the check that one of them keeps.
func TestOneOfTwoTwinsChecksAndTheOtherIsCompared(t *testing.T) {
	p, in := smallJobOf(t, signal.ComplexInt8, recipe.Args{}, true)
	alarmist, _ := smallJobOf(t, signal.ComplexInt8, recipe.Args{}, true)
	tables := alarmist.tables()
	tables.split = proof.NewSplit(tables.bank, signal.Int8, 1)
	twice := flow.Twice(p)
	fails := func(p flow.Program, cause string) bool {
		_, err := flowtest.Run(p, []flowtest.Signal{in}, []signal.Meta{alarmist.Results[0].Meta}, flowtest.Tamper{})
		return errors.Is(err, errs.Corrupt) && strings.Contains(err.Error(), cause)
	}
	for index := range 2 {
		twins := func(stage int, other flow.Program) (first, second flow.Program) {
			return oneTask{twice, flow.Task{Stage: stage, Index: index}, other}, oneTask{twice, flow.Task{Stage: stage, Index: twice.Stages()[stage].Twin(index)}, other}
		}
		if first, second := twins(splitStage, flow.Twice(alarmist)); fails(first, "their sub-bands") == fails(second, "their sub-bands") {
			t.Errorf("both twins of split %d are checked, or neither", index)
		}
		first, second := twins(splitStage+1, faultyProgram{twice})
		if index == 1 {
			first, second = second, first
		}
		if !fails(first, "their sum") || !fails(second, "twins stored different bytes") {
			t.Errorf("a mistake in a twin of join %d is not found as it should be", index)
		}
	}
}

func TestDecimationChecksItself(t *testing.T) {
	const n = 1 << 16
	for _, factor := range []int64{128, 8192} {
		c := &cut{job: &job{coding: signal.Complex64, recorded: 1}, factor: factor}
		s, work := c.newSliver(), make([]complex64, n)
		for _, distance := range []float64{0, 0.001, 1 / float64(factor), 0.3} {
			if _, _, err := s.decimate(work, record(band(n, 1, 1, signal.Complex64), 1e6, distance).Data, 5); err != nil {
				t.Errorf("a pure tone %g from the edge: %v", distance, err)
			}
		}
		first := c.decimations()[0]
		s.filters[0] = fft.NewDecimator(int(first), func(i, tap int) float64 {
			return 1.001 * float64(1-i%2*2) * c.window(0)(float64(i)/float64(first)+early-float64(tap))
		})
		if _, _, err := s.decimate(work, record(band(n, 1, 1, signal.Complex64), 0, 0).Data, 5); !errors.Is(err, errs.Corrupt) {
			t.Errorf("a filter that is slightly off: got %v, want a failed check", err)
		}
	}
}

// An offset is a tone at the edge of the band of real samples, and a long sweep takes a large factor.
func TestDecimationPassesOffsetsAndCarriers(t *testing.T) {
	const n = 1 << 16
	for _, factor := range []int64{1 << 10, 1 << 15, 1 << 18, 1 << 22} {
		for _, coding := range []signal.Coding{signal.Complex64, signal.ComplexInt8} {
			for recorded, edge := range map[int64]float64{1: 0, 2: -0.5} {
				c := &cut{job: &job{coding: coding, recorded: recorded}, factor: factor}
				s, work := c.newSliver(), make([]complex64, n)
				for _, distance := range []float64{0, 0.1 / float64(factor), 1 / float64(factor), 1.0 / 512} {
					for _, amplitude := range []float64{2, 1e6} {
						if _, _, err := s.decimate(work, record(band(n, 1, 1, coding), amplitude, edge+distance).Data, factor/3); err != nil {
							t.Errorf("factor %d, %d bits, a tone of %g at %g from the edge: %v", factor, coding.Bits, amplitude, distance, err)
						}
					}
				}
			}
		}
	}
}

func TestOneTwinOfAWholeStreamChecksAndTheOtherIsCompared(t *testing.T) {
	in := record(band(1<<12, 1, 1, signal.ComplexInt8), 0, 0)
	r, shape := resolve(t, recipe.Args{DMs: []float64{1}, Edges: recipe.Wrap}, in.Meta), flow.Shape{Tasks: 1, TaskMemory: 1 << 30}
	twice, wrong := flow.Twice(build(t, r, shape)), build(t, r, shape)
	wrong.wholeRow().Row = fft.NewRow(1 << 11)
	for twin, cause := range []string{"a row and its spectrum", "twins stored different bytes"} {
		_, err := flowtest.Run(oneTask{twice, flow.Task{Index: twin}, flow.Twice(wrong)}, []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{})
		if !errors.Is(err, errs.Corrupt) || !strings.Contains(err.Error(), cause) {
			t.Errorf("a mistake of twin %d gave %v, and not %q", twin, err, cause)
		}
	}
	if _, err := flowtest.Run(twice, []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{}); err != nil {
		t.Error(err)
	}
}

package flow_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

const tasks, each = 6, 16 // samples a task

var meta = signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: tasks * each, NChan: 1, NPol: 1}

// rotate moves a signal on by half a task, circularly. Its first stage does nothing, its
// second keeps rows, and its third streams a half of each of two tiles.
type rotate struct {
	// misbehave, if set, is given a last task's fetched parts, and says whether to skip Close.
	misbehave func([][]byte) bool
	checks    atomic.Int32
}

func (*rotate) Stages() []flow.Stage {
	return []flow.Stage{{Tasks: 1}, {Tasks: tasks, Along: true}, {Tasks: tasks, Along: true}}
}

func (*rotate) Needs(t flow.Task) []flow.Need {
	if t.Stage < 2 {
		return nil
	}
	before := (t.Index + tasks - 1) % tasks
	return []flow.Need{{To: 1}, {Stage: 1, From: before, To: before + 1}, {Stage: 1, From: t.Index, To: t.Index + 1}}
}

func (*rotate) Reads(flow.Task) []flow.Read { return nil }

func (r *rotate) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	box, proof := meta.Range(int64(t.Index)*each, int64(t.Index+1)*each), flow.Proof{byte(t.Index)}
	if t.Stage < 2 {
		return proof, env.Read(ctx, flow.Read{Box: box}, env.Keep([]int{8 * each})[0])
	}
	halves, err := env.Fetch(ctx, []flow.Part{
		{Task: flow.Task{Stage: 1, Index: (t.Index + tasks - 1) % tasks}, Offset: 4 * each, Bytes: flow.Rest},
		{Task: flow.Task{Stage: 1, Index: t.Index}, Bytes: 4 * each},
	})
	if err != nil {
		return nil, err
	}
	w, err := env.Stream(ctx, 0, box, packed.Default)
	if err != nil {
		return nil, err
	}
	for _, half := range halves {
		if err := w.Write(signal.As[complex64](bytes.Clone(half))); err != nil {
			return nil, err
		}
	}
	if r.misbehave != nil && r.misbehave(halves) {
		return proof, nil
	}
	return proof, w.Close()
}

func (r *rotate) Check(proofs [][]flow.Proof) error {
	r.checks.Add(1)
	for stage, want := range r.Stages() {
		if got := proofs[stage]; len(got) != want.Tasks || int(got[len(got)-1][0]) != want.Tasks-1 {
			return errors.New("these are not one copy's proofs")
		}
	}
	return nil
}

func run(p flow.Program, tamper flowtest.Tamper) (in, out []byte, _ error) {
	in = make([]byte, 8*meta.Samples)
	for i := range in {
		in[i] = byte(i / 8)
	}
	outcome, err := flowtest.Run(p, []flowtest.Signal{{Meta: meta, Data: in}}, []signal.Meta{meta}, tamper)
	if err != nil {
		return nil, nil, err
	}
	return in, outcome.Results[0].Data, nil
}

func TestTwiceRepeatsTheTrailingStagesApart(t *testing.T) {
	once := &rotate{}
	p := flow.Twice(once)
	if stages := p.Stages(); stages[0].Tasks != 1 || stages[1].Tasks != 2*tasks || stages[2].Tasks != 2*tasks {
		t.Fatalf("the stages are %+v", stages)
	}
	in, out, err := run(p, flowtest.Tamper{Fetched: func(task flow.Task, parts []flow.Part, _ [][]byte) {
		for _, part := range parts {
			if part.Index/tasks != task.Index/tasks {
				t.Errorf("%+v fetched the other copy's %+v", task, part)
			}
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if at := len(in) - 4*each; !bytes.Equal(out, append(in[at:], in[:at]...)) || once.checks.Load() != 2 {
		t.Errorf("after %d checks the result is %v", once.checks.Load(), out)
	}
}

func TestPositionsSpanTheAxisLessItsMargins(t *testing.T) {
	stage := flow.TwiceStages([]flow.Stage{{Tasks: 4, Along: true, Margins: [2]float64{0.2, 0.4}}})[0]
	for index, want := range []float64{0.25, 0.35, 0.45, 0.55, 1.25, 1.35, 1.45, 1.55} {
		if got := stage.Position(index); math.Abs(got-want) > 1e-12 || math.Abs(stage.Position(stage.Twin(index))-got) < 0.99 {
			t.Errorf("task %d is at %v, want %v, and its twin is %d", index, got, want, stage.Twin(index))
		}
	}
}

func TestBreachesOfTheContractAreFound(t *testing.T) {
	for want, misbehave := range map[string]func([][]byte) bool{
		"wrote to what it fetched": func(parts [][]byte) bool { parts[0][0]++; return false },
		"left a writer open":       func([][]byte) bool { return true },
	} {
		if _, _, err := run(&rotate{misbehave: misbehave}, flowtest.Tamper{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want that it %s", err, want)
		}
	}
	_, _, err := run(flow.Twice(&rotate{}), flowtest.Tamper{Stored: func(task flow.Task, _ signal.Box, data []byte) { data[0] = byte(task.Index) }})
	if !errors.Is(err, errs.Corrupt) {
		t.Errorf("twins that differ gave %v", err)
	}
}

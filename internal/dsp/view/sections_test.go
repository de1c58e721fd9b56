package view_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/view"
)

func TestSectionsGiveTheWholeProgramsBytes(t *testing.T) {
	wide, many := noise(signal.ComplexInt8, 16, 1, 2, 1<<20), noise(signal.ComplexInt8, -16, 8, 1, 1<<17)
	fold := recipe.Args{DMs: []float64{30}, Output: signal.Profile, Period: 0.003, Bins: 32}
	with := func(args recipe.Args, change func(*recipe.Args)) recipe.Args { change(&args); return args }
	for i, c := range []struct {
		in   flowtest.Signal
		args recipe.Args
	}{
		{wide, recipe.Args{DMs: []float64{1}}},
		{wide, recipe.Args{DMs: []float64{40, 41}, Edges: recipe.Wrap}},
		{wide, recipe.Args{DMs: []float64{3}, Selection: recipe.Selection{From: "0.004", Band: "1393:1401"}}},
		{many, recipe.Args{DMs: []float64{5}}},
		{wide, recipe.Args{DMs: []float64{30}, Output: signal.Filterbank, Average: 16}},
		{wide, recipe.Args{DMs: []float64{2, 9}, Output: signal.Filterbank, Channels: 16, Products: 4}},
		{wide, fold},
		{wide, with(fold, func(a *recipe.Args) { a.Channels, a.DMs = 16, []float64{2} })},
		{many, with(fold, func(a *recipe.Args) { a.Channels, a.Subint, a.Edges = 32, 0.01, recipe.Wrap })},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			c.args.Op = recipe.Dedisperse
			r := must(recipe.Resolve(c.args, c.in.Meta, nil))
			shape := flow.Shape{Tasks: 128, TaskMemory: 8 << 20, Seed: 1, Twice: i%2 == 1, Stored: [][]signal.Box{c.in.Boxes(c.in.Meta.Samples/13 + 1)}}
			program := must(view.Program(r.View, shape, func(shape flow.Shape) (flow.Program, error) {
				return must(method.Named(method.Subbands)).New(r, shape)
			}))
			var metas []signal.Meta
			for _, result := range r.Results {
				metas = append(metas, result.Meta)
			}
			inputs := []flowtest.Signal{c.in}
			whole := must(flowtest.Run(program, inputs, metas, flowtest.Tamper{}))
			// Passes would not cut so small a job in every way that it does a long one.
			var each, streamed []flow.Pass
			for s, stage := range program.Stages() {
				pass := flow.Pass{Stage: s, Sections: min(3, stage.Tasks)}
				if each = append(each, pass); !stage.Along || s == len(program.Stages())-1 {
					streamed = append(streamed, pass)
				}
			}
			for _, shape.Passes = range [][]flow.Pass{each, streamed, flow.Passes(program, 4, 0)} {
				if shape.Passes == nil {
					continue
				}
				cut := must(flowtest.RunSections(program, shape, inputs, metas))
				for k := range metas {
					if !bytes.Equal(cut.Results[k].Data, whole.Results[k].Data) {
						t.Errorf("passes %v change result %d", shape.Passes, k)
					}
				}
			}
		})
	}
}

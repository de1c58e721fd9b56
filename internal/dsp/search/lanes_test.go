package search_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestALongSearchOfAShortSignalIsCutByItsCoherentDMs(t *testing.T) {
	for name, c := range map[string]struct {
		meta     signal.Meta
		args     recipe.Args
		sections int
		repeated float64
	}{
		"a task has every DM": {
			signal.Meta{Samples: 1 << 24, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 32, Rate: 16e6},
			recipe.Args{DMRange: "0:597:3", Average: 1, Searching: recipe.Searching{CoherentStep: 60}}, 2, 0.5,
		},
		"a task has a few DMs": {signal.Meta{Samples: 2 * 400e6, NChan: 1, NPol: 2, FreqMHz: 600, BWMHz: 400, Rate: 400e6}, recipe.Args{DMRange: "0:200:0.05"}, 4, 0.1},
	} {
		c.meta.Kind, c.meta.Coding = signal.Voltage, signal.ComplexInt8
		r, shape := recording{Signal: flowtest.Signal{Meta: c.meta}}, flow.Shape{Tasks: 16, TaskMemory: 256 << 20}
		p := program(t, r.resolve(t, c.args), shape)
		shape.Passes = flow.Passes(p, 12, 0)
		if !slices.ContainsFunc(shape.Passes, func(pass flow.Pass) bool { return pass.Sections >= c.sections }) {
			t.Fatalf("%s: it is cut as %+v", name, shape.Passes)
		}
		var whole, cut float64
		var saved int64
		owners := make([][]int, len(p.Stages()))
		for i, stage := range p.Stages() {
			whole, owners[i] = whole+stage.Seconds, make([]int, stage.Tasks)
		}
		for number := range flow.Sections(shape.Passes) {
			section := flow.NewSection(p, shape, number)
			for _, stage := range section.Stages() {
				cut, saved = cut+stage.Seconds, saved+stage.StoreBytes
			}
			for _, share := range section.Shares() {
				for task := share.From; task < share.To; task++ {
					owners[share.Stage][task]++
				}
			}
		}
		if all := slices.Concat(owners...); slices.Min(all) != 1 || slices.Max(all) != 1 {
			t.Errorf("%s: a task is in the shares of %d to %d sections", name, slices.Min(all), slices.Max(all))
		}
		if cut > (1+c.repeated)*whole || saved > 8<<20 {
			t.Errorf("%s: sections take %.0f s for %.0f, and store %d bytes", name, cut, whole, saved)
		}
	}
}

func TestSectionsOfCoherentDMsGiveTheBytesOfTheWholeSearch(t *testing.T) {
	for _, c := range []struct {
		channels int
		output   signal.Kind
		dms      string
	}{{1, signal.Pulses, "0:100:0.04"}, {64, signal.Pulses, "0:100:1"}, {4, signal.Series, "0:100:10"}} {
		r := record(c.channels, 2, slices.Concat(bursts, sparks)...)
		job := r.resolve(t, usual(func(a *recipe.Args) { a.Output, a.DMRange = c.output, c.dms }))
		shape := flow.Shape{Tasks: 16, TaskMemory: 24 << 20, Seed: 2, Twice: true}
		want, p := r.run(t, job, shape).Results[0], program(t, job, shape)
		last := len(p.Stages()) - 1
		shape.Passes = []flow.Pass{{Stage: 0, Sections: 1}, {Stage: last, Sections: 2, ByLanes: true}}
		if c.output == signal.Pulses {
			shape.Passes[1].Stage--
			shape.Passes = append(shape.Passes, flow.Pass{Stage: last, Sections: 1})
		}
		out, err := flowtest.RunSections(p, shape, []flowtest.Signal{r.Signal}, []signal.Meta{want.Meta})
		if check(t, err); !bytes.Equal(out.Results[0].Data, want.Data) {
			t.Errorf("%+v: sections give other bytes than the whole job", c)
		}
	}
}

func TestALongSearchOfOneCoherentDMHasCheckpoints(t *testing.T) {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 24, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 32, Rate: 16e6}
	r, args := recording{Signal: flowtest.Signal{Meta: m}}, recipe.Args{DMRange: "0:600:3", Average: 1, Searching: recipe.Searching{CoherentStep: 1000}}
	var broken error
	if flow.Passes(program(t, r.resolve(t, args), flow.Shape{Tasks: 16, TaskMemory: 256 << 20}), 12, 1<<30) == nil {
		broken = errors.New("it runs whole")
	}
	knownbug.Expect(t, "A search of one coherent DM can ignore `--checkpoint`", broken)
}

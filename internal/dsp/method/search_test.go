package method_test

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func wideband(nchan int, samples int64) signal.Meta {
	return signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: nchan, NPol: 1, FreqMHz: 1400, BWMHz: 400, Rate: 400e6 / float64(nchan)}
}

// allocated returns the MiB that some work allocates in all.
func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}

func TestPlanningASearchTakesLittleMemory(t *testing.T) {
	for dms, in := range map[string]signal.Meta{"0:0.0255:0.0001": wideband(4096, 256), "0.0625:64:0.0625": wideband(1, 1<<28)} {
		mib := allocated(func() {
			r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMRange: dms, Output: signal.Filterbank}, in, nil)
			if err != nil {
				t.Fatal(err)
			}
			p, err := method.All[0].Program(r, flow.Shape{Tasks: 16, TaskMemory: 128 << 20})
			if err != nil {
				t.Fatal(err)
			}
			p.Needs(flow.Task{Stage: len(p.Stages()) - 1})
		})
		if mib > 32 {
			t.Errorf("%d channels of %d samples took %d MiB", in.NChan, in.Samples, mib)
		}
	}
}

func TestASearchPastALimitIsRefusedBeforeItTakesMemory(t *testing.T) {
	for _, c := range []struct {
		in    signal.Meta
		args  recipe.Args
		limit string
	}{
		{wideband(16384, 256), recipe.Args{}, "channels times DMs is 8388608"},
		{wideband(8192, 256), recipe.Args{Output: signal.Profile, Period: 1e-3}, "channels times DMs is 4194304"},
		{wideband(1, 1<<20), recipe.Args{Output: signal.Filterbank, Channels: 65536}, "channels times DMs"},
		{wideband(1, 1<<34), recipe.Args{}, "samples times DMs"},
	} {
		var err error
		c.args.Op, c.args.DMRange = recipe.Dedisperse, "0:0.1023:0.0001"
		if mib := allocated(func() { _, err = recipe.Resolve(c.args, c.in, nil) }); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), c.limit) || mib > 4 {
			t.Errorf("%d channels of %d samples took %d MiB, and gave %v", c.in.NChan, c.in.Samples, mib, err)
		}
	}
}

func TestASearchOfTooManyTasksIsRefused(t *testing.T) {
	in := wideband(64, 1<<26)
	r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMRange: "0:102.3:0.1"}, in, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range method.All {
		if _, err := m.Program(r, flow.Shape{Tasks: 16, TaskMemory: 16 << 20, Stored: [][]signal.Box{{in.Range(0, in.Samples)}}}); !errors.Is(err, flow.ErrSearchTooLarge) {
			t.Errorf("by %s: got %v", m.Name, err)
		}
	}
}

func TestATaskIsBilledForEachWriterThatItKeepsOpen(t *testing.T) {
	const dms = 1000
	in := wideband(1, 1<<15)
	r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMRange: "0.000001:0.001:0.000001"}, in, nil)
	if err != nil {
		t.Fatal(err)
	}
	m, err := method.Named("transpose")
	if err != nil {
		t.Fatal(err)
	}
	p, err := m.Program(r, flow.Shape{Tasks: 64, TaskMemory: 256 << 20, Stored: [][]signal.Box{{in.Range(0, in.Samples)}}})
	if err != nil {
		t.Fatal(err)
	}
	if last := p.Stages()[len(p.Stages())-1]; len(r.Results) != dms || last.Memory < dms*64<<10 {
		t.Errorf("a task of %s, with a writer for each of %d results, is billed %d MiB", last.Name, len(r.Results), last.Memory>>20)
	}
}

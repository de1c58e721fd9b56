package method_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAFoldAtManyDMsSavesNoMoreThanItsInputAndResultAllow(t *testing.T) {
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 22, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
	job, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMRange: "60:69.99:0.01", Output: signal.Profile, Period: 0.001, Subint: 1, Bins: 64}, input, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, err := method.All[0].Program(job, flow.Shape{Tasks: 16, TaskMemory: 256 << 20})
	if err != nil {
		t.Fatal(err)
	}
	passes, stages := flow.Passes(p, 20, 1<<30), p.Stages()
	if flow.Sections(passes) < 2 {
		t.Fatalf("the fold is cut as %+v", passes)
	}
	var saved int64
	for _, pass := range passes {
		saved += stages[pass.Stage].KeepBytes
	}
	var broken error
	if allowed := 4*input.Samples + 3*stages[len(stages)-1].StoreBytes; saved > allowed {
		broken = fmt.Errorf("it saves %d bytes, and may save %d", saved, allowed)
	}
	knownbug.Expect(t, "Checkpoints of a short job at many DMs take more disk than is reserved", broken)
}

package method

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAFoldOfAJoinHasTasksThatCanRunWhereEachMemberIs(t *testing.T) {
	const members, batch = 26, 1 << 21
	in := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 64 * batch, NChan: members, NPol: 2, FreqMHz: 1200, BWMHz: 416, Rate: 16e6}
	var stored []signal.Box
	for i := range int64(64 * members) {
		stored = append(stored, signal.Box{Streams: 2, To: batch}.Moved(2*int(i%members), i/members*batch))
	}
	r := resolved(t, recipe.Args{Op: recipe.Dedisperse, DMs: []float64{10}, Output: signal.Profile, Period: 0.005, Channels: 416}, in)
	program, err := All[0].Program(r, flow.Shape{Tasks: 32, TaskMemory: 1 << 28, Stored: [][]signal.Box{stored}})
	if err != nil {
		t.Fatal(err)
	}
	first := program.Stages()[0]
	if box := program.Reads(flow.Task{Index: first.Tasks / 2})[0].Box; first.Along || box.Streams != 2 || box.Len() > batch*5/4 {
		t.Errorf("a task of %+v reads %+v", first, box)
	}
}

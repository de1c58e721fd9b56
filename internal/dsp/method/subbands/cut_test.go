package subbands

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func TestBoxesAreJoinedOnlyWithNeighboursInTheirRun(t *testing.T) {
	var boxes []signal.Box
	for i := range int64(11) {
		boxes = append(boxes, signal.Box{Streams: 2, From: i, To: i + 1})
	}
	byStream := []signal.Box{{Streams: 1, To: 1}, {Stream: 1, Streams: 1, To: 1}, {Streams: 1, From: 1, To: 2}, {Stream: 1, Streams: 1, From: 1, To: 2}}
	for _, c := range []struct {
		boxes      []signal.Box
		runs, most int
		lengths    []int64
	}{
		{boxes, 2, 4, []int64{3, 3, 3, 2}},
		{boxes, 3, 4, []int64{4, 4, 3}},
		{boxes[:2], 0, 4, []int64{1, 1}},
		{boxes[:2], 5, 4, []int64{1, 1}},
		{slices.Concat(boxes[:2], boxes[5:7]), 1, 4, []int64{2, 2}},
		{byStream, 1, 4, []int64{1, 1, 1, 1}},
	} {
		var lengths []int64
		for _, box := range joinBoxes(c.boxes, c.runs, c.most) {
			lengths = append(lengths, box.Len())
		}
		if !slices.Equal(lengths, c.lengths) {
			t.Errorf("%d boxes in %d runs were joined into lengths %v, not %v", len(c.boxes), c.runs, lengths, c.lengths)
		}
	}
}

// remembering is a program whose tasks show their digests to a function.
type remembering struct {
	flow.Program
	flow.Env
	see func(box signal.Box, kind any, digest []byte)
}

func (p remembering) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	p.Env = env
	return p.Program.Run(ctx, task, p)
}

func (p remembering) Digest(rows []flow.Read, kind any, digests [][]byte, compute func() error) error {
	err := compute()
	for i, read := range rows {
		p.see(read.Box, kind, digests[i])
	}
	return err
}

// A task that is run again must keep the same tiles, whether or not its node remembers the digests.
func TestAnIngestAndEveryCutMakeTheSameDigests(t *testing.T) {
	for _, coding := range []signal.Coding{signal.ComplexInt8, signal.Float32} {
		in := record(band(1<<20, 1, 2, coding), 3, 1e-5)
		boxes, r := in.Boxes(in.Meta.Samples/6&^1), resolve(t, recipe.Args{DMs: []float64{70}}, in.Meta)
		boxes = append(boxes[:5], in.Meta.Range(boxes[5].From, in.Meta.Samples))
		for factor, shape := range map[int64]flow.Shape{1 << 13: {Tasks: 24, TaskMemory: 1 << 30}, 1 << 14: {Tasks: 1, TaskMemory: 1 << 30}, 1 << 16: {Tasks: 8, TaskMemory: 12 << 20}} {
			shape.Stored, shape.PairedRuns = [][]signal.Box{boxes}, 1
			p := force(t, r, shape, layout{1, 128, 2048, true, factor})
			var seen atomic.Int32
			outcome, err := flowtest.Run(remembering{Program: p, see: func(box signal.Box, kind any, digest []byte) {
				rows := make([]byte, coding.BoxBytes(box))
				_ = in.Read(t.Context(), box, rows) // the box is within the signal
				if ingestKind, want := Digest(coding, box, rows); kind != ingestKind || !bytes.Equal(digest, want) {
					t.Errorf("%v: the digest of %+v is not the ingest's", p, box)
				}
				seen.Add(1)
			}}, []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{})
			if err != nil || p.factor != factor || int(seen.Load()) != len(boxes) {
				t.Fatalf("%v made %d digests: %v", p, seen.Load(), err)
			}
			if report, err := reference.Verify(t.Context(), r, 0, in.Read, nil, outcome.Results[0].Read); err != nil || report.Err() != nil {
				t.Errorf("%v: %+v, %v", p, report, err)
			}
		}
	}
}

func TestPaddingIsNeitherSplitNorFetched(t *testing.T) {
	for _, c := range []struct {
		meta signal.Meta
		args recipe.Args
	}{
		{band(1<<19, 1, 1, signal.ComplexInt8), recipe.Args{DMs: []float64{1500}}},
		{band(1<<19+1, 1, 2, signal.Int8), recipe.Args{DMs: []float64{-9000}}},
		{band(1<<18, 2, 1, signal.Complex64), recipe.Args{DMs: []float64{1400, 900}, Reference: recipe.Channel}},
		{band(1<<18, 3, 1, signal.ComplexInt8), recipe.Args{DMs: []float64{1000}}},
	} {
		c.args.Edges = recipe.Pad
		in := record(c.meta, 3, 1e-5)
		p := force(t, resolve(t, c.args, c.meta), flow.Shape{Tasks: 8, TaskMemory: 1 << 30}, layout{1, 64, 1024, true, 0})
		verify(t, p, in)
		covered, samples := int64(p.splits)*p.splitFrames*p.step, c.meta.Samples/p.recorded
		if c.meta.NChan < 3 && covered > samples*4/3 { // three channels have other shifts, and so other padding
			t.Errorf("%v: the splits cover %d samples, of which %d were recorded", p, covered, samples)
		}
	}
}

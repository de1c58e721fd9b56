package subbands

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// burst is a stream that is silent but for some samples. It runs only the tasks whose tiles are asked for.
type burst struct {
	*program
	at      int64
	samples []byte
	tiles   map[flow.Task][][]byte
	// out has the result's samples in box.
	box signal.Box
	out []complex64
}

// burstTask is the flow.Env of one of its tasks.
type burstTask struct {
	flow.Env
	*burst
	task    flow.Task
	written int64 // the next sample of the result
}

func (b *burst) run(ctx context.Context, task flow.Task) error {
	if piece := b.piece(task.Index % b.pieces); task.Stage == decimateStage && piece.Overlap(b.input()) == 0 {
		_, n := b.decimated(piece.From, piece.To)
		b.tiles[task] = [][]byte{make([]byte, proof.SealBytes+8*n)}
		proof.Seal(b.tiles[task][0], decimateStage, task.Index, 0)
		return nil
	}
	_, err := b.Run(ctx, task, &burstTask{burst: b, task: task})
	return err
}

func (b *burst) input() signal.Box { return b.Input.Range(b.at, b.at+int64(len(b.samples)/2)) }

func (e *burstTask) Scratch(n int) []byte { return fft.Aligned[byte](n) }
func (e *burstTask) Free()                {}

func (e *burstTask) Read(_ context.Context, r flow.Read, dst []byte) error {
	clear(dst)
	signal.Copy(dst, r.Box, e.samples, e.input(), 2)
	return nil
}

func (e *burstTask) Keep(sizes []int) [][]byte {
	for _, size := range sizes {
		e.tiles[e.task] = append(e.tiles[e.task], e.Scratch(size))
	}
	return e.tiles[e.task]
}

// Fetch keeps only the parts of splits, since a join needs a little of very many.
func (e *burstTask) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	data, byTask := make([][]byte, len(parts)), map[flow.Task][]int{}
	for i, part := range parts {
		byTask[part.Task] = append(byTask[part.Task], i)
	}
	for task, wanted := range byTask {
		if e.tiles[task] == nil {
			if err := e.run(ctx, task); err != nil {
				return nil, err
			}
		}
		for _, i := range wanted {
			tile := e.tiles[task][parts[i].Tile]
			from, to, _ := parts[i].Within(len(tile))
			data[i] = slices.Clone(tile[from:to])
		}
		if task.Stage == splitStage {
			delete(e.tiles, task)
		}
	}
	return data, nil
}

func (e *burstTask) Stream(_ context.Context, _ int, box signal.Box, _ packed.Form) (flow.Writer, error) {
	e.written = box.From
	return e, nil
}

func (e *burstTask) Write(samples []complex64) error {
	end := e.written + int64(len(samples))
	signal.Copy(signal.As[byte](e.out), e.box, signal.As[byte](samples), e.Input.Range(e.written, end), 8)
	e.written = end
	return nil
}

func (e *burstTask) Close() error { return nil }

// The edge series of the longest stream is thinned by 2^21, and its times pass 32 bits by far. The
// other stream is so long too that what rings round its ends is under the tolerance.
func TestABurstComesOutOfTheLongestStreamAsOutOfAShorter(t *testing.T) {
	const margin = 1 << 20
	samples := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(samples)
	var results [2][]complex64
	for i, length := range []int64{1 << 33, recipe.MaxLength} {
		meta := band(length, 1, 1, signal.ComplexInt8)
		r := sweeping(t, recipe.Args{Edges: recipe.Wrap}, meta, margin)
		b := &burst{program: build(t, r, flow.Shape{Tasks: 512, TaskMemory: 256 << 20}), at: length/8*7 + 12345, samples: samples, tiles: map[flow.Task][][]byte{}}
		b.box, b.out = meta.Range(b.at-margin, b.at+margin), make([]complex64, 2*margin)
		for task := range b.voltageTasks() {
			if b.part(task).Boxes[0].Overlap(b.box) > 0 {
				if err := b.run(t.Context(), flow.Task{Stage: b.voltageStage, Index: task}); err != nil {
					t.Fatal(err)
				}
			}
		}
		results[i] = b.out
	}
	var in, out, wrong float64
	for _, v := range samples {
		in += float64(int8(v)) * float64(int8(v))
	}
	power := func(x complex64) float64 { return float64(real(x)*real(x) + imag(x)*imag(x)) }
	for i, x := range results[1] {
		out, wrong = out+power(x), wrong+power(x-results[0][i])
	}
	if math.Abs(out/in-1) > 1e-3 || !(math.Sqrt(wrong/out) < 2e-6) {
		t.Errorf("%g of the energy came out, with a difference of %g", out/in, math.Sqrt(wrong/out))
	}
}

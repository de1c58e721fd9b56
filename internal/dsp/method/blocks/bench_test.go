package blocks

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// bare runs tasks one by one on pooled memory, and throws results away.
type bare struct {
	flow.Env
	in      flowtest.Signal
	task    flow.Task
	tiles   map[flow.Task][][]byte
	buffers []*memory.Buffer
	waited  time.Duration // for reads
}

func (e *bare) Scratch(n int) []byte {
	e.buffers = append(e.buffers, memory.Get(n))
	return e.buffers[len(e.buffers)-1].Bytes
}

func (e *bare) Read(ctx context.Context, r flow.Read, dst []byte) error {
	defer func(start time.Time) { e.waited += time.Since(start) }(time.Now())
	return e.in.Read(ctx, r.Box, dst)
}

func (e *bare) Fetch(_ context.Context, parts []flow.Part) (tiles [][]byte, _ error) {
	for _, part := range parts {
		tiles = append(tiles, e.tiles[part.Task][part.Tile])
	}
	return tiles, nil
}

func (e *bare) Keep(sizes []int) (tiles [][]byte) {
	for _, size := range sizes {
		tiles = append(tiles, make([]byte, size))
	}
	e.tiles[e.task] = tiles
	return tiles
}

func (e *bare) Store(context.Context, int, signal.Box, []byte) error { return nil }

// BenchmarkJob reports each stage's arithmetic in nanoseconds an input sample,
// beside what the stage declared.
func BenchmarkJob(b *testing.B) {
	const samples = 1 << 26
	eight := []float64{100, 101, 102, 103, 104, 105, 106, 107}
	for _, tc := range []struct {
		name           string
		channels, pols int
		args           recipe.Args
	}{
		{"sweep 2^20", 1, 1, recipe.Args{DMs: dmFor(1 << 20)}},
		{"sweep 2^14", 1, 1, recipe.Args{DMs: dmFor(1 << 14)}},
		{"512 streams", 256, 2, recipe.Args{DMs: []float64{0.3}}},
		{"one filterbank", 1, 2, recipe.Args{DMs: eight[:1], Output: signal.Filterbank, Channels: 256, Average: 64}},
		{"eight filterbanks", 1, 2, recipe.Args{DMs: eight, Output: signal.Filterbank, Channels: 256, Average: 64}},
	} {
		b.Run(tc.name, func(b *testing.B) {
			meta := band(samples/int64(tc.channels*tc.pols), tc.channels, tc.pols, signal.ComplexInt8)
			p := build(b, resolve(b, tc.args, meta), flow.Shape{Tasks: 32, TaskMemory: 256 << 20, Stored: stored(meta)})
			b.Logf("block %d, factor %d, %d groups, %d segments", p.block, p.factor, len(p.groups), p.segments)
			env, spent := &bare{in: record(meta, 0, 0), tiles: map[flow.Task][][]byte{}}, make([]time.Duration, len(p.stages))
			for b.Loop() {
				for s, stage := range p.stages {
					start := time.Now()
					for i := range stage.Tasks {
						env.task = flow.Task{Stage: s, Index: i}
						if _, err := p.Run(b.Context(), env.task, env); err != nil {
							b.Fatal(err)
						}
						for _, buffer := range env.buffers {
							buffer.Release()
						}
						env.buffers = nil
					}
					spent[s], env.waited = spent[s]+time.Since(start)-env.waited, 0
				}
			}
			for s, stage := range p.stages {
				b.ReportMetric(float64(spent[s])/float64(b.N)/samples, stage.Name)
				b.ReportMetric(stage.Seconds*1e9/samples, stage.Name+"-declared")
			}
		})
	}
}

func BenchmarkNew(b *testing.B) {
	for name, meta := range map[string]signal.Meta{"one stream": band(1<<30, 1, 1, signal.ComplexInt8), "512 streams": band(1<<24, 256, 2, signal.ComplexInt8)} {
		recipe, shape := resolve(b, recipe.Args{DMs: []float64{10}}, meta), flow.Shape{Tasks: 1024, TaskMemory: 256 << 20, Stored: stored(meta)}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				build(b, recipe, shape)
			}
		})
	}
}

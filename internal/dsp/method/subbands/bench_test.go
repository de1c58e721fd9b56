package subbands

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

var benchLayout = flag.String("layout", "", "time this step, block and whether series are exchanged, as in 128,2048,true, and not the chosen ones")

// bare runs one task on pooled memory, and throws its results away.
type bare struct {
	flow.Env
	in            flowtest.Signal
	task          flow.Task
	tiles         [][][][]byte // by stage, task and tile
	scratch, kept []*memory.Buffer
	waited        time.Duration // for reads
}

func (e *bare) Scratch(n int) []byte {
	e.scratch = append(e.scratch, memory.Get(n))
	return e.scratch[len(e.scratch)-1].Bytes
}

func (e *bare) Free() {}

func (e *bare) Read(ctx context.Context, r flow.Read, dst []byte) error {
	defer func(start time.Time) { e.waited += time.Since(start) }(time.Now())
	return e.in.Read(ctx, r.Box, dst)
}

func (e *bare) Fetch(_ context.Context, parts []flow.Part) (data [][]byte, _ error) {
	for _, part := range parts {
		tile := e.tiles[part.Stage][part.Index][part.Tile]
		from, to, _ := part.Within(len(tile))
		data = append(data, tile[from:to])
	}
	return data, nil
}

func (e *bare) Keep(sizes []int) (tiles [][]byte) {
	for _, size := range sizes {
		e.kept = append(e.kept, memory.Get(size))
		tiles = append(tiles, e.kept[len(e.kept)-1].Bytes)
	}
	e.tiles[e.task.Stage][e.task.Index] = tiles
	return tiles
}

func (e *bare) Store(context.Context, int, signal.Box, []byte) error { return nil }

func (e *bare) Stream(_ context.Context, _ int, box signal.Box, form packed.Form) (flow.Writer, error) {
	return flowtest.Discard(box, form), nil
}

// runBare runs a program on every core, a stage at a time, and adds up each stage's time.
func runBare(b *testing.B, p *program, in flowtest.Signal, spent []atomic.Int64) {
	var tiles [][][][]byte
	envs := make([]bare, runtime.GOMAXPROCS(0))
	for s, stage := range p.stages {
		tiles = append(tiles, make([][][]byte, stage.Tasks))
		var cores sync.WaitGroup
		var next atomic.Int64
		for core := range envs {
			cores.Go(func() {
				e := &envs[core]
				for i := int(next.Add(1) - 1); i < stage.Tasks; i = int(next.Add(1) - 1) {
					*e = bare{in: in, task: flow.Task{Stage: s, Index: i}, tiles: tiles, kept: e.kept}
					start := time.Now()
					if _, err := p.Run(b.Context(), e.task, e); err != nil {
						b.Error(err)
					}
					spent[s].Add(int64(time.Since(start) - e.waited))
					release(e.scratch)
				}
			})
		}
		cores.Wait()
	}
	for _, e := range envs {
		release(e.kept)
	}
}

func release(buffers []*memory.Buffer) {
	for _, buffer := range buffers {
		buffer.Release()
	}
}

// BenchmarkJob reports each stage's arithmetic in nanoseconds a sample on a core, beside what the job declared.
func BenchmarkJob(b *testing.B) {
	const samples = 1 << 27
	one := band(samples, 1, 1, signal.ComplexInt8)
	for _, tc := range []struct {
		name   string
		meta   signal.Meta
		sweep  int
		output signal.Kind
	}{
		{"one", one, 10, signal.Voltage}, {"one", one, 14, signal.Voltage}, {"one", one, 17, signal.Voltage},
		{"one", one, 20, signal.Voltage}, {"one", one, 22, signal.Voltage}, {"one", one, 25, signal.Voltage},
		{"one", one, 28, signal.Voltage},
		{"prime", band(samples-39, 1, 1, signal.ComplexInt8), 25, signal.Voltage},
		{"real", band(samples, 1, 1, signal.Int8), 25, signal.Voltage},
		{"power", band(samples/2, 1, 2, signal.ComplexInt8), 22, signal.Filterbank},
		{"64channels", band(samples/128, 64, 2, signal.ComplexInt8), 13, signal.Voltage},
		{"4096channels", band(samples/8192, 4096, 2, signal.ComplexInt8), 2, signal.Voltage},
	} {
		b.Run(fmt.Sprint(tc.name, "-", tc.sweep), func(b *testing.B) {
			meta := tc.meta
			r := sweeping(b, recipe.Args{Edges: recipe.Wrap, Output: tc.output}, meta, float64(int(1)<<tc.sweep))
			shape := flow.Shape{Tasks: 32, TaskMemory: 256 << 20, Stored: stored(meta)}
			p := build(b, r, shape)
			if l := (layout{channels: p.groups[0].channels}); *benchLayout != "" {
				if _, err := fmt.Sscanf(*benchLayout, "%d,%d,%t", &l.step, &l.block, &l.exchanged); err != nil {
					b.Fatal(err)
				}
				p = force(b, r, shape, l)
			}
			b.Log(p)
			noise := record(band(1<<20, 1, 1, meta.Coding), 0, 0).Data
			in := flowtest.Signal{Meta: meta, Data: bytes.Repeat(noise, samples>>20)[:meta.Coding.BoxBytes(meta.Range(0, meta.Samples))]}
			spent := make([]atomic.Int64, len(p.stages))
			runBare(b, p, in, make([]atomic.Int64, len(spent))) // for the pages
			for b.Loop() {
				runBare(b, p, in, spent)
			}
			var all, declared float64
			for s, stage := range p.stages {
				each := float64(spent[s].Load()) / float64(b.N) / samples
				all, declared = all+each, declared+1e9*stage.Seconds/samples
				b.ReportMetric(each, stage.Name)
			}
			b.ReportMetric(all, "all")
			b.ReportMetric(declared, "declared")
		})
	}
}

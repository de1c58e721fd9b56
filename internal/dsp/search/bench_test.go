package search_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// BenchmarkAgainstItsFilterbank times a whole search on one core, and the same filterbank with nothing stored.
func BenchmarkAgainstItsFilterbank(b *testing.B) {
	const samples = 1 << 27
	noise, random := make([]byte, 4*samples), rand.New(rand.NewPCG(1, 1))
	for i := range noise {
		noise[i] = byte(int8(16 * random.NormFloat64()))
	}
	for _, c := range []struct {
		name, dms         string
		channels, average int
		mhz, band, width  float64
	}{
		{"frb", "0:1000:1", 1024, 4, 1400, 64, 0.016},
		{"low", "21:21.996:0.004", 256, 2, 135, 6.25, 0.021},
		{"micro", "56.4:57.035:0.005", 64, 1, 1400, 64, 256e-6},
	} {
		b.Run(c.name, func(b *testing.B) {
			m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: 1, NPol: 2, FreqMHz: c.mhz, BWMHz: c.band, Rate: 1e6 * c.band}
			r := recording{Signal: flowtest.Signal{Meta: m, Data: noise}}
			job := r.resolve(b, recipe.Args{DMRange: c.dms, Channels: c.channels, Average: c.average, Searching: recipe.Searching{MaxWidth: c.width, CoherentStep: 1000}})
			timeAlone(b, job, r.Signal) // fresh pages cost more than the arithmetic
			var whole, filterbank float64
			for b.Loop() {
				whole += timeAlone(b, job, r.Signal)
				filterbank += timeAlone(b, job.Search.Filterbank, r.Signal)
			}
			b.ReportMetric(filterbank/float64(b.N), "filterbank-s")
			b.ReportMetric(whole/filterbank, "times")
		})
	}
}

// timeAlone returns the seconds that a job's tasks take, one after another.
func timeAlone(b *testing.B, job *recipe.Recipe, input flowtest.Signal) float64 {
	p, began := program(b, job, usualShape), time.Now()
	env := &bareEnv{input: input, tiles: map[flow.Task][][]byte{}}
	for stage, s := range p.Stages() {
		for index := range s.Tasks {
			env.task = flow.Task{Stage: stage, Index: index}
			_, err := p.Run(b.Context(), env.task, env)
			check(b, err)
			env.Free()
		}
	}
	env.scratch = env.kept
	defer env.Free()
	return time.Since(began).Seconds()
}

// bareEnv is the world of tasks that share one node, which stores nothing.
type bareEnv struct {
	flow.Env
	input         flowtest.Signal
	task          flow.Task
	tiles         map[flow.Task][][]byte
	scratch, kept []*memory.Buffer
}

func (e *bareEnv) Scratch(bytes int) []byte {
	e.scratch = append(e.scratch, memory.Get(bytes))
	return e.scratch[len(e.scratch)-1].Bytes
}

func (e *bareEnv) Free() {
	for _, buffer := range e.scratch {
		buffer.Release()
	}
	e.scratch = nil
}

func (e *bareEnv) Read(ctx context.Context, r flow.Read, dst []byte) error {
	return e.input.Read(ctx, r.Box, dst)
}

func (e *bareEnv) Fetch(_ context.Context, parts []flow.Part) (data [][]byte, _ error) {
	for _, part := range parts {
		data = append(data, e.tiles[part.Task][part.Tile])
	}
	return data, nil
}

func (e *bareEnv) Keep(sizes []int) [][]byte {
	total := 0
	for _, size := range sizes {
		total += size + 7
	}
	buffer := memory.Get(total)
	e.kept = append(e.kept, buffer)
	room := buffer.Bytes
	for _, size := range sizes {
		e.tiles[e.task], room = append(e.tiles[e.task], room[:size]), room[(size+7)&^7:]
	}
	return e.tiles[e.task]
}

func (*bareEnv) Store(context.Context, int, signal.Box, []byte) error { return nil }

package transpose

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// benchEnv has a node's memory, but reads that only copy and stores that do nothing.
type benchEnv struct {
	flow.Env
	noise   [2][]byte    // by input
	tiles   [][][][]byte // by stage, task and tile
	task    flow.Task
	scratch []*memory.Buffer
	kept    []*memory.Buffer
}

func (e *benchEnv) Scratch(n int) []byte {
	e.scratch = append(e.scratch, memory.Get(n))
	return e.scratch[len(e.scratch)-1].Bytes
}

func (e *benchEnv) Read(_ context.Context, r flow.Read, dst []byte) error {
	for len(dst) > 0 { // from a new place each time, or most of the spectrum would be zero
		dst = dst[copy(dst, e.noise[r.Input][8*rand.IntN(1<<17):]):]
	}
	return nil
}

func (e *benchEnv) Fetch(_ context.Context, parts []flow.Part) (tiles [][]byte, _ error) {
	for _, part := range parts {
		tiles = append(tiles, e.tiles[part.Stage][part.Index][part.Tile])
	}
	return tiles, nil
}

func (e *benchEnv) Keep(sizes []int) (tiles [][]byte) {
	total := 0
	for _, size := range sizes {
		total += (size + 7) &^ 7
	}
	e.kept = append(e.kept, memory.Get(total))
	free := e.kept[len(e.kept)-1].Bytes
	for _, size := range sizes {
		tiles, free = append(tiles, free[:size]), free[(size+7)&^7:]
	}
	e.tiles[e.task.Stage][e.task.Index] = tiles
	return append([][]byte(nil), tiles...)
}

func (e *benchEnv) Store(context.Context, int, signal.Box, []byte) error { return nil }

func (e *benchEnv) Free() {}

func (e *benchEnv) Stream(_ context.Context, _ int, box signal.Box, form packed.Form) (flow.Writer, error) {
	return flowtest.Discard(box, form), nil
}

func release(buffers *[]*memory.Buffer) {
	for _, b := range *buffers {
		b.Release()
	}
	*buffers = nil
}

func cpuTime(b *testing.B) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}

// benchmark reports each stage's least CPU time, in ns a sample.
func benchmark(b *testing.B, p *program) {
	e := &benchEnv{noise: [2][]byte{record(signal.ComplexInt8, 1<<20, 1, 1, noise(1, 20)).Data, record(signal.Complex64, 1<<18, 1, 1, noise(2, 1)).Data}}
	least := make([]time.Duration, len(p.stages))
	for b.Loop() {
		e.tiles = nil
		for s, stage := range p.stages {
			e.tiles = append(e.tiles, make([][][]byte, stage.Tasks))
			start := cpuTime(b)
			for i := range stage.Tasks {
				e.task = flow.Task{Stage: s, Index: i}
				if _, err := p.Run(b.Context(), e.task, e); err != nil {
					b.Fatal(err)
				}
				release(&e.scratch)
			}
			if took := cpuTime(b) - start; least[s] == 0 || took < least[s] {
				least[s] = took
			}
		}
		release(&e.kept)
	}
	samples := float64(p.recipe.Input.Samples) * float64(p.recipe.Input.Streams())
	var all, said float64
	for s, stage := range p.stages {
		b.ReportMetric(float64(least[s])/samples, string(rune('0'+s))+"-"+stage.Name)
		all, said = all+float64(least[s]), said+stage.Seconds*1e9
	}
	b.ReportMetric(all/samples, "all")
	b.ReportMetric(said/samples, "said")
}

func BenchmarkStages(b *testing.B) {
	trim := dedisperse(recipe.Trim, 1)
	for _, c := range []struct {
		name         string
		args         recipe.Args
		samples      int64
		nchan, tasks int
	}{
		{"2^26", trim, 1 << 26, 1, 64},
		{"2^28", trim, 1 << 28, 1, 64},
		{"2^28 wide", trim, 1 << 28, 1, 600},
		{"awkward", trim, 75 << 20, 1, 64},
		{"streams", trim, 1 << 16, 1024, 64},
		{"four DMs", dedisperse(recipe.Trim, 1, 2, 3, 4), 1 << 26, 1, 64},
		{"fft", recipe.Args{Op: recipe.FFT}, 1 << 26, 1, 64},
		{"ifft", recipe.Args{Op: recipe.IFFT}, 1 << 26, 1, 64},
		{"filter", recipe.Args{Op: recipe.Filter}, 1 << 26, 1, 64},
		{"rough filter", recipe.Args{Op: recipe.Filter}, 1024 * 16381, 1, 64},
		{"prime fft", recipe.Args{Op: recipe.FFT}, 15<<20 + 7, 1, 64},
		{"prime", dedisperse(recipe.Wrap, 1), 15<<20 + 7, 1, 64},
	} {
		b.Run(c.name, func(b *testing.B) {
			benchmark(b, plan(b, c.args, signal.ComplexInt8, c.samples, c.nchan, flow.Shape{Tasks: c.tasks}))
		})
	}
	b.Run("real", func(b *testing.B) { benchmark(b, plan(b, trim, signal.Int8, 1<<27, 1, flow.Shape{Tasks: 64})) })
}

func BenchmarkNew(b *testing.B) {
	in := record(signal.ComplexInt8, 0, 1, 2, nil)
	in.Meta.Samples = 1 << 33
	recipe, err := recipe.Resolve(dedisperse(recipe.Trim, 100), in.Meta, nil)
	shape := flow.Shape{Tasks: 1200, TaskMemory: 128 << 20, Stored: [][]signal.Box{in.Boxes(2 << 20)}}
	for b.Loop() && err == nil {
		_, err = New(recipe, shape)
	}
	if err != nil {
		b.Fatal(err)
	}
}

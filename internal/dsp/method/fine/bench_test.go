package fine

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

var tried = flag.String("layouts", "", "time the layouts that match this, as BANDSxLENGTH, and not the model's choice")

// benchEnv serves one run of random bytes as every stream. It keeps nothing.
type benchEnv struct {
	flow.Env
	size    int64 // of a sample
	buffers []*memory.Buffer
}

var benchBytes = sync.OnceValue(func() []byte {
	data := memory.Get(1 << 30).Bytes
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:1<<20])
	for n := 1 << 20; n < len(data); n *= 2 {
		copy(data[n:], data[:n])
	}
	return data
})

func (e *benchEnv) Scratch(n int) []byte {
	e.buffers = append(e.buffers, memory.Get(n))
	return e.buffers[len(e.buffers)-1].Bytes
}

func (e *benchEnv) Read(_ context.Context, r flow.Read, dst []byte) error {
	copy(dst, benchBytes()[(r.Box.From*e.size+int64(r.Box.Stream)*(1<<29+1<<23))%(1<<30-1<<26):])
	return nil
}

func (e *benchEnv) Keep(sizes []int) (tiles [][]byte) {
	for _, n := range sizes {
		tiles = append(tiles, e.Scratch(n))
	}
	return tiles
}

// BenchmarkDetect runs the first stage on all processors, for 2^28 samples of 400 MHz. It reports
// nanoseconds on one core for each sample of one polarisation, beside what the model expects.
func BenchmarkDetect(b *testing.B) {
	const samples, slow, fast = 1 << 28, 0.0894, 0.001558
	benchBytes()
	for _, c := range []struct {
		name   string
		args   recipe.Args
		change func(*signal.Meta)
	}{
		{"dm10x512", profile(512, 1024, 4, slow, 10), nil},
		{"dm71x512", profile(512, 1024, 4, slow, 71), nil},
		{"dm500x512", profile(512, 1024, 4, slow, 500), nil},
		{"dm10x64", profile(64, 1024, 4, slow, 10), nil},
		{"dm71x64", profile(64, 1024, 4, slow, 71), nil},
		{"dm500x64", profile(64, 1024, 4, slow, 500), nil},
		{"dm71x16", profile(16, 1024, 4, slow, 71), nil},
		{"dm71x4096", profile(4096, 1024, 4, slow, 71), nil},
		{"filterbank", filterbank(512, 0, 1, 71), nil},
		{"millisecond", profile(512, 1024, 4, fast, 71), nil},
		{"channelised", profile(512, 1024, 4, slow, 71), func(m *signal.Meta) { m.NChan, m.Samples, m.Rate = 64, samples/64, 400e6/64 }},
		{"onePol", profile(512, 1024, 1, slow, 71), func(m *signal.Meta) { m.NPol = 1 }},
		{"real", profile(512, 1024, 4, slow, 71), func(m *signal.Meta) { m.Coding, m.Samples, m.Rate = signal.Int8, 2*samples, 800e6 }},
		{"octave", profile(512, 1024, 4, slow, 10), func(m *signal.Meta) { m.FreqMHz = 600 }},
	} {
		meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}
		if c.change != nil {
			c.change(&meta)
		}
		r, err := recipe.Resolve(c.args, meta, nil)
		if err != nil {
			b.Fatal(err)
		}
		name := func(l layout) string { return fmt.Sprintf("%dx%d", l.bands, l.length()) }
		choices := [][]layout{slices.Collect(layouts(r))}
		if wanted := regexp.MustCompile("^(" + *tried + ")$"); *tried != "" {
			choices = slices.Collect(slices.Chunk(slices.DeleteFunc(choices[0], func(l layout) bool { return !wanted.MatchString(name(l)) }), 1))
		}
		for _, choice := range choices {
			if p, err := choose(r, flow.Shape{Tasks: 2 * runtime.GOMAXPROCS(0), TaskMemory: 256 << 20}, choice); err == nil {
				b.Run(c.name+"/"+name(p.layout), func(b *testing.B) { benchmarkDetect(b, p, samples*float64(meta.NPol)) })
			}
		}
	}
}

func benchmarkDetect(b *testing.B, p *program, samples float64) {
	cores := runtime.GOMAXPROCS(0)
	run := func() {
		var tasks errgroup.Group
		tasks.SetLimit(cores)
		for i := range p.stages[0].Tasks {
			tasks.Go(func() error {
				env := &benchEnv{size: p.recipe.Input.Coding.Bytes(1)}
				_, err := p.Run(b.Context(), flow.Task{Index: i}, env)
				for _, buffer := range env.buffers {
					buffer.Release()
				}
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			b.Fatal(err)
		}
	}
	var before, after syscall.Rusage
	run()
	for _ = syscall.Getrusage(syscall.RUSAGE_SELF, &before); b.Loop(); {
		run()
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N)/samples, "ns/sample")
	b.ReportMetric(1e9*p.stages[0].Seconds/samples, "modelled")
	b.ReportMetric(float64(2*p.halo)/float64(p.frames), "lost")
	b.ReportMetric(float64(p.stages[0].Tasks), "tasks")
}

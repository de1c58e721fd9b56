package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// dedispersion is a job of the real methods, on an 8-bit signal of 2^log2 samples in all.
type dedispersion struct {
	log2, channels, dms int
	dm                  float64 // the first
	output              signal.Kind
	place               mirror
}

func (d dedispersion) on(t testing.TB, nodes []load.Report) Request {
	log2, channels, output := d.log2, d.channels, d.output
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << log2 / int64(channels), NChan: channels, NPol: 1,
		FreqMHz: 1400, BWMHz: 400, Rate: 400e6 / float64(channels),
	}
	args := recipe.Args{Op: recipe.Dedisperse, Output: output}
	if output == signal.Profile {
		args.Period, args.Channels = 0.0894, max(512, channels)
	}
	for k := range d.dms {
		args.DMs = append(args.DMs, d.dm+float64(k)/8)
	}
	rec, err := recipe.Resolve(args, meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := job{log2, 2, 0, false, d.place}.on(nodes, Auto)
	var stored []signal.Box
	for k, batch := int64(0), meta.Samples/int64(len(r.Pieces)); k < meta.Samples; k += batch {
		stored = append(stored, signal.Box{Streams: channels, From: k, To: k + batch})
	}
	r.Stages = func(name string, shape flow.Shape) ([]flow.Stage, error) {
		m, _ := method.Named(name)
		shape.Stored = [][]signal.Box{stored}
		program, err := m.New(rec, shape)
		if err != nil {
			return nil, err
		}
		return proof.WithAmplitudes(program, rec).Stages(), nil
	}
	return r
}

// Nearly all the time and memory of planning goes on building programs.
func TestPlanningBuildsFewPrograms(t *testing.T) {
	for _, d := range []dedispersion{{36, 1, 1, 71, signal.Voltage, even}, {30, 1, 64, 10, signal.Profile, even}} {
		r, built := d.on(t, rentedMachines(75)), map[string]int{}
		stages := r.Stages
		r.Stages = func(method string, shape flow.Shape) ([]flow.Stage, error) {
			built[method]++
			return stages(method, shape)
		}
		if choose(t, r); built[Transpose] > 4 || built[Blocks] > 16 {
			t.Errorf("2^%d samples at %d DMs: it built %v", d.log2, d.dms, built)
		}
	}
}

func BenchmarkRealJobs(b *testing.B) {
	for _, c := range [][4]int{{1000, 28, 1, 1}, {1000, 33, 1, 1}, {75, 30, 1, 16}, {75, 30, 1, 64}, {75, 30, 4096, 1}, {75, 30, 4096, 16}, {75, 30, 4096, 64}} {
		for _, output := range []signal.Kind{signal.Voltage, signal.Profile} {
			b.Run(fmt.Sprintf("%dnodes/2^%d/%dchannels/%dDMs/%s", c[0], c[1], c[2], c[3], output), func(b *testing.B) {
				r := dedispersion{c[1], c[2], c[3], 10, output, even}.on(b, rentedMachines(c[0]))
				for b.Loop() {
					choose(b, r)
				}
			})
		}
	}
}

// BenchmarkPopularSignal plans a job on a short signal as it is stored on a thousand nodes, with caches on offer.
func BenchmarkPopularSignal(b *testing.B) {
	inRuns := func(k, _ int, _ *rand.Rand) [2]int { return [2]int{k / 2, (k/2 + 1) % 32} }
	r := dedispersion{28, 1, 1, 2, signal.Voltage, inRuns}.on(b, rentedMachines(1000))
	r.Caching.Widest, r.Uses, r.Caching.Reuses = 32, 100, 100
	for b.Loop() {
		choose(b, r)
	}
}

func BenchmarkLongJobs(b *testing.B) {
	for _, c := range [][2]int{{36, 4096}, {39, 1}, {42, 1}} {
		for _, output := range []signal.Kind{signal.Voltage, signal.Profile} {
			b.Run(fmt.Sprintf("2^%d/%dchannels/%s", c[0], c[1], output), func(b *testing.B) {
				r := dedispersion{c[0], c[1], 1, 71, output, even}.on(b, rentedMachines(75))
				for b.Loop() {
					choose(b, r)
				}
			})
		}
	}
}

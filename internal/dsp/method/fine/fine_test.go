package fine

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

var cases = flag.Int("cases", 60, "random jobs to try")

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

// randomJob draws a small job, which may not be a valid one.
func randomJob(seed uint64) job {
	random := rand.New(rand.NewPCG(seed, 2))
	coding := pick(random, signal.ComplexInt8, signal.ComplexInt8, signal.Complex64, signal.Int8, signal.Float32,
		signal.Coding{Bits: 2, Levels: twoBits}, signal.Coding{Bits: 2, Complex: true, Levels: twoBits})
	nchan, npol, frame := pick(random, 1, 1, 1, 2, 5), pick(random, 1, 2, 2), pick(random, 2, 4, 8, 16, 64, 64, 128, 256)
	samples := pick(random, 1<<14, 3<<14, 1<<16, 500+random.Int64N(5000), 20000+random.Int64N(60000)) * 2 / coding.Values()
	w := noise(seed, 20).plus(pick(random, tone(0, 0), tone(60, random.Float64()), pulse(1e4, random.Int64N(samples))))
	j := job{input: record(coding, samples, nchan, npol, w), shape: flow.Shape{Tasks: pick(random, 1, 3, 8, 100), Seed: seed}}
	m := &j.input.Meta
	m.FreqMHz, m.BWMHz = pick(random, 1400.0, 1400, 24), pick(random, m.BWMHz, -m.BWMHz)

	// This DM sweeps the band by about its length.
	whole := float64(samples) / m.Rate / recipe.DispersionConstant / (math.Pow(m.FreqMHz-8, -2) - math.Pow(m.FreqMHz+8, -2))
	edges := pick(random, recipe.Trim, recipe.Trim, recipe.Pad, recipe.Wrap)
	if edges == recipe.Wrap {
		whole *= pick(random, 1.0, 7)
	}
	dms := []float64{0.8 * whole * random.Float64(), 0.1 * whole, 0}[:pick(random, 1, 1, 1, 3)]
	products := pick(random, 1, npol*npol)
	if j.args = filterbank(nchan*frame, pick(random, 1, 3, 8, 50), products, dms...); random.IntN(2) == 0 {
		seconds, bins := float64(frame*nchan)/16e6, pick(random, 2, 16, 50)
		j.args = profile(nchan*frame, bins, products, seconds*float64(bins)*pick(random, 1, 1.37, 9.3, 200), dms...)
		j.args.Subint = seconds * pick(random, 0.0, 0, 37, 1000)
	}
	j.args.Edges, j.args.Reference = edges, pick(random, "", "", recipe.Channel, fmt.Sprint(m.FreqMHz+8.5))
	if random.IntN(10) == 0 {
		m.Dedispersed = &signal.Dedispersion{DM: 0.3 * whole, ReferenceMHz: m.FreqMHz, Constant: recipe.DispersionConstant}
	}
	if random.IntN(4) == 0 {
		from := random.Int64N(samples / 2)
		j.gaps = []signal.Gap{{Stream: random.IntN(m.Streams()), Streams: 1, From: from, To: from + 1 + random.Int64N(samples/3)}}
	}
	j.kind = pick(random, nil, kinds["whole"], kinds["split"], kinds["joined"])
	return j
}

func TestRandomJobsMatchTheReference(t *testing.T) {
	for seed := range uint64(*cases) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for draw := seed << 16; ; draw++ {
				j := randomJob(draw)
				p, err := j.build()
				if err == nil {
					j.verify(t, p)
					return
				}
				if !errors.Is(err, errs.Invalid) {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestLongSweepsAndManyChannels(t *testing.T) {
	for _, c := range []struct {
		channels int
		dm       float64
		kind     string
	}{{512, 1000, "whole"}, {512, 1000, "split"}, {1024, 300, "split"}, {8, 1000, "joined"}, {128, 1000, "joined"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			j := noisyJob(profile(c.channels, 32, 1, 0.02, c.dm), c.kind)
			j.input = record(signal.ComplexInt8, 1<<20, 1, 1, noise(2, 20).plus(tone(20, 0.31)))
			j.verify(t, j.mustBuild(t))
		})
	}
}

func TestTasksShareTheChannelsIfMemoryIsShort(t *testing.T) {
	padded := filterbank(1024, 3, 4, 20, -5)
	padded.Edges = recipe.Pad
	for _, j := range []job{
		{args: padded, input: record(signal.ComplexInt8, 1<<17, 1, 2, noise(5, 20)), gaps: []signal.Gap{{Streams: 2, From: 9000, To: 70000}}},
		{args: profile(2048, 4, 1, 0.01, 100), input: record(signal.Int8, 1<<18, 2, 2, noise(6, 20))},
	} {
		j.shape = flow.Shape{Tasks: 1, TaskMemory: 4 << 20}
		if _, err := j.build(); err == nil {
			t.Fatalf("%v fits without sharing", j)
		}
		j.shape.Frugal = true
		j.verify(t, j.mustBuild(t))
	}
}

func TestTheMostChannelsFitASmallTask(t *testing.T) {
	for _, log2 := range []int{18, 30, 33} {
		j := job{args: filterbank(recipe.MaxChannels, 1, 1, 10), input: record(signal.ComplexInt8, 0, 1, 2, nil)}
		j.input.Meta.Samples, j.shape = 1<<log2, flow.Shape{Tasks: 256, TaskMemory: 64 << 20, Frugal: true}
		j.mustBuild(t)
	}
}

// A tone gives every frame the same power, so all the roundings of a float32 sum would go one way.
func TestLongSumsStayExact(t *testing.T) {
	for _, args := range []recipe.Args{profile(2, 2, 1, 4/16e6, 0), profile(2, 2, 1, 40/16e6, 0), filterbank(2, 1<<19, 1, 0)} {
		j := job{args: args, input: record(signal.Complex64, 1<<20, 1, 1, tone(1.1, 0.25)), shape: flow.Shape{Tasks: 1}}
		j.verify(t, j.mustBuild(t))
	}
}

// readCounter counts a task's reads.
type readCounter struct {
	flow.Env
	reads int
}

func (e *readCounter) Read(context.Context, flow.Read, []byte) error {
	e.reads++
	return nil
}

func (*readCounter) Scratch(n int) []byte { return make([]byte, n) }

func TestShortRowsOfManyChannelsAreReadTogether(t *testing.T) {
	j := job{args: filterbank(256, 4, 1, 5), input: record(signal.ComplexInt8, 1<<13, 64, 2, noise(7, 20)), shape: flow.Shape{Tasks: 1}}
	p, counter := j.mustBuild(t), &readCounter{}
	reads := []flow.Read{{Box: j.input.Meta.Range(0, 1<<13)}}
	env := p.inGroups(counter, reads)
	for stream := range 128 {
		if err := env.Read(t.Context(), flow.Read{Box: signal.Box{Stream: stream, Streams: 1, From: 10, To: 20}}, make([]byte, 20)); err != nil {
			t.Fatal(err)
		}
	}
	if counter.reads != 1 {
		t.Errorf("128 short rows took %d reads", counter.reads)
	}
	j.shape.Tasks = 3 // only some stretches lie within the signal, and are one box
	j.verify(t, j.mustBuild(t))
}

func TestMergingAndRegions(t *testing.T) {
	input := record(signal.ComplexInt8, 1<<20, 2, 1, noise(3, 20))
	subints := profile(32, 64, 1, 2e-4, 100, 5)
	subints.Subint = 0.002
	for i, args := range []recipe.Args{profile(32, 64, 1, 2e-4, 100), subints, filterbank(32, 1, 1, 100, 5)} {
		j := job{args: args, input: input, shape: flow.Shape{Tasks: 256, TaskMemory: 1 << 20}, kind: kinds["whole"]}
		p := j.mustBuild(t)
		if last := p.stages[len(p.stages)-1]; i == 0 && len(p.stages) < 3 || i == 2 && !last.Along {
			t.Errorf("%v has the stages %+v", j, p.stages)
		}
		j.verify(t, p)
	}
}

func TestAMillisecondPulsarByPolyco(t *testing.T) {
	for kind := range kinds {
		j := noisyJob(profile(map[bool]int{true: 16, false: 64}[kind == "joined"], 256, 4, 0, 20), kind)
		j.input = record(signal.ComplexInt8, 1<<19, 1, 2, noise(4, 20))
		j.input.Meta.Start, j.args.Polyco = signal.FromMJD(60000, 43200), polyco
		j.verify(t, j.mustBuild(t))
	}
}

const polyco = `1937+21    25-Feb-23  120000.00   60000.50100000000            71.020000 -0.300 -6.000
     12345678.250000  641.928222000000    7   60    3  1400.000
  1.00000000000000000e-03  2.00000000000000000e-01  3.00000000000000000e-03
`

// A program for hours of samples is as quick to build as any, and its tasks are no larger.
func TestMemoryIsBoundedAtAnyLength(t *testing.T) {
	subints := profile(512, 1024, 4, 0.0016, 71)
	subints.Subint = 10
	for _, args := range []recipe.Args{profile(512, 1024, 4, 0.0016, 71), subints, filterbank(4096, 8, 1, 500), profile(64, 1024, 4, 1.3, 500)} {
		j := job{args: args, input: record(signal.ComplexInt8, 1, 1, 2, noise(1, 1)), shape: flow.Shape{Tasks: 512, TaskMemory: 256 << 20}}
		j.input.Meta.Samples, j.input.Meta.BWMHz, j.input.Meta.Rate = 1<<40, 400, 400e6
		p := j.mustBuild(t)
		for i, s := range p.stages {
			if needs := p.Needs(flow.Task{Stage: i, Index: s.Tasks / 2}); s.Memory > j.shape.TaskMemory || len(needs) > 8 {
				t.Errorf("%v: %+v needs %v", j, s, needs)
			}
		}
	}
}

func TestALayoutIsPricedAsItFitsInMemory(t *testing.T) {
	seconds := func(memory int64) float64 {
		j := job{args: filterbank(4096, 8, 1, 167, 500, 833, 1167, 1500, 1833), input: record(signal.ComplexInt8, 1, 1, 2, noise(1, 1)), shape: flow.Shape{Tasks: 4096, TaskMemory: memory}}
		j.args.Reference, j.args.Edges = recipe.Channel, recipe.Pad
		j.input.Meta.Samples, j.input.Meta.FreqMHz, j.input.Meta.BWMHz, j.input.Meta.Rate = 1800*400e6, 1400, 400, 400e6
		return j.mustBuild(t).stages[0].Seconds
	}
	if cramped, roomy := seconds(256<<20), seconds(1<<30); cramped > 1.5*roomy {
		t.Errorf("the modelled work is %.0f s in small tasks, and %.0f s in large ones", cramped, roomy)
	}
}

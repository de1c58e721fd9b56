package fine

import (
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

package detect_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/transpose"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

var cases = flag.Int("cases", 40, "random wrapped jobs to try")

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

// A sweep that wraps meets each gap once a lap, and a gap at an end meets the other end.
func TestWrappedGapsMatchReference(t *testing.T) {
	for seed := range uint64(*cases) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			c := pick(random, signal.Complex64, signal.Complex64, signal.Float32)
			nchan, npol, samples := pick(random, 1, 1, 2, 4), pick(random, 1, 2), pick(random, 2048, 1500+4*random.Int64N(500))
			var gaps []signal.Gap
			for range pick(random, 1, 1, 2, 5) {
				g := signal.Gap{Streams: nchan * npol, From: max(0, random.Int64N(samples+200)-200)}
				if g.To = min(samples, g.From+pick[int64](random, 1, 77, 600, 1500)); random.IntN(3) == 0 {
					g.Stream, g.Streams = random.IntN(g.Streams), 1
				}
				gaps = append(gaps, g)
			}
			in, method := record(c, nchan, npol, samples, steady, gaps...), pick(random, bySubbands, transpose.New)
			// A DM of 1 sweeps a channel by 130 samples.
			draw := func() recipe.Args {
				return recipe.Args{DMs: []float64{pick(random, 0.0, 1, -3, 15, 60) * random.Float64()}, Edges: recipe.Wrap, Reference: pick(random, "", "", recipe.Channel, "403", "398")}
			}
			products := pick(random, 1, npol*npol)
			if random.IntN(3) == 0 {
				in, products = in.run(t, method, draw()), 1
			}
			args := draw()
			args.Channels, args.Products = pick(random, 1, nchan, 2*nchan, 16*nchan), products
			if args.Output, args.Average = signal.Filterbank, pick(random, 1, 5, 20); random.IntN(2) == 0 {
				args.Output, args.Average, args.Period, args.Bins, args.Subint = signal.Profile, 0, 0.00031, 8, pick(random, 0, 0.0005)
			}
			in.run(t, method, args)
		})
	}
}

package method

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func TestDerotationMatchesTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for n := range 24 {
		in := noisy(2, 20_000, []float64{32, -32}[random.IntN(2)])
		in.Meta.Header = map[string]string{"FD_POLN": []string{"LIN", "CIRC"}[random.IntN(2)], "FD_HAND": []string{"1", "-1"}[random.IntN(2)]}
		if random.IntN(3) == 0 {
			in.Meta.Coding, in.Meta.Samples, in.Meta.Rate = signal.Int8, 2*in.Meta.Samples, 2*in.Meta.Rate
		}
		if random.IntN(3) == 0 {
			in.Meta.Coding.Bits, in.Meta.Coding.Levels = 2, []float32{-3, -1, 1, 3}
			values := make([]float32, len(in.Data))
			in.Meta.Coding.Decode(values, in.Data, 0)
			in.Data = signal.As[byte](values)
		}
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1}, Edges: []string{recipe.Trim, recipe.Pad, recipe.Wrap}[random.IntN(3)]}
		args.Polarimetry = recipe.Polarimetry{RM: -2e5, FeedGain: []float64{0.8}, FeedPhase: []float64{40, -100}[:1+random.IntN(2)], FeedDelay: []float64{30, 700}}
		if channels := []int{0, 2, 16}[n%3]; channels > 0 {
			args.Output, args.Channels, args.Products, args.SK = signal.Filterbank, channels, 4, random.IntN(3) == 0
		}
		args.Selection = []recipe.Selection{{}, {}, {Band: "1402:1410"}, {From: "0.0003", Duration: 0.0005}}[n%4]
		gap := signal.Gap{Stream: 3, Streams: 1, From: 9000, To: 9500}
		gap.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), in.Meta.Coding.Plain().Bytes(1))
		for _, method := range All {
			t.Run(fmt.Sprint(n, method.Name), func(t *testing.T) {
				t.Parallel()
				r := resolved(t, args, in.Meta, gap)
				made := runAll(t, method, r, in, flow.Shape{Tasks: 1 + n, TaskMemory: 1 << 26})[0]
				if report, err := reference.Verify(t.Context(), r, 0, in.Read, nil, made.Read); err != nil || report.Err() != nil {
					t.Errorf("%+v of %+v: %+v, %v", args, in.Meta, report, err)
				}
			})
		}
	}
}

func resolved(t *testing.T, args recipe.Args, in signal.Meta, gaps ...signal.Gap) *recipe.Recipe {
	t.Helper()
	r, err := recipe.Resolve(args, in, nil)
	if err == nil && gaps != nil {
		err = r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			return signal.ClipGaps(nil, gaps, box), nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

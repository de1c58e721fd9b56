package method

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Twins of such jobs may run on unlike processors, and must store the same bytes.
func TestBothX86WidthsGiveTheSameBitsWhereThatIsClaimed(t *testing.T) {
	if fft.Width() < 8 {
		t.Skip("narrower kernels round products differently")
	}
	var sums []string
	for n, args := range []recipe.Args{
		{Op: recipe.FFT},
		{Op: recipe.IFFT},
		{Op: recipe.Dedisperse, DMs: []float64{0.1, 3}},
		{Op: recipe.Dedisperse, DMs: []float64{20}, Edges: recipe.Wrap},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Selection: recipe.Selection{From: "0.0003", Duration: 0.0005}},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Polarimetry: recipe.Polarimetry{RM: -2e5}},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Selection: recipe.Selection{Band: "1402:1410"}},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Output: signal.Filterbank, Channels: 2},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Output: signal.Filterbank, Channels: 64},
		{Op: recipe.Dedisperse, DMs: []float64{1}, Output: signal.Profile, Channels: 16, Period: 0.0003},
	} {
		for _, samples := range []int64{1 << 15, 20_011} {
			in := noisy(2, samples, 32)
			in.Meta.Header = map[string]string{"FD_POLN": "LIN", "FD_HAND": "1"}
			if args.Op == recipe.IFFT {
				in = runAll(t, All[1], resolved(t, recipe.Args{Op: recipe.FFT}, in.Meta), in, flow.Shape{Tasks: 2, TaskMemory: 1 << 26})[0]
			}
			r := resolved(t, args, in.Meta)
			for _, method := range All {
				if !AnyWidth(r) || len(args.DMs) == 0 && !method.AllToAll {
					continue
				}
				for _, made := range runAll(t, method, r, in, flow.Shape{Tasks: 1 + n, TaskMemory: 1 << 26}) {
					sums = append(sums, fmt.Sprintln(n, samples, method.Name, xxh3.Hash(made.Data)))
				}
			}
		}
	}
	if len(sums) < 24 {
		t.Fatalf("only %d results were made", len(sums))
	}
	ffttest.SameAt256Bits(t, fmt.Sprint(sums))
}

func TestEveryWidthOfVectorCutsAJobAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 18))
	var cuts []uint64
	for n := range 60 {
		nchan := 1 << random.IntN(4)
		in := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1<<20 + random.Int64N(1<<22), NChan: nchan, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6 / float64(nchan)}
		args := []recipe.Args{
			{Op: recipe.Dedisperse},
			{Op: recipe.Dedisperse, Output: signal.Filterbank, Channels: 8 << random.IntN(6)},
			{Op: recipe.Dedisperse, Output: signal.Profile, Channels: 8 << random.IntN(6), Period: 0.003},
			{Op: recipe.Search},
		}[n%4]
		args.DMs, args.SK = []float64{100 * random.Float64()}, n%5 == 0
		shape := flow.Shape{Tasks: 1 + random.IntN(40), TaskMemory: 1 << 27, Stored: [][]signal.Box{flowtest.Signal{Meta: in}.Boxes(1 << 19)}}
		for _, method := range All {
			if program, err := method.Program(resolved(t, args, in), shape); err == nil {
				cuts = append(cuts, flow.CutOf(program))
			}
		}
	}
	if len(cuts) < 100 {
		t.Fatalf("only %d programs were built", len(cuts))
	}
	ffttest.SameInOtherWidths(t, fmt.Sprint(cuts))
}

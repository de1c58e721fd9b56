package method

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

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

package detect

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestRunsPutEachFrameInTheBinOfItsPhase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 20, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6}
	for i := range 200 {
		bins := 1 + random.IntN(40)
		frames := float64(2 + random.IntN(30)) // in a bin
		if i%2 == 0 {
			frames += random.Float64()
		}
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Output: signal.Profile, Bins: bins, Period: frames * float64(bins) / meta.Rate, Subint: 1e-3 * (1 + random.Float64())}
		r, err := recipe.Resolve(args, meta, nil)
		if err != nil {
			t.Fatal(err)
		}
		f := r.Results[0].Detection.Fold
		at := cursor{frame: random.Int64N(1000), fold: f}
		for frame := at.frame; frame < 6000; {
			room, most := 1+random.IntN(50), 1+random.Int64N(1000)
			samples, lengths, end := make([]int64, room), make([]int32, room), frame+most
			n := at.runs(samples, lengths, most)
			for k, sample := range samples[:n] {
				for range lengths[k] {
					phase, _, _ := f.Piece(frame)
					if want := frame/f.Subint*int64(bins) + int64(f.Bin(phase)); sample != want {
						t.Fatalf("case %d: frame %d went to sample %d, not %d", i, frame, sample, want)
					}
					frame++
				}
			}
			if frame != at.frame || frame > end || frame < end && n < room {
				t.Fatalf("case %d: %d runs of %d ended at frame %d of %d, and the cursor is at %d", i, n, room, frame, end, at.frame)
			}
		}
	}
}

package weight

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestStripesShareOutTheGapsAndEachReadsOnlyItsOwn(t *testing.T) {
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 4096, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6}
	var want []signal.Gap
	for at := int64(0); at < 4090; at += 7 {
		want = append(want, signal.Gap{Streams: 1, From: at, To: at + 5, Inherited: true})
	}
	r, err := recipe.Resolve(recipe.Args{Op: recipe.FFT}, meta, nil)
	read := 0
	if err == nil {
		err = r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			some := signal.ClipGaps(nil, want, box)
			read += len(some)
			return some, nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, first := range []signal.Box{{Stride: 64, Run: 8}, {Stride: 90, Run: 30, Offset: -100}, {Stride: 6000, Run: 1000, Offset: 6500}} {
		var got []signal.Gap
		read, first.Streams, first.To = 0, 1, meta.Samples
		for box := first; box.Offset < first.Offset+first.Stride; box.Offset += box.Run {
			some, err := Inherited(t.Context(), r, 0, box)
			if got = append(got, some...); err != nil {
				t.Fatal(err)
			}
		}
		if got = signal.MergeGaps(got); !slices.Equal(got, want) || read > len(want)+10 {
			t.Errorf("stripes like %+v read %d gaps and keep %d, of %d", first, read, len(got), len(want))
		}
	}
}

package search_test

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestWild16BitSamplesSpoilNoSearch(t *testing.T) {
	clean := record(1, 2, bursts[2])
	for name, c := range map[string]struct {
		values, apart int
		change        func(*recipe.Args)
	}{
		"many":                   {100, 2002, func(*recipe.Args) {}},
		"a few, and a stop band": {5, 2002, func(a *recipe.Args) { a.ZapBand = carrierBand }},
		"two, and a narrow band": {2, 2, func(a *recipe.Args) { a.Band, a.Channels = "399.5:400.5", 32 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := clean.floats()
			values := signal.As[float32](r.Data) // as 16 bits are read
			for i, v := range clean.Data {
				values[i] = float32(int8(v))
			}
			for i := range c.values {
				values[1_601_000+(i-c.values/2)*c.apart] = 32767
			}
			r.Meta.Coding.Bits = 16
			args := usual(func(a *recipe.Args) { a.DMRange, a.From = "48:52:2", "0.39"; c.change(a) })
			r.expect(t, r.run(t, r.resolve(t, args), usualShape).Results[0], bursts[2])
			args.Output, args.DMRange = signal.Series, "0:0:1"
			job := r.resolve(t, args)
			series := r.run(t, job, usualShape).Results[0]
			if peak := slices.Max(signal.As[float32](series.Data)); peak > 6 {
				t.Errorf("the undispersed series has a spike of %.0f deviations", peak)
			}
			check(t, r.verify(t, job, series))
		})
	}
}

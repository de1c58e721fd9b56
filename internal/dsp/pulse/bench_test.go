package pulse

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// BenchmarkSearch times all that follows the filterbank, on one core, with boxcars of up to 256 samples.
func BenchmarkSearch(b *testing.B) {
	for _, c := range []struct {
		name, dms         string
		channels, average int
		samples           int64
		mhz, band         float64
	}{
		{"1001x65536x1024", "0:1000:1", 1024, 4, 1 << 16, 1400, 64},
		{"250x262144x256", "21:21.996:0.004", 256, 2, 1 << 18, 135, 6.25},
		{"128x1048576x64", "56.4:57.035:0.005", 64, 1, 1 << 20, 1400, 64},
		{"2562x32768x4096", "0:333:0.13", 4096, 8, 1 << 15, 1400, 400},
	} {
		b.Run(c.name, func(b *testing.B) {
			options := recipe.Searching{MaxWidth: 256e-6 * float64(c.channels*c.average) / c.band, CoherentStep: 1000}
			s := newSearch(b, recipe.Args{DMRange: c.dms, Channels: c.channels, Average: c.average, Searching: options}, c.samples,
				func(m *signal.Meta) { m.FreqMHz, m.BWMHz, m.Rate = c.mhz, c.band, 1e6*c.band })
			f, room := noise(s, 1), memory.Get(1<<30)
			defer room.Release()
			l := f.levels(b, 2048)
			for b.Loop() {
				f.fillLevels(b, l, 2048)
				if rows, _ := search(b, s, l, 8, func(n int) []byte { return room.Bytes[:n] }); len(rows) > 0 {
					b.Fatalf("noise gave %+v", rows)
				}
			}
			var model float64
			for _, batch := range s.Batches {
				model += Work{s, batch, 0, s.Samples}.Seconds()
			}
			b.ReportMetric(model, "modelled-s")
		})
	}
}

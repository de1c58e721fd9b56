package format

import (
	"math/cmplx"
	"strings"
	"testing"
)

// Each of these made-up recordings has a trait of real ones, and an array of what it holds.
func TestRecordingsWithAwkwardTraits(t *testing.T) {
	band := Overrides{FreqMHz: 1400, BWMHz: 0.256}
	rated, pols, mixed := band, band, band
	rated.Rate, pols.Rate, mixed.Rate, pols.NPol, mixed.Threads = 512000, 512000, 512000, 2, []int{1}
	for _, c := range []struct {
		file, array string
		overrides   Overrides
		start       string
		lost        int
	}{
		{"guppi-2bit.raw", "guppi-2bit", Overrides{}, "01:00:09.9999744Z", 0},
		{"guppi-pktstart.raw", "guppi", Overrides{}, "01:00:00Z", 0},
		{"guppi-float16.raw", "guppi-float16", Overrides{}, "01:00:00Z", 0},
		{"guppi-zeroed.raw", "guppi-zeroed", Overrides{}, "01:00:00Z", 512},
		{"guppi-pktsize0.raw", "guppi", Overrides{}, "01:00:00Z", 0},
		{"guppi-junk.raw", "guppi", Overrides{}, "01:00:00Z", 0},
		{"dada-lowcbf.dada", "dada-lowcbf", Overrides{Layout: "lowcbf"}, "05:06:07Z", 0},
		{"dada-boreas.dada", "dada-boreas", Overrides{}, "05:06:07Z", 0},
		{"dada-lfaasp.dada", "dada-lfaasp", Overrides{}, "05:06:07Z", 0},
		{"dada-order.dada", "dada-order", Overrides{Layout: "time-pol-channel"}, "05:06:07Z", 0},
		{"vdif-edv4.vdif", "vdif-edv4", Overrides{FreqMHz: 1400, BWMHz: 2, Rate: 1e6}, "00:16:40Z", 600},
		{"vdif-rate.vdif", "vdif-rate", band, "00:16:40.99Z", 1024},
		{"vdif-slip.vdif", "vdif-slip", rated, "00:16:40Z", 512},
		{"vdif-pols.vdif", "vdif-pols", pols, "00:16:40Z", 0},
		{"vdif-mixed.vdif", "vdif-mixed", mixed, "00:16:40Z", 0},
		{"vdif-fill.vdif", "vdif-fill", rated, "00:16:40.002Z", 0},
		{"vdif-32bit.vdif", "vdif-32bit", rated, "00:16:40Z", 0},
	} {
		t.Run(c.file, func(t *testing.T) {
			got := readAll(t, []string{sample(t, "../cases/"+c.file)}, c.overrides, 1000)
			want := readAll(t, []string{sample(t, "../cases/"+c.array+".npy")}, Overrides{}, 1000)
			if got.Samples != want.Samples || got.NChan != want.NChan || got.NPol != want.NPol || gapSamples(got) != c.lost || !strings.HasSuffix(got.Start.String(), c.start) {
				t.Fatalf("read as %+v, with gaps %v", got.Meta, got.gaps)
			}
			for s, stream := range want.streams {
				for i, v := range stream {
					if cmplx.Abs(complex128(got.streams[s][i]-v)) > 1e-5 {
						t.Fatalf("sample %d of stream %d is %v, want %v", i, s, got.streams[s][i], v)
					}
				}
			}
			t.Log(got.notes)
		})
	}
}

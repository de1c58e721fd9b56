package recipe

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func zapped(leave Interference, part Selection) (*Recipe, error) {
	in := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 4e6, NChan: 4, NPol: 1, FreqMHz: 1400, BWMHz: -4, Rate: 1e6, Start: signal.FromMJD(60000, 0),
	}
	return Resolve(Args{Op: Dedisperse, DMs: []float64{0}, Interference: leave, Selection: part}, in, nil)
}

func TestListsToLeaveOut(t *testing.T) {
	r, err := zapped(Interference{
		ZapBand: "1400.75:1403, 100:200",
		ZapTime: "3.5:99,2023-02-25T00:00:02Z:2023-02-25T00:00:02.5Z,mjd:60000:1.25,2.25:2.75",
	}, Selection{From: "1"})
	if err != nil {
		t.Fatal(err)
	}
	if want := []Range[int64]{{0, 250e3}, {1e6, 1.75e6}, {2.5e6, 3e6}}; !slices.Equal(r.Zap.Times, want) {
		t.Errorf("the times are %v", r.Zap.Times)
	}
	for channel, want := range [][]Range[float64]{nil, {{-0.5, -0.25}}, nil, nil} {
		if bands, whole := r.ListedBands(channel); whole != (channel == 0) || !slices.Equal(bands, want) {
			t.Errorf("channel %d has the bands %v, and whole is %v", channel, bands, whole)
		}
	}
	for _, list := range []string{"1", "2:1", "1:1", "1:", ":1", "1:2,", "NaN:1", "1:2:3", strings.Repeat("1:2,", MaxZapRanges) + "1:2"} {
		for _, leave := range []Interference{{ZapBand: list}, {ZapTime: list}} {
			if _, err := zapped(leave, Selection{}); !errors.Is(err, errs.Invalid) {
				t.Errorf("%.30v: got %v", leave, err)
			}
		}
	}
	if _, err := zapped(Interference{SK: true}, Selection{Duration: 1e-3}); !errors.Is(err, errs.Invalid) {
		t.Errorf("too short for --sk: got %v", err)
	}
}

func FuzzListsToLeaveOut(f *testing.F) {
	f.Add("1399:1400.5,-inf:1398.2", "0:1e300,mjd:60000.00001:2023-02-25T00:00:02Z")
	f.Fuzz(func(t *testing.T, bands, times string) {
		r, err := zapped(Interference{ZapBand: bands, ZapTime: times, SK: true}, Selection{})
		if err != nil {
			return
		}
		end := int64(-1)
		for _, time := range r.Zap.Times {
			if time.From <= end || time.To <= time.From || time.To > r.Input.Samples {
				t.Fatalf("the times are %v", r.Zap.Times)
			}
			end = time.To
		}
		for channel := range r.Input.NChan {
			if listed, _ := r.ListedBands(channel); slices.ContainsFunc(listed, func(b Range[float64]) bool { return !(-0.5 <= b.From && b.From < b.To && b.To <= 0.5) }) {
				t.Fatalf("channel %d has the bands %v", channel, listed)
			}
		}
	})
}

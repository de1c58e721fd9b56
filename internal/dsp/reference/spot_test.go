package reference

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestSpotCheck(t *testing.T) {
	for name, c := range map[string]struct {
		in   flowtest.Signal
		args recipe.Args
	}{
		"trimmed":       {noise(signal.ComplexInt8, 1400, -16, 1, 1, 400_001), dedisperse(100, recipe.Trim, "1405")},
		"long sweep":    {noise(signal.ComplexInt8, 1400, 400, 1, 1, 1<<19), dedisperse(500, recipe.Wrap, "")},
		"real":          {noise(signal.Int8, 1400, 16, 1, 1, 600_001), dedisperse(-20, recipe.Pad, "")},
		"short streams": {noise(signal.ComplexInt8, 1400, 16, 8, 2, 5000), dedisperse(10, recipe.Trim, "")},
	} {
		r, y := compute(t, c.args, c.in)
		stored := store(r.Results[0].Meta, y)
		check := func(seed uint64) Report {
			return must(must(newJob(r, 0, c.in.Read, nil)).spotCheck(t.Context(), stored.Read, 2, seed))
		}
		if report := check(1); report.RelL2 > 6e-8 || report.Values == 0 {
			t.Errorf("%s: %+v", name, report)
		}
		for i := 0; i < len(y); i += 1024 { // as if one column were a little wrong
			signal.As[complex64](stored.Data)[i] *= 1.001
		}
		if report := check(2); report.Err() == nil {
			t.Errorf("%s, damaged: %+v", name, report)
		}
	}
}

func TestSpotCheckOfFineChannels(t *testing.T) {
	fold := func(a recipe.Args) recipe.Args {
		a.Output, a.Channels, a.Period, a.Bins, a.Subint = signal.Profile, 16, 0.0041, 32, 0.01
		return a
	}
	bank := dedisperse(30, recipe.Pad, "channel")
	bank.Output, bank.Channels, bank.Average, bank.Products = signal.Filterbank, 32, 8, 4
	for name, c := range map[string]struct {
		in   flowtest.Signal
		args recipe.Args
	}{
		"trimmed":    {noise(signal.ComplexInt8, 1400, -16, 1, 1, 300_001), fold(dedisperse(100, recipe.Trim, ""))},
		"real":       {noise(signal.Int8, 1400, 16, 1, 1, 1<<19), fold(dedisperse(20, recipe.Wrap, ""))},
		"padded":     {noise(signal.ComplexInt8, 1400, 16, 1, 1, 300_001), fold(dedisperse(200, recipe.Pad, ""))},
		"filterbank": {noise(signal.ComplexInt8, 1400, 16, 2, 2, 1<<16), bank},
	} {
		r, y := compute(t, c.args, c.in)
		stored := store(r.Results[0].Meta, y)
		check := func() Report { return must(SpotCheck(t.Context(), r, 0, c.in.Read, nil, stored.Read, 1)) }
		if report := check(); !HasPatches(r) || report.RelL2 > 2e-7 || report.Values == 0 {
			t.Errorf("%s: %+v", name, report)
		}
		for i := 0; i < len(y); i += 7 {
			signal.As[float32](stored.Data)[i] *= 1.0001
		}
		if report := check(); report.Err() == nil {
			t.Errorf("%s, damaged: %+v", name, report)
		}
	}
}

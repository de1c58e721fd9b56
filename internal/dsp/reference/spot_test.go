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

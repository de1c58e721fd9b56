package search_test

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// withCarrier returns one channel as floats, with a carrier at 400.647 MHz of some times the noise's amplitude. It is on for so many of every 100,000 samples.
func (r *recording) withCarrier(amplitude float64, on int) *recording {
	r = r.floats()
	for i, x := 0, signal.As[complex64](r.Data); i < len(x); i++ {
		if sin, cos := math.Sincos(2 * math.Pi * 0.3234567 * float64(i)); i%100_000 < on {
			x[i] += complex64(complex(amplitude*math.Sqrt2*1e-3, 0) * complex(cos, sin))
		}
	}
	return r
}

const always, carrierBand = 100_000, "400.62:400.67"

func TestSeriesKeepTheirToleranceBesideAVeryBrightCarrierThatIsLeftOut(t *testing.T) {
	noise := record(1, 2)
	for name, c := range map[string]struct {
		on     int
		change func(*recipe.Args)
	}{
		"listed, where frames would be the default": {always, func(a *recipe.Args) { a.ZapBand = "406.2:406.7" }},
		"pulsed, and found":                         {30_000, func(a *recipe.Args) { a.SK, a.From, a.Duration = true, "", 0 }},
		"outside the band":                          {always, func(a *recipe.Args) { a.Band, a.Channels = "395:402.5", 16 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := noise.withCarrier(1e5, c.on)
			r.Meta.Rate, r.Meta.BWMHz = 20e6, 20 // so that frames are brief, and the carrier is at 406.47 MHz
			job := r.resolve(t, usual(func(a *recipe.Args) {
				a.Output, a.DMRange, a.From, a.Duration = signal.Series, "0:0:1", "0.015", 0.02
				c.change(a)
			}))
			check(t, r.verify(t, job, r.run(t, job, usualShape).Results[0]))
		})
	}
}

func TestABurstThatCrossesAGapIsFoundBesideACarrierOutsideTheBand(t *testing.T) {
	r := record(1, 2, bursts[2]).withCarrier(3000, always)
	clear(signal.As[complex64](r.Data)[801_000:803_000])
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange, a.Band, a.Channels, a.From = "48:52:2", "399.5:400.5", 32, "0.39" }))
	table := r.run(t, job, usualShape).Results[0]
	r.expect(t, table, bursts[2])
	check(t, r.verify(t, job, table))
}

func TestASearchRefusesACarrierThatWouldTakeItPastItsTolerance(t *testing.T) {
	noise := record(1, 2)
	for remedy, c := range map[string]struct {
		amplitude float64
		args      recipe.Args
	}{
		"--zap-band 400.609375:400.671875": {1e5, recipe.Args{}},
		"use --zap-by filter":              {3000, recipe.Args{Interference: recipe.Interference{ZapBand: carrierBand, ZapBy: recipe.ByFrames}}},
		"a wider --zap-band":               {2e5, recipe.Args{Interference: recipe.Interference{ZapBand: "400.6469:400.67"}}},
		"search whole channels":            {1e6, recipe.Args{Selection: recipe.Selection{Band: "399.5:400.5"}}},
		"a --band that does not hold it":   {3000, recipe.Args{Selection: recipe.Selection{Band: "400:401"}, Interference: recipe.Interference{ZapBand: carrierBand}}},
	} {
		r := noise.withCarrier(c.amplitude, always)
		job := r.resolve(t, usual(func(a *recipe.Args) {
			a.DMRange, a.Selection, a.Interference = "0:0:1", c.args.Selection, c.args.Interference
		}))
		_, err := flowtest.Run(program(t, job, usualShape), []flowtest.Signal{r.Signal}, []signal.Meta{job.Results[0].Meta}, flowtest.Tamper{})
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), remedy) {
			t.Errorf("got %v, want a refusal with %q", err, remedy)
		}
	}
}

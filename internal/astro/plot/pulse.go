package plot

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/vg"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// searchColumns is how many time steps one round of a search compares.
const searchColumns = 1 << 16

// widestPulse returns the most steps of a series that a single pulse may fill.
func widestPulse(steps int) int { return steps / 16 }

// brightest returns the sample at the peak of the most significant pulse in s's
// range, that pulse's width, and a description of it.
func (s Signal) brightest(ctx context.Context) (peak, width int64, text string, err error) {
	for {
		g := s.newSearchGrid(searchColumns)
		e, err := s.excess(ctx, g)
		if err != nil {
			return 0, 0, "", err
		}
		b := bestBoxcar(e.values, widestPulse(g.columns))
		if width == 0 {
			width = int64(b.count) * g.width
			text = fmt.Sprintf("S/N %.1f in %s%s", noiseOf(e.values).series(e.values).snr(b.first, b.count), duration(float64(width)/s.Rate), e.loss(b))
		}
		// A search of a narrower range follows, down to single samples.
		within := levelled(e.values)[b.first:][:b.count]
		s.From = g.from + int64(b.first+slices.Index(within, slices.Max(within)))*g.width
		if s.To = s.From + g.width; g.width == 1 {
			return s.From, width, text, nil
		}
	}
}

// sweep returns the seconds, about a pulse in after, that it occupied in before.
func sweep(before, after signal.Meta) span {
	delay := func(m signal.Meta, freq float64) float64 {
		if m.Dedispersed == nil {
			return 0
		}
		reference := cmp.Or(m.Dedispersed.ReferenceMHz, m.FreqMHz)
		return m.Dedispersed.Constant * m.Dedispersed.DM * (1/(freq*freq) - 1/(reference*reference))
	}
	var s span
	for _, edge := range []float64{before.FreqMHz - before.BWMHz/2, before.FreqMHz + before.BWMHz/2} {
		late := delay(after, edge) - delay(before, edge)
		s = span{min(s.low, late), max(s.high, late)}
	}
	return s
}

// Pulse finds the brightest pulse in as much of after's range as it may fetch,
// and draws it beside the same moment of before, from which after was made.
func Pulse(ctx context.Context, before, after Signal) (*Figure, error) {
	if after.Dedispersed == nil || before.Kind != signal.Voltage || after.Kind != signal.Voltage && after.Kind != signal.Filterbank {
		return nil, errs.Invalid.Errorf("%s is not dedispersed voltages or a dedispersed filterbank; run chirpdb dedisperse first, or leave out --kind", after.Name)
	}
	searched := after
	searched.To = min(after.To, after.From+after.allowance())
	peak, width, found, err := searched.brightest(ctx)
	if err != nil {
		return nil, err
	}
	zero, seconds := after.Start.AddSamples(peak, after.Rate), sweep(before.Meta, after.Meta)
	reach := max(4*float64(width), 128) / after.Rate
	margin := max(0.12*(seconds.high-seconds.low), reach)
	seconds = span{seconds.low - margin, seconds.high + margin}
	shown := [2]span{seconds, {-reach, reach}}
	if after.Unzoomed {
		shown[1] = seconds
	}

	var sides [2]waterfall
	for i, s := range []Signal{before, after} {
		sample := func(t float64) int64 {
			return int64(max(0, min(math.Round((zero.Sub(s.Start)+t)*s.Rate), float64(s.Samples))))
		}
		if s.From, s.To = sample(shown[i].low), sample(shown[i].high); s.From == s.To {
			return nil, errs.Invalid.Errorf("%s does not cover the time of the pulse; give --kind waterfall", s.Name)
		}
		// The pulse goes in the middle of a column, which is never skipped.
		g := s.newGridForImage()
		if shift := (sample(0) - g.from + g.width/2) % g.width; g.columns > 1 {
			g.from, g.columns = g.from+shift, g.columns-1
		}
		if sides[i], err = s.waterfall(ctx, g); err != nil {
			return nil, err
		}
	}

	f := &Figure{Title: after.title(), Caption: fmt.Sprintf("Brightest pulse in samples %d to %d: sample %d, at %v, %s%s",
		searched.From, searched.To, peak, zero, found, sides[1].grid.coverage())}
	// Channels of different widths put the band's edges in slightly different places.
	if both := (span{max(sides[0].shown.low, sides[1].shown.low), min(sides[0].shown.high, sides[1].shown.high)}); both.low < both.high {
		sides[0].shown, sides[1].shown = both, both
	}
	colours := shades(sides[0].rows, sides[1].rows)
	side := func(i int, x0, x1 vg.Length, title string) *plot.Plot {
		unit, perSecond := timeUnit(shown[i].high - shown[i].low)
		curve := sides[i].draw(f, x0, x1, zero, perSecond, "Time from the pulse ("+unit+")", colours)
		curve.Title.Text = title
		return curve
	}
	const middle = (left + right) / 2
	curve0 := side(0, left, middle-6, "Before dedispersion")
	curve1 := side(1, middle+6, right, "After dedispersion")
	heights := around(sides[0].sum, sides[1].sum)
	heights.set(&curve0.Y)
	heights.set(&curve1.Y)
	f.addColourBar(colours, bottom, imageTop, relativePower)
	return f, nil
}

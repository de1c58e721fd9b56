package plot

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/plot"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// searchColumns is how many time steps one round of a search compares.
const searchColumns = 1 << 16

// brightest returns the sample at the peak of the most significant pulse in s's
// range, and that pulse's width.
func (s Signal) brightest(ctx context.Context) (peak, width int64, err error) {
	for {
		g := s.newGrid(searchColumns, 1, 1)
		rows, err := s.power(ctx, g)
		if err != nil {
			return 0, 0, err
		}
		rows[0] = levelled(rows[0])
		first, count := bestBoxcar(rows[0])
		width = cmp.Or(width, int64(count)*g.width)
		// A search of a narrower range follows, down to single samples.
		s.From = g.from + int64(first+slices.Index(rows[0][first:], slices.Max(rows[0][first:][:count])))*g.width
		if s.To = s.From + g.width; g.width == 1 {
			return s.From, width, nil
		}
	}
}

// bestBoxcar returns the run of values that stands highest above white noise.
func bestBoxcar(values []float64) (first, count int) {
	level, sums := mean(values), make([]float64, len(values)+1)
	for i, v := range values {
		sums[i+1] = sums[i] + v - level
	}
	best := math.Inf(-1)
	for n := 1; n <= max(len(values)/16, 1); n *= 2 {
		for i := range len(values) - n + 1 {
			if score := (sums[i+n] - sums[i]) / math.Sqrt(float64(n)); score > best {
				best, first, count = score, i, n
			}
		}
	}
	return first, count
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
	peak, width, err := searched.brightest(ctx)
	if err != nil {
		return nil, err
	}
	zero, seconds := after.Start.AddSamples(peak, after.Rate), sweep(before.Meta, after.Meta)
	margin := max(0.12*(seconds.high-seconds.low), 4*float64(width)/after.Rate, 128/after.Rate)
	seconds = span{seconds.low - margin, seconds.high + margin}

	var sides [2]waterfall
	for i, s := range []Signal{before, after} {
		sample := func(t float64) int64 {
			return int64(max(0, min(math.Round((zero.Sub(s.Start)+t)*s.Rate), float64(s.Samples))))
		}
		if s.From, s.To = sample(seconds.low), sample(seconds.high); s.From == s.To {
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

	f := &Figure{Title: after.title(), Caption: fmt.Sprintf("Brightest pulse in samples %d to %d: sample %d, at %v%s",
		searched.From, searched.To, peak, zero, sides[1].grid.coverage())}
	unit, perSecond := timeUnit(seconds.high - seconds.low)
	colours, label := shades(sides[0].rows, sides[1].rows), "Time from the pulse ("+unit+")"
	const middle = (left + right) / 2
	curve0, image0 := sides[0].draw(f, left, middle-6, zero, perSecond, label, colours)
	curve1, image1 := sides[1].draw(f, middle+6, right, zero, perSecond, label, colours)
	curve0.Title.Text, curve1.Title.Text = "Before dedispersion", "After dedispersion"
	times := span{min(image0.X.Min, image1.X.Min), max(image0.X.Max, image1.X.Max)}
	for _, p := range []*plot.Plot{curve0, curve1, image0, image1} {
		times.set(&p.X)
	}
	heights := around(sides[0].sum, sides[1].sum)
	heights.set(&curve0.Y)
	heights.set(&curve1.Y)
	band := span{min(image0.Y.Min, image1.Y.Min), max(image0.Y.Max, image1.Y.Max)}
	band.set(&image0.Y)
	band.set(&image1.Y)
	f.addColourBar(colours, bottom, imageTop, relativePower)
	return f, nil
}

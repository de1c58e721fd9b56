package plot

import (
	"context"
	"fmt"
	"slices"

	"gonum.org/v1/plot/vg"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// subints returns the first samples of as many sub-integrations, evenly spread, as may be fetched.
func (s Signal) subints() (firsts []int64) {
	bins := int64(s.Bins)
	subints := (s.To - s.From) / bins
	used := max(min(subints, s.allowance()/bins, imageRows), 1)
	for i := range used {
		firsts = append(firsts, s.From+i*subints/used*bins)
	}
	return firsts
}

// fold returns a profile's sums against phase for each band, and its power for each of its subints.
func (s Signal) fold(ctx context.Context) (total cells, byTime [][]float64, err error) {
	for i, first := range s.subints() {
		s.From, s.To = first, first+int64(s.Bins)
		sums, err := s.sums(ctx, s.newGrid(s.phaseColumns(), 1, imageRows))
		if err != nil {
			return cells{}, nil, err
		}
		if byTime = append(byTime, columnMeans(sums.means())); i == 0 {
			total = sums
		} else {
			total.add(sums)
		}
	}
	return total, byTime, nil
}

// phaseColumns returns the most columns, up to 4,096, that divide a turn's bins evenly.
// With a large prime number of bins, that is all of them.
func (s Signal) phaseColumns() int {
	for columns := min(s.Bins, 4096); columns > 512; columns-- {
		if s.Bins%columns == 0 {
			return columns
		}
	}
	return s.Bins
}

// Profile draws a folded profile about its pulse, with its polarisation if it has four
// products, above its parts in frequency and in time if it has them.
func Profile(ctx context.Context, s Signal) (*Figure, error) {
	if s.Kind != signal.Profile || s.Bins < 1 {
		return nil, errs.Invalid.Errorf("%s is not folded; make a profile with chirpdb dedisperse --output profile --period SECONDS", s.Name)
	}
	if bins := int64(s.Bins); s.From%bins != 0 || s.To%bins != 0 && s.To != s.Samples {
		return nil, errs.Invalid.Errorf("a profile is drawn from whole sub-integrations; make --start and --samples multiples of its %d bins", bins)
	}
	sums, byTime, err := s.fold(ctx)
	if err != nil {
		return nil, err
	}
	seconds, subints := s.SecondsBefore(s.To)-s.SecondsBefore(s.From), (s.To-s.From)/int64(s.Bins)
	f := &Figure{Title: s.title(), Caption: fmt.Sprintf("%d bins, %s from %v", s.Bins, duration(seconds), s.Start.AddSamples(s.From, s.Rate))}
	if int64(len(byTime)) < subints {
		f.Caption += fmt.Sprintf("; from %d of %d sub-integrations, evenly spread", len(byTime), subints)
	}
	byBand := sums.means()
	total := flatten([][]float64{columnMeans(byBand)})[0]
	pulse, even := s.measure(sums, seconds*float64(len(byTime))/float64(max(1, subints)))
	first, count := pulse.window(even, !s.Unzoomed)
	cut := func(values []float64) []float64 { return turned(values, first, count) }
	turns := func(bins float64) float64 { return bins / float64(pulse.bins) }
	if p := pulse.strength(); p.Seen {
		f.Caption = fmt.Sprintf("S/N %.1f at phase %.4g, %.2g of a turn wide; %s", p.SNR, p.Phase, p.Width, f.Caption)
	} else if pulse.snr > 0 {
		f.Caption = fmt.Sprintf("No pulse (S/N %.1f); %s", pulse.snr, f.Caption)
	}

	type part struct {
		rows     [][]float64
		y, shown span
		label    string
	}
	unit, perSecond := timeUnit(seconds)
	// The rows are of one height, so the last is cropped to its true length.
	times := span{0, float64(s.To-s.From) / s.Rate * perSecond}
	band, bandLabel := s.band(grid{fine: 1})
	parts := slices.DeleteFunc([]part{{byTime, times, span{0, seconds * perSecond}, "Time (" + unit + ")"}, {byBand, band, band, bandLabel}},
		func(p part) bool { return len(p.rows) == 1 })
	y, phase, xLabel := vg.Length(bottom), span{turns(float64(first)), turns(float64(first + count))}, "Pulse phase"
	for _, p := range parts {
		for i, row := range flatten(p.rows) {
			p.rows[i] = cut(row)
		}
		colours := shades(p.rows)
		addImage(f.add(left, y, right, y+130, xLabel, p.label), cropped(p.rows, p.y, p.shown), phase, p.shown, colours)
		f.addColourBar(colours, y, y+130, relativePower)
		y, xLabel = y+140, ""
	}
	top := max(y+110, 250)
	if s.NPol == 4 && !s.KnowsStokes() {
		f.Caption += "; total power only, since no FD_POLN names the feeds"
	}
	if s.NPol != 4 || !s.KnowsStokes() {
		addCurve(f.add(left, y, right, top, xLabel, relativePower), cut(total), phase)
		return f, nil
	}
	p, err := s.polarisation(ctx, pulse)
	if err != nil {
		return nil, err
	}
	p.draw(f.add(left, y, right, top, xLabel, "Intensity / peak"), f.add(left, top+6, right, top+62, "", "Angle (°)"), cut, phase)
	return f, nil
}

// cropped returns the part of an image that is shown, in finer rows.
func cropped(rows [][]float64, y, shown span) (out [][]float64) {
	if y == shown {
		return rows
	}
	const fine = 1024
	for i := range fine {
		out = append(out, rows[int((shown.at((float64(i)+0.5)/fine)-y.low)/(y.high-y.low)*float64(len(rows)))])
	}
	return out
}

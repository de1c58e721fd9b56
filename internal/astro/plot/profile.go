package plot

import (
	"context"
	"fmt"
	"slices"

	"gonum.org/v1/plot/vg"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// fold returns a profile's power against phase for each band, and for each of as
// many sub-integrations, evenly spread, as may be fetched.
func (s Signal) fold(ctx context.Context) (byBand, byTime [][]float64, err error) {
	bins := int64(s.Bins)
	first, subints := s.From, (s.To-s.From)/bins
	used := max(min(subints, s.allowance()/bins, imageRows), 1)
	var total cells
	for i := range used {
		s.From = first + i*subints/used*bins
		s.To = s.From + bins
		sums, err := s.sums(ctx, s.newGrid(4096, 1, imageRows))
		if err != nil {
			return nil, nil, err
		}
		if byTime = append(byTime, columnMeans(sums.means())); i == 0 {
			total = sums
		} else {
			total.add(sums)
		}
	}
	return total.means(), byTime, nil
}

// Profile draws a folded profile, above its parts in frequency and in time if it
// has them.
func Profile(ctx context.Context, s Signal) (*Figure, error) {
	if s.Kind != signal.Profile {
		return nil, errs.Invalid.Errorf("%s is not folded; make a profile with chirpdb dedisperse --output profile --period SECONDS", s.Name)
	}
	if bins := int64(s.Bins); s.From%bins != 0 || s.To%bins != 0 && s.To != s.Samples {
		return nil, errs.Invalid.Errorf("a profile is drawn from whole sub-integrations; make --start and --samples multiples of its %d bins", bins)
	}
	byBand, byTime, err := s.fold(ctx)
	if err != nil {
		return nil, err
	}
	seconds, subints := s.SecondsBefore(s.To)-s.SecondsBefore(s.From), (s.To-s.From)/int64(s.Bins)
	f := &Figure{Title: s.title(), Caption: fmt.Sprintf("%d bins, %s from %v", s.Bins, duration(seconds), s.Start.AddSamples(s.From, s.Rate))}
	if int64(len(byTime)) < subints {
		f.Caption += fmt.Sprintf("; from %d of %d sub-integrations, evenly spread", len(byTime), subints)
	}
	total := flatten([][]float64{columnMeans(byBand)})[0]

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
	y, phase, xLabel := vg.Length(bottom), span{0, 1}, "Pulse phase"
	for _, p := range parts {
		colours := shades(flatten(p.rows))
		addImage(f.add(left, y, right, y+130, xLabel, p.label), cropped(p.rows, p.y, p.shown), phase, p.shown, colours)
		f.addColourBar(colours, y, y+130, relativePower)
		y, xLabel = y+140, ""
	}
	addCurve(f.add(left, y, right, max(y+110, 250), xLabel, relativePower), total, phase)
	return f, nil
}

// cropped returns the part of an image that is shown, in finer rows.
func cropped(rows [][]float64, y, shown span) (out [][]float64) {
	if y == shown {
		return rows
	}
	const fine = 1024
	for i := range fine {
		out = append(out, rows[int(shown.at((float64(i)+0.5)/fine)/y.high*float64(len(rows)))])
	}
	return out
}

package plot

import (
	"context"
	"fmt"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/palette"
	"gonum.org/v1/plot/vg"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// The heights at which an image, and the curve above it, end.
const imageTop, curveTop = 250, 330

const relativePower = "Power / median"

// waterfall is power against frequency and time, with the bandpass taken out.
type waterfall struct {
	Signal
	grid grid
	rows [][]float64
	sum  []float64 // over frequency
	// shown is the part of the band that is drawn.
	shown span
}

// newGridForImage splits channels no finer than leaves as many columns as rows.
func (s Signal) newGridForImage() grid {
	return s.newGrid(imageColumns, s.fineChannels(imageRows, math.Sqrt(float64(s.To-s.From)/2)), imageRows)
}

func (s Signal) waterfall(ctx context.Context, g grid) (waterfall, error) {
	rows, err := s.power(ctx, g)
	if err != nil {
		return waterfall{}, err
	}
	sum := flatten([][]float64{columnMeans(rows)})[0]
	band, _ := s.band(g)
	return waterfall{s, g, flatten(rows), sum, band}, nil
}

// draw adds the image and its sum between x0 and x1, and returns the sum's panel. Time counts from zero, in a
// unit of which perSecond make a second.
func (w waterfall) draw(f *Figure, x0, x1 vg.Length, zero signal.Time, perSecond float64, xLabel string, colours palette.ColorMap) *plot.Plot {
	at := func(sample int64) float64 { return (w.Start.Sub(zero) + float64(sample)/w.Rate) * perSecond }
	times := span{at(w.grid.from), at(w.grid.to())}
	band, yLabel := w.band(w.grid)
	sumLabel := relativePower
	if x0 != left {
		yLabel, sumLabel = "", ""
	}
	image, curve := f.add(x0, bottom, x1, imageTop, xLabel, yLabel), f.add(x0, imageTop+6, x1, curveTop, "", sumLabel)
	addImage(image, cropped(w.rows, band, w.shown), times, w.shown, colours)
	addCurve(curve, w.sum, times)
	return curve
}

// Waterfall draws the power of voltages or of a filterbank against frequency and
// time.
func Waterfall(ctx context.Context, s Signal) (*Figure, error) {
	if s.Kind != signal.Voltage && s.Kind != signal.Filterbank {
		return nil, errs.Invalid.Errorf("%s is a %s, which has no waterfall; leave out --kind", s.Name, s.Kind)
	}
	w, err := s.waterfall(ctx, s.newGridForImage())
	if err != nil {
		return nil, err
	}
	f := &Figure{Title: s.title(), Caption: fmt.Sprintf("Time from %v, in steps of %s%s", s.Start, duration(float64(w.grid.width)/s.Rate), w.grid.coverage())}
	unit, perSecond := timeUnit(float64(s.To) / s.Rate)
	colours := shades(w.rows)
	w.draw(f, left, right, s.Start, perSecond, "Time ("+unit+")", colours)
	f.addColourBar(colours, bottom, imageTop, relativePower)
	return f, nil
}

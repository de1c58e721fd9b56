package plot

import (
	"context"
	"image/color"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// products returns the profile of each of four products, in some columns: the weighted
// mean over channels and the sub-integrations drawn, each less its own mean.
func (s Signal) products(ctx context.Context, columns int) ([][]float64, error) {
	sums, bins := newCells(s.NPol, columns), s.Bins
	width, together := bins/columns, s.NPol*max(1, readValues/(s.NPol*bins))
	for _, from := range s.subints() {
		for stream := 0; stream < s.Streams(); stream += together {
			box := signal.Box{Stream: stream, Streams: min(together, s.Streams()-stream), From: from, To: from + int64(bins)}
			data, values, weights := make([]byte, s.Coding.Plain().BoxBytes(box)), make([]float32, box.Streams*bins), make([]float32, box.Streams*bins)
			err := s.Read(ctx, box, data)
			if signal.FillOnes(weights); err == nil && s.Weights != nil {
				err = s.Weights(ctx, box, weights)
			}
			if err != nil {
				return nil, err
			}
			s.Coding.Plain().Decode(values, data, 0)
			for i := range box.Streams {
				addCentred(sums.power[i%s.NPol], sums.weights[i%s.NPol], values[i*bins:][:columns*width], weights[i*bins:][:columns*width])
			}
		}
	}
	return sums.means(), nil
}

// addCentred adds weighted values, less their mean, to fewer or as many columns.
func addCentred(sums, sumWeights []float64, values, weights []float32) {
	var total, weight float64
	for i, w := range weights {
		total, weight = total+float64(w)*float64(values[i]), weight+float64(w)
	}
	for i, w := range weights {
		if column := i * len(sums) / len(values); w > 0 {
			sums[column] += float64(w) * (float64(values[i]) - total/weight)
			sumWeights[column] += float64(w)
		}
	}
}

// polarisation is a profile's total, linear and circular intensity above the baseline, and the
// position angle in degrees, which is NaN where the linear part is lost in the noise.
type polarisation struct{ total, linear, circular, angle []float64 }

// stokes returns I, Q, U and V as PSRCHIVE forms them of one bin's products.
func (s Signal) stokes(a, b, re, im float64) [4]float64 {
	if s.Header["STATE"] == "Stokes" {
		return [4]float64{a, b, re, im}
	}
	if s.BWMHz < 0 && s.Header[signal.SkySignKey] != "1" {
		im = -im
	}
	if s.CircularFeeds() {
		return [4]float64{a + b, 2 * re, 2 * im, a - b}
	}
	return [4]float64{a + b, a - b, 2 * re, 2 * im}
}

// polarisation gives intensities as shares of the total's peak.
func (s Signal) polarisation(ctx context.Context, pulse foldedPulse) (p polarisation, _ error) {
	products, err := s.products(ctx, pulse.bins)
	if err != nil {
		return p, err
	}
	var stokes [4][]float64
	for i := range pulse.bins {
		for k, v := range s.stokes(products[0][i], products[1][i], products[2][i], products[3][i]) {
			stokes[k] = append(stokes[k], v)
		}
	}
	var off [4]noise
	for k := range stokes {
		off[k] = pulse.noise(stokes[k])
	}
	peak, sigma := quantile(stokes[0], 1)-off[0].level, math.Hypot(off[1].sigma, off[2].sigma)/math.Sqrt2
	if !(peak > 0) {
		peak = 1
	}
	for i := range pulse.bins {
		at := func(k int) float64 { return stokes[k][i] - off[k].level }
		// Noise makes the linear part too large, by its variance in the square.
		linear, angle := math.Sqrt(max(0, at(1)*at(1)+at(2)*at(2)-sigma*sigma)), math.NaN()
		if linear > 4*sigma {
			angle = math.Atan2(at(2), at(1)) * 90 / math.Pi
		}
		p = polarisation{append(p.total, at(0)/peak), append(p.linear, linear/peak), append(p.circular, at(3)/peak), append(p.angle, angle)}
	}
	return p, nil
}

// draw shows the bins that cut picks, over a range of phase.
func (p polarisation) draw(curves, angles *plot.Plot, cut func([]float64) []float64, phase span) {
	red, blue := color.RGBA{0xd0, 0x20, 0x20, 0xff}, color.RGBA{0x20, 0x50, 0xd0, 0xff}
	for _, c := range []struct {
		name   string
		values []float64
		colour color.Color
	}{{"total", p.total, color.Black}, {"linear", p.linear, red}, {"circular", p.circular, blue}} {
		addLine(curves, cut(c.values), phase, c.colour)
		curves.Legend.Add(c.name, &plotter.Line{LineStyle: draw.LineStyle{Color: c.colour, Width: 1}})
	}
	curves.Legend.Top, curves.Legend.XOffs, curves.Legend.YOffs = true, -6, -4
	phase.set(&curves.X)
	around(cut(p.total), cut(p.linear), cut(p.circular)).set(&curves.Y)

	dots, shown := &plotter.Scatter{GlyphStyle: draw.GlyphStyle{Color: red, Radius: 1.3, Shape: draw.CircleGlyph{}}}, cut(p.angle)
	for i, angle := range shown {
		if !math.IsNaN(angle) {
			dots.XYs = append(dots.XYs, plotter.XY{X: phase.at((float64(i) + 0.5) / float64(len(shown))), Y: angle})
		}
	}
	angles.Add(dots)
	phase.set(&angles.X)
	span{-95, 95}.set(&angles.Y)
}

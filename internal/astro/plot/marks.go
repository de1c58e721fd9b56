package plot

import (
	"image"
	"image/color"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/palette"
	"gonum.org/v1/plot/palette/moreland"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// span is a range on an axis.
type span struct{ low, high float64 }

func (s span) at(fraction float64) float64 { return s.low + fraction*(s.high-s.low) }

func (s span) set(axis *plot.Axis) { axis.Min, axis.Max = s.low, s.high }

// quantile returns the value below which some fraction of values lie.
func quantile(values []float64, fraction float64) float64 {
	values = known(values)
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1))]
}

// around returns a range that holds all the values with a little to spare.
func around(values ...[]float64) span {
	all := known(values...)
	s := span{slices.Min(all), slices.Max(all)}
	if s.low == s.high {
		return span{s.low - 1, s.high + 1}
	}
	return span{s.at(-0.06), s.at(1.06)}
}

// addCurve draws values that evenly fill a range of x.
func addCurve(p *plot.Plot, values []float64, x span) {
	addLine(p, values, x, color.Black)
	x.set(&p.X)
	around(values).set(&p.Y)
}

// addLine is addCurve in a colour, and leaves the axes to its caller.
func addLine(p *plot.Plot, values []float64, x span, colour color.Color) {
	points := make(plotter.XYs, len(values))
	for i, v := range values {
		points[i] = plotter.XY{X: x.at((float64(i) + 0.5) / float64(len(values))), Y: v}
	}
	// Filling one path takes time with the square of its crossings of a row of pixels.
	const piece = 32
	for at := 0; at < len(points); {
		part := points[at:min(at+piece+1, len(points))]
		if gap := slices.IndexFunc(part, func(p plotter.XY) bool { return math.IsNaN(p.Y) }); gap >= 0 {
			part, at = part[:gap], at+gap+1
		} else {
			at += piece
		}
		line := &plotter.Line{XYs: part, LineStyle: plotter.DefaultLineStyle}
		if line.Width, line.Color = 0.6, colour; len(part) == 1 {
			p.Add(&plotter.Scatter{XYs: part, GlyphStyle: draw.GlyphStyle{Color: colour, Radius: 0.5, Shape: draw.CircleGlyph{}}})
		} else if len(part) > 1 {
			p.Add(line)
		}
	}
}

// shades returns a colour scale for some images. It ignores their few most
// extreme values, which would leave the rest one colour, but not a pulse that is
// in most rows, however narrow.
func shades(images ...[][]float64) palette.ColorMap {
	all := slices.Concat(slices.Concat(images...)...)
	var peaks []float64
	for _, row := range slices.Concat(images...) {
		peaks = append(peaks, slices.Max(known(row)))
	}
	s := span{quantile(all, 0.01), max(quantile(all, 0.998), quantile(peaks, 0.25))}
	if s.low == s.high {
		s = around(all)
	}
	return scale(s)
}

// scale returns the colours of a range of values.
func scale(s span) palette.ColorMap {
	colours := moreland.ExtendedBlackBody()
	colours.SetMin(s.low)
	colours.SetMax(s.high)
	return colours
}

// invalidShade is the grey of a cell that holds nothing valid.
var invalidShade = color.RGBA{0xa0, 0xa0, 0xa0, 0xff}

// addImage draws rows of values from the bottom up.
func addImage(p *plot.Plot, rows [][]float64, x, y span, colours palette.ColorMap) {
	// Enlarging it here keeps a coarse image's cells square-edged.
	wide, high := max(1, 1000/len(rows[0])), max(1, 600/len(rows))
	picture := image.NewRGBA(image.Rect(0, 0, wide*len(rows[0]), high*len(rows)))
	table := colours.Palette(256).Colors()
	for r, row := range rows {
		for c, v := range row {
			shade := invalidShade
			if level := (v - colours.Min()) / (colours.Max() - colours.Min()); !math.IsNaN(level) {
				shade = color.RGBAModel.Convert(table[int(255*max(0, min(level, 1)))]).(color.RGBA)
			}
			for i := range wide * high {
				picture.SetRGBA(c*wide+i%wide, (len(rows)-1-r)*high+i/wide, shade)
			}
		}
	}
	p.Add(plotter.NewImage(picture, x.low, y.low, x.high, y.high))
	x.set(&p.X)
	y.set(&p.Y)
}

// addColourBar explains a colour scale in the right margin.
func (f *Figure) addColourBar(colours palette.ColorMap, y0, y1 vg.Length, label string) {
	p := f.add(figureWidth-18, y0, figureWidth-8, y1, "", label)
	p.X.Tick.Marker = plot.ConstantTicks{}
	p.Y.Label.Padding = 2
	s, ramp := span{colours.Min(), colours.Max()}, make([][]float64, 256)
	for i := range ramp {
		ramp[i] = []float64{s.at(float64(i) / 255)}
	}
	addImage(p, ramp, span{0, 1}, s, colours)
}

func mean(values []float64) (sum float64) {
	values = known(values)
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

// columnMeans averages an image's rows. Where some are not valid, the others are
// scaled up by those rows' share of the usual power.
func columnMeans(rows [][]float64) []float64 {
	sums, present, usual := make([]float64, len(rows[0])), make([]float64, len(rows[0])), 0.0
	valid := make([]bool, len(sums))
	for _, row := range rows {
		level := math.Abs(mean(row))
		usual += level
		for c, v := range row {
			if !math.IsNaN(v) {
				sums[c], present[c], valid[c] = sums[c]+v, present[c]+level, true
			}
		}
	}
	for c := range sums {
		if sums[c] /= float64(len(rows)); !valid[c] {
			sums[c] = math.NaN()
		} else if present[c] > 0 {
			sums[c] *= usual / present[c]
		}
	}
	return sums
}

// flatten divides each row by its median, which takes out the bandpass.
func flatten(rows [][]float64) [][]float64 {
	for _, row := range rows {
		scale := quantile(row, 0.5)
		if scale <= 0 {
			scale = mean(row)
		}
		for c := range row {
			if scale > 0 {
				row[c] /= scale
			}
		}
	}
	return rows
}

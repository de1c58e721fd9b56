// Package plot draws signals and jobs as figures. However long a signal is, a
// figure fetches a bounded part of it, and says so in its caption.
package plot

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"unicode"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A figure's size and margins, in points. It is as wide as a journal's page.
const (
	figureWidth = 540
	left        = 58
	right       = 472 // leaves room for a colour bar
	bottom      = 42
	headroom    = 52
	dotsPerInch = 200
)

// Figure is some panels under a title and a caption.
type Figure struct {
	Title, Caption string
	panels         []panel
}

// panel is a plot, and where its data area lies on the figure.
type panel struct {
	*plot.Plot
	area vg.Rectangle
}

func sans(size vg.Length) font.Font {
	return font.Font{Typeface: "Liberation", Variant: "Sans", Size: size}
}

// add makes a framed panel. An axis with no label gets no numbers either, since
// it shares those of a neighbour.
func (f *Figure) add(x0, y0, x1, y1 vg.Length, xLabel, yLabel string) *plot.Plot {
	p := plot.New()
	p.BackgroundColor = nil
	p.Title.TextStyle.Font, p.Legend.TextStyle.Font = sans(10), sans(9)
	for axis, label := range map[*plot.Axis]string{&p.X: xLabel, &p.Y: yLabel} {
		axis.Label.Text, axis.Label.TextStyle.Font, axis.Label.Padding = label, sans(10), 4
		axis.Tick.Label.Font, axis.Tick.Length, axis.Padding = sans(9), 4, 0
		length := x1 - x0
		if axis == &p.Y {
			length = 1.6 * (y1 - y0)
		}
		axis.Tick.Marker = roundTicks{most: max(float64(length)/36, 4.5), labelled: label != ""}
	}
	f.panels = append(f.panels, panel{p, vg.Rectangle{Min: vg.Point{X: x0, Y: y0}, Max: vg.Point{X: x1, Y: y1}}})
	return p
}

// CheckName says whether Save can write to a file of this name.
func CheckName(path string) error {
	if extension := strings.ToLower(filepath.Ext(path)); extension != ".png" && extension != ".svg" {
		return errs.Invalid.Errorf("cannot tell a picture format from the name %q; end it in .png or .svg", path)
	}
	return nil
}

// printable is a page of SVG, in which a header's control characters would not be valid XML.
type printable struct{ *vgsvg.Canvas }

func (p printable) FillString(face font.Face, at vg.Point, text string) {
	p.Canvas.FillString(face, at, strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return '?'
	}, text))
}

// Save writes the figure, whole or not at all, as PNG or SVG.
func (f *Figure) Save(path string) error {
	if err := CheckName(path); err != nil {
		return err
	}
	var height vg.Length
	for _, p := range f.panels {
		height = max(height, p.area.Max.Y+headroom)
	}
	var page vg.CanvasWriterTo = printable{vgsvg.New(figureWidth, height)}
	if strings.EqualFold(filepath.Ext(path), ".png") {
		page = vgimg.PngCanvas{Canvas: vgimg.NewWith(vgimg.UseWH(figureWidth, height), vgimg.UseDPI(dotsPerInch))}
	}
	canvas := draw.New(page)
	for i, line := range []string{f.Title, f.Caption} {
		style := text.Style{Color: color.Black, Font: sans(vg.Length(12 - 3*i)), XAlign: text.XCenter, Handler: plot.DefaultTextHandler}
		style.Font.Size *= min(1, (figureWidth-16)/style.Width(line))
		canvas.FillText(style, vg.Point{X: figureWidth / 2, Y: height - vg.Length(17+13*i)}, line)
	}
	for _, p := range f.panels {
		p.draw(canvas)
	}
	var file bytes.Buffer
	if _, err := page.WriteTo(&file); err != nil {
		return err
	}
	return format.WriteFile(path, file.Bytes())
}

// draw grows a canvas until its data area is the panel's, so that panels line
// up whatever their labels.
func (p panel) draw(c draw.Canvas) {
	c.FillText(p.Title.TextStyle, vg.Point{X: (p.area.Min.X + p.area.Max.X) / 2, Y: p.area.Max.Y + 15}, p.Title.Text)
	untitled := *p.Plot
	untitled.Title.Text, p.Plot, c.Rectangle = "", &untitled, p.area
	for range 8 {
		got := p.DataCanvas(c)
		c.Min, c.Max = c.Min.Add(p.area.Min.Sub(got.Min)), c.Max.Add(p.area.Max.Sub(got.Max))
	}
	p.Draw(c)
	c.SetLineStyle(p.X.LineStyle)
	c.Stroke(p.area.Path())
}

// roundTicks marks multiples of 1, 2 or 5 times a power of ten.
type roundTicks struct {
	most     float64
	labelled bool
}

func (r roundTicks) Ticks(low, high float64) (ticks []plot.Tick) {
	rough := max((high-low)/r.most, 1e-12*math.Abs(high))
	if !(rough > 0) || math.IsInf(rough, 0) {
		return nil
	}
	step := math.Pow10(int(math.Floor(math.Log10(rough))))
	for _, factor := range []float64{2, 2.5, 2} {
		if step < rough {
			step *= factor
		}
	}
	for n := math.Ceil(low/step - 1e-9); n*step <= high+1e-9*step; n++ {
		tick := plot.Tick{Value: max(low, min(n*step, high))}
		if r.labelled {
			tick.Label = strconv.FormatFloat(n*step, 'f', max(0, -int(math.Floor(math.Log10(step)+1e-9))), 64)
			if tick.Label = strings.Replace(tick.Label, "-", "−", 1); n == 0 {
				tick.Label = "0"
			}
		}
		ticks = append(ticks, tick)
	}
	return ticks
}

// timeUnit returns the unit in which a span of seconds reads best.
func timeUnit(seconds float64) (name string, perSecond float64) {
	switch {
	case seconds < 2e-6:
		return "ns", 1e9
	case seconds < 2e-3:
		return "µs", 1e6
	case seconds < 2:
		return "ms", 1e3
	}
	return "s", 1
}

func duration(seconds float64) string {
	unit, perSecond := timeUnit(seconds)
	return fmt.Sprintf("%.4g %s", seconds*perSecond, unit)
}

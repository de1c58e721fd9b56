package plot

import (
	"cmp"
	"context"
	"fmt"
	"image/color"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// numberedPulses is how many of the brightest pulses are marked with their numbers.
	numberedPulses = 5
	// A candidate's waterfall has as many rows, within these bounds, as leave it a S/N of rowSNR in each.
	leastCandidateRows, mostCandidateRows, rowSNR = 8, 128, 3
)

var pulseInk = color.RGBA{0x1f, 0x4e, 0x9c, 0xff}

// Brightest returns the indices of some pulses, the brightest first.
func Brightest(pulses []signal.Pulse) []int {
	order := make([]int, len(pulses))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(pulses[b].SNR, pulses[a].SNR) })
	return order
}

// Table draws the pulses that a search found between two times, against DM and time. Beside that is their signal-to-noise against DM.
func Table(name string, t format.PulseTable, from, to float64) *Figure {
	m, order := t.Filterbank, Brightest(t.Rows)
	f := &Figure{Title: titleOf(name, m), Caption: "No pulses"}
	if n := len(t.Rows); n > 0 { // a sweep that runs off the signal can put a pulse beyond its ends
		from, to = min(from, t.Rows[0].Time), max(to, t.Rows[n-1].Time)
	}
	unit, perSecond := timeUnit(to)
	const split, top = 390, 270
	times := f.add(left, bottom, split, top, fmt.Sprintf("Time from %v (%s)", m.Start, unit), dmLabel)
	strengths := f.add(split+20, bottom, figureWidth-12, top, snrLabel, "")
	inTime, inStrength := make(plotter.XYs, len(order)), make(plotter.XYs, len(order))
	numbers := &plotter.Labels{Offset: vg.Point{X: 6, Y: 6}}
	for rank, i := range order {
		p := t.Rows[i]
		inTime[rank], inStrength[rank] = plotter.XY{X: p.Time * perSecond, Y: p.DM}, plotter.XY{X: float64(p.SNR), Y: p.DM}
		if rank < numberedPulses {
			numbers.XYs, numbers.Labels = inTime[:rank+1], append(numbers.Labels, fmt.Sprint(t.First+i))
			numbers.TextStyle = append(numbers.TextStyle, text.Style{Color: color.Black, Font: sans(8), Handler: plot.DefaultTextHandler})
		}
	}
	highest := 10.0
	if len(order) > 0 {
		best := t.Rows[order[0]]
		highest = 1.1 * float64(best.SNR)
		f.Caption = fmt.Sprintf("Pulses: %d, in circles that grow with S/N. The brightest is %s", len(order), describePulse(t.First+order[0], best, m.Start))
	}
	times.Add(numbers, &plotter.Scatter{XYs: inTime, GlyphStyleFunc: func(rank int) draw.GlyphStyle {
		return draw.GlyphStyle{Color: pulseInk, Radius: vg.Length(min(1.5*math.Log2(inStrength[rank].X/2), 9)), Shape: draw.RingGlyph{}}
	}})
	strengths.Add(&plotter.Scatter{XYs: inStrength, GlyphStyle: draw.GlyphStyle{Color: pulseInk, Radius: 1.5, Shape: draw.CircleGlyph{}}})
	span{from * perSecond, to * perSecond}.set(&times.X)
	span{0, highest}.set(&strengths.X)
	around(t.DMs).set(&times.Y)
	around(t.DMs).set(&strengths.Y)
	return f
}

func describePulse(number int, p signal.Pulse, start signal.Time) string {
	return fmt.Sprintf("number %d: S/N %.1f at DM %g, %s wide, at %s", number, p.SNR, p.DM, duration(p.Width), start.AddSeconds(p.Time).UTC().Format("2006-01-02T15:04:05.000000Z"))
}

// Candidate draws one row of a table, given a dedispersed filterbank of its surroundings.
func Candidate(ctx context.Context, t format.PulseTable, row int, s Signal) (*Figure, error) {
	p, start := t.Rows[row], t.Filterbank.Start
	rows := leastCandidateRows
	for rows < mostCandidateRows && float64(p.SNR) >= rowSNR*math.Sqrt(float64(2*rows)) {
		rows *= 2
	}
	w, err := s.waterfall(ctx, s.newGrid(imageColumns, 1, rows))
	if err != nil {
		return nil, err
	}
	f := &Figure{Title: s.title(), Caption: fmt.Sprintf("Pulse %s; steps of %s", describePulse(t.First+row, p, start), duration(float64(w.grid.width)/s.Rate))}
	unit, perSecond := timeUnit(s.Seconds())
	colours := shades(w.rows)
	w.draw(f, left, right, start.AddSeconds(p.Time), perSecond, "Time from the pulse ("+unit+")", colours)
	f.addColourBar(colours, bottom, imageTop, relativePower)
	return f, nil
}

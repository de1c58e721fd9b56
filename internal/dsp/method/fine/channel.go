package fine

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A channel is what a task needs to make one output channel of one result.
type channel struct {
	result, fine int
	chirp        recipe.Chirp
	offset       int64 // the first frame that block 0 gives
	from, to     int64 // the frames that the task makes
	parts        []part
}

// A part is what one series gives a channel.
type part struct {
	series   int
	wait     int // tiles by which its blocks come before those of the channel's latest series
	from, to int // bins
	shape    []float32
	// At u cycles a sample, the multiplier's phase is that of the chirp, without its Shift,
	// plus turn + advance*u.
	turn, advance float64
	// terms has that phase for the kernel, with bins counted from the part's middle.
	terms [4]float64
}

// fixedPoint, added to some turns, leaves their fraction in the low 32 bits of a float64.
const fixedPoint = 3 << 19

// plan sets all of a channel but its frames. It reuses the memory of its parts.
func (t *tables) plan(ch *channel, result, input, fine int) {
	r := &t.recipe.Results[result]
	c := r.ChirpOf(input, fine)
	offset, shift := t.place(result, input, fine, c)
	ch.result, ch.fine, ch.chirp, ch.offset, ch.parts = result, fine, c, offset, ch.parts[:0]

	// A block's first sample of the channel is a quarter of the way through its frame. A series
	// stands for the middle of the bank's window, and its phase is that of the window's start.
	frame, lead := int64(t.channels), max(0, float64(t.window()-1)/2)
	advance := float64(shift+r.First+(offset-int64(t.halo))*frame-t.firstSample(0)) + float64(frame)/4 - 0.5 - lead
	_, latest := lags(c, r.Detection.Window(fine).Support())
	first, _ := t.seriesOf(fine)
	for i, shape := range t.shapesOf(fine) {
		p := part{series: first + i, shape: shape, advance: advance}
		p.from, p.to = t.partOf(fine, p.series)
		if tile := float64(t.tileSamples()); t.joins() {
			early, late := lags(c, recipe.Passband{Low: t.frequency(float64(p.from)), High: t.frequency(float64(p.to))})
			p.wait = int(math.Round(max(0, latest-(early+late)/2) / tile))
			p.turn, p.advance = t.bank.Centre(p.series)*lead, advance+float64(p.wait)*tile
		}
		u, bins := t.frequency(float64(p.from+p.to)/2), float64(t.bins())
		d := 1 + c.B*u
		p.terms = [4]float64{p.phase(c, u) + fixedPoint, fraction((c.Lag(u) + p.advance) / bins), c.A / (d * d * d * bins * bins), c.B / (d * bins)}
		ch.parts = append(ch.parts, p)
	}
}

// phase returns that of the multiplier at a frequency, in turns.
func (p *part) phase(c recipe.Chirp, u float64) float64 {
	return fraction(fraction(c.A*u*u/(1+c.B*u)) + fraction((c.Delay+p.advance)*u) + fraction(p.turn))
}

func fraction(turns float64) float64 { return turns - math.Round(turns) }

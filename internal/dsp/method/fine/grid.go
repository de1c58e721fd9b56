package fine

import (
	"iter"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// A taper of width d rings for ringing/d samples, to under 1e-6, beyond the delay of its
	// cut. Its tail is so low that it needs only tailRinging/d beyond the delay of its end.
	ringing, tailRinging = 7, 4.5

	// A block has a multiple of frameUnit frames, so that its transforms are whole squares.
	// With more than mostFrames, a multiplier's phase would outgrow the kernel's fixed point.
	frameUnit, mostFrames = 256, 1 << 18
	mostTurns             = 1 << 17

	leastBands, mostBands = 64, 1 << 14
	// A block of a series is a multiple of seriesUnit: a tile for each leg of its first pass.
	seriesUnit = firstRadix * bank.Batch
	mostBins   = 1 << 26
	mostShares = 64
)

// A layout is a way to cut a stream into blocks.
type layout struct {
	channels int // made from each input channel; also the samples in a frame
	// bands is the number of series that a bank makes. If it is 1 there is no bank, and
	// the samples themselves are the one series.
	bands  int
	frames int // in a block
	// circular says that a block is the whole of the signal's period, and loses nothing.
	circular bool
	// shares is how many tasks divide the channels of one input channel. Each repeats the
	// split, and keeps only its own series. It is 1 unless memory is short.
	shares int
}

// bins returns how many samples a block spans, which is how many bins it has across the band.
func (l layout) bins() int { return l.channels * l.frames }

// step returns the number of samples for each of a series.
func (l layout) step() int { return max(1, l.bands*3/4) }

// length returns the length of a block of a series.
func (l layout) length() int { return l.bins() / l.step() }

// tileSamples returns how many samples a tile of a series spans.
func (l layout) tileSamples() int { return bank.Batch * l.step() }

// joins reports whether a channel is made from several series.
func (l layout) joins() bool { return l.bands > l.channels }

// hopUnit returns the fewest frames by which blocks can advance.
func (l layout) hopUnit() int {
	if l.bands == 1 {
		return 1
	}
	unit := 1
	for unit*l.channels%l.tileSamples() != 0 { // it is 3 times a power of two
		unit = max(3, 2*unit)
	}
	return unit
}

// layouts yields every layout for a recipe.
func layouts(r *recipe.Recipe) iter.Seq[layout] {
	channels := r.Results[0].Detection.Frame
	return func(yield func(layout) bool) {
		frames := r.Length / int64(channels)
		if !r.Halved() && r.Length%int64(channels*frameUnit) == 0 && frames <= mostFrames && r.Length <= mostBins && fft.Smooth(frames) {
			if !yield(layout{channels, 1, int(frames), true, 1}) {
				return
			}
		}
		for bands := 1; bands <= mostBands; bands = max(2*bands, leastBands) {
			for _, odd := range []int{1, 3, 5, 9, 15} {
				for l := (layout{channels, bands, odd * frameUnit, false, 1}); l.frames <= mostFrames && l.bins() <= mostBins; l.frames *= 2 {
					fits := l.bins()%(l.step()*seriesUnit) == 0
					if bands == 1 {
						fits = !r.Halved() // only a bank takes the analytic half of real samples
					}
					if fits && !yield(l) {
						return
					}
				}
			}
		}
	}
}

// shared returns the layouts in which tasks divide the series of some others among them.
func shared(layouts []layout) (all []layout) {
	for _, l := range layouts {
		for l.shares = 2; l.shares <= min(l.bands, mostShares) && !l.joins(); l.shares *= 2 {
			all = append(all, l)
		}
	}
	return all
}

// A probe is one of the channels that have the least and greatest delays and sweeps.
type probe struct {
	result   int
	chirp    recipe.Chirp
	window   recipe.Window
	from, to int64 // its frames
}

// probes returns those of every result. Delays run one way across the band, but the
// outer windows of an input channel are narrower than the others.
func probes(r *recipe.Recipe) (all []probe) {
	for i := range r.Results {
		result := &r.Results[i]
		last := result.Detection.Frame - 1
		for _, channel := range []int{0, r.Input.NChan - 1}[:min(2, r.Input.NChan)] {
			for _, fine := range []int{0, last, 1, last - 1}[:min(4, last+1)] {
				from, to := result.Frames(channel, fine)
				all = append(all, probe{i, result.ChirpOf(channel, fine), result.Detection.Window(fine), from, to})
			}
		}
	}
	return all
}

// lags returns the least and the greatest lag of a chirp in a band, without its Shift.
func lags(c recipe.Chirp, band recipe.Passband) (early, late float64) {
	low, high := c.Lag(band.Low), c.Lag(band.High)
	return min(low, high), max(low, high)
}

// delay returns how many samples after its own time a channel's frame is made, in the
// input's time. Where series are joined, the others wait for the latest.
func (l layout) delay(c recipe.Chirp, w recipe.Window) int64 {
	early, late := lags(c, w.Support())
	if !l.joins() {
		late = (early + late) / 2
	}
	return c.Shift + int64(math.Round(late))
}

// reach is what a layout's blocks must allow for.
type reach struct {
	halo int // frames lost at each end of a block
	// The most tiles by which a series waits for another, and a bound on their mean.
	spread, meanSpread int
}

// reach measures a layout against some probes. It reports whether the layout can serve them.
func (l layout) reach(probes []probe) (r reach, ok bool) {
	var halo, sweep, lastSweep, meanSweep float64
	for i := range probes {
		p := &probes[i]
		support, taper := p.window.Support(), min(p.window.LowTaper, p.window.HighTaper)
		early, late := lags(p.chirp, support)
		if l.circular {
			if (late-early)*(support.High-support.Low) > 8*mostTurns {
				return r, false
			}
			continue
		}
		if !l.joins() {
			first, last := lags(p.chirp, p.window.Passband)
			middle := (early + late) / 2
			halo = max(halo, late-middle+tailRinging/taper, max(middle-first, last-middle)+ringing/taper)
			continue
		}
		// A series is delayed by whole tiles, and shares a channel with its neighbours under ramps.
		width := 1.25 / float64(l.bands)
		for _, low := range []float64{support.Low, support.High - width} {
			first, last := lags(p.chirp, recipe.Passband{Low: low, High: low + width})
			halo = max(halo, (last-first+float64(l.tileSamples()))/2+ringing/min(taper, width/5))
		}
		// Probes come in pairs from opposite ends of an input channel, and sweeps are convex.
		if sweep = max(sweep, late-early); i%2 == 1 {
			meanSweep = max(meanSweep, 1.125*(lastSweep+late-early)/2)
		}
		lastSweep = late - early
	}
	if l.circular {
		return r, true
	}
	if halo = halo/float64(l.channels) + 0.75; !(2*halo < float64(l.frames)) { // a channel's delay is in whole frames
		return r, false
	}
	r.halo = int(math.Ceil(halo))
	if tile := float64(l.tileSamples()); l.joins() {
		r.spread = int(sweep/tile) + 2
		r.meanSpread = min(r.spread, int(meanSweep/tile)+2)
	}
	return r, l.frames-2*r.halo >= l.hopUnit()
}

// A grid places all of a job's blocks. Block b gives each channel hop frames, those that
// are made from start + b*hop*channels on in the input's time.
type grid struct {
	layout
	reach
	recipe *recipe.Recipe
	hop    int
	start  int64
	span   int64 // frames, from start, within which all are made
	// delays bounds those of each result's channels.
	delays    [][2]int64
	readLimit int // in bytes
}

// newGrid finds the times at which frames are made. It leaves hop for the caller to choose.
func newGrid(r *recipe.Recipe, l layout, reach reach, probes []probe) grid {
	g := grid{layout: l, reach: reach, recipe: r, span: int64(l.frames)}
	if l.circular {
		return g
	}
	frame := int64(l.channels)
	start, end := int64(math.MaxInt64), int64(math.MinInt64)
	for len(probes) > 0 {
		first, result := r.Results[probes[0].result].First, probes[0].result
		delays := [2]int64{math.MaxInt64, math.MinInt64}
		for ; len(probes) > 0 && probes[0].result == result; probes = probes[1:] {
			p := &probes[0]
			delay, slack := l.delay(p.chirp, p.window), 2*frame
			// Two delays, which each run one way, may not do so together. And a channel's frames end
			// with the input or with a selected stretch, so an inner channel's may end last.
			if r.Input.Dedispersed != nil || r.Args.Timed() {
				early, late := lags(p.chirp, p.window.Support())
				slack += int64(late - early)
			}
			delays = [2]int64{min(delays[0], delay-slack), max(delays[1], delay+slack)}
			if r.Args.Edges != recipe.Wrap {
				start, end = min(start, first+p.from*frame+delay-slack), max(end, first+p.to*frame+delay+slack)
			}
		}
		if r.Args.Edges == recipe.Wrap {
			least := delays[0]
			if spread := delays[1] - least; spread >= r.Length || max(-least, least) >= r.Length {
				delays[0] = mod(least, r.Length)
				delays[1] = delays[0] + min(spread, r.Length)
			}
			start, end = min(start, first+delays[0]), max(end, first+r.Results[result].Samples+delays[1])
		}
		g.delays = append(g.delays, delays)
	}
	g.start = start &^ 1 // a bank must take real samples in fours
	g.span = fft.CeilDiv(end-g.start, frame)
	return g
}

// place returns the first frame that block 0 gives a channel, and the Shift that stands for its
// chirp's own. They differ by whole periods of the signal, so that a sweep that wraps many
// times costs no more than one that wraps once.
func (g *grid) place(result, channel, fine int, c recipe.Chirp) (offset, shift int64) {
	r := g.recipe
	if g.circular {
		offset, _ = r.Results[result].Frames(channel, fine)
		return offset, c.Shift % r.Length
	}
	delay := g.delay(c, r.Results[result].Detection.Window(fine))
	if least := g.delays[result][0]; r.Args.Edges == recipe.Wrap {
		laps := floorDiv(delay-least, r.Length) * r.Length
		delay, c.Shift = delay-laps, c.Shift-laps
	}
	return g.offset(result, delay), c.Shift
}

func (g *grid) offset(result int, delay int64) int64 {
	frame := int64(g.channels)
	return floorDiv(g.start-g.recipe.Results[result].First-delay+frame/2, frame)
}

// offsets bounds those of a result's channels.
func (g *grid) offsets(result int) (least, most int64) {
	if g.circular {
		return 0, g.recipe.Results[result].Samples / int64(g.channels)
	}
	return g.offset(result, g.delays[result][1]), g.offset(result, g.delays[result][0])
}

// window returns the length of the bank's window.
func (g *grid) window() int {
	const taps = 10
	if g.bands == 1 {
		return 0
	}
	return taps * g.bands
}

// firstSample returns the first sample on which a block depends, if no series waits.
func (g *grid) firstSample(block int64) int64 {
	return g.start + (block*int64(g.hop)-int64(g.halo))*int64(g.channels) - int64(g.window()/2)
}

func mod(a, n int64) int64 { return (a%n + n) % n }

func floorDiv(a, n int64) int64 { return (a - mod(a, n)) / n }

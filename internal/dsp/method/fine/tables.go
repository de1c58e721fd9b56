package fine

import (
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// tables holds what all of a job's tasks on a node share.
//
// Bins are counted from the band's lower edge. A channel's own are frames wide, and its
// window reaches an eighth of that further on each side. So does a series' clean band.
type tables struct {
	*grid
	bank             *bank.Bank // nil if there is one band
	split            proof.Split
	forward, inverse *line
	// These check the two transforms.
	forwardCheck, inverseCheck transformCheck
	// rows has the place of each row of a series' spectrum, twice over so that runs need not wrap.
	rows     []int
	sections []int // of the forward line
	// samples has the places of the two samples of each row of frames.
	samples [][2]int
	numbers []float64 // of the lanes, in the kernels' order

	taper []float64 // a window's rise over the quarter of a channel, not scaled
	ramp  []float64 // a series' share of the quarter of a band where it takes over from the last
	flat  []float64 // what undoes the gain of the bank and the transforms, over a series' clean band

	mu     sync.Mutex
	shapes map[int]func() [][]float32 // by the first channel that has them

	// tamper, in tests, sees each buffer after it is filled.
	tamper func(step string, buffer []byte)
}

func newTables(g *grid, seed uint64) *tables {
	t := &tables{grid: g, shapes: map[int]func() [][]float32{}, numbers: fft.Aligned[float64](lanes)}
	if g.bands > 1 {
		t.bank = bank.New(bank.Channels, g.bands)
	}
	var group sync.WaitGroup // the node's other tasks are waiting, so their processors are free
	group.Go(func() {
		if t.bank != nil {
			t.split = proof.NewSplit(t.bank, g.coding(), seed)
		}
		t.forward = newLine(g.length(), 1)
		t.rows = append(t.forward.places, t.forward.places...) //nolint:gocritic // The line keeps its own.
		t.sections = t.forward.sections()
		t.forwardCheck = t.newForwardCheck(proof.Rand(seed, -1))
	})
	group.Go(func() {
		t.inverse = newLine(2*g.frames, 2)
		for i := range len(t.inverse.places) / 2 {
			t.samples = append(t.samples, [2]int(t.inverse.places[2*i:]))
		}
		t.inverseCheck = t.newInverseCheck(proof.Rand(seed, -2))
	})
	group.Go(func() {
		unit := recipe.Window{Passband: recipe.Passband{High: 1}, LowTaper: 0.25, HighTaper: 0.25}
		t.taper = tabulate(g.frames/4+1, func(i float64) float64 { return unit.At(i/float64(g.frames) - 0.125) })
	})
	for lane := range lanes {
		t.numbers[fft.Float64Place(lane)] = float64(lane)
	}
	if band := g.bins() / g.bands; g.bands > 1 {
		length := float64(g.length())
		t.flat = tabulate(band*5/4, func(i float64) float64 { return 1 / (length * t.bank.Gain((i-float64(band*5/8))/length)) })
		if g.joins() {
			t.ramp = tabulate(band/4, func(i float64) float64 { return recipe.Ramp(0.5 - i/float64(band/4)) })
		}
	}
	group.Wait()
	return t
}

func tabulate(n int, f func(i float64) float64) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = f(float64(i))
	}
	return values
}

// frequency returns that of a bin, in cycles a sample.
func (l layout) frequency(bin float64) float64 { return bin/float64(l.bins()) - 0.5 }

// binsOf returns the bins [from, to) that a channel's window may reach, if the band had no edges.
func (l layout) binsOf(fine int) (from, to int) {
	return fine*l.frames - l.frames/8, (fine+1)*l.frames + l.frames/8
}

// seriesOf returns the series [from, to) from which a channel is made.
func (l layout) seriesOf(fine int) (from, to int) {
	if !l.joins() {
		return fine * l.bands / l.channels, fine*l.bands/l.channels + 1
	}
	low, high := l.binsOf(fine)
	band := l.bins() / l.bands
	return max(0, low+band/8) / band, min(l.bands, fft.CeilDiv(high-band/8, band))
}

// partOf returns the bins [from, to) that a series gives a channel.
func (l layout) partOf(fine, series int) (from, to int) {
	low, high := l.binsOf(fine)
	band := l.bins() / l.bands
	return max(low, series*band-band/8, 0), min(high, (series+1)*band+band/8, l.bins())
}

// shapesOf returns, for each series of a channel, the size of the multiplier of each of its bins.
func (t *tables) shapesOf(fine int) [][]float32 {
	// The inner channels have only a few shapes between them.
	if period := max(1, t.channels/t.bands); fine > 0 && fine < t.channels-1 {
		if t.bands == 1 {
			period = 1
		}
		fine = (fine-1)%period + 1
	}
	t.mu.Lock()
	shapes := t.shapes[fine]
	if shapes == nil {
		shapes = sync.OnceValue(func() [][]float32 { return t.makeShapes(fine) })
		t.shapes[fine] = shapes
	}
	t.mu.Unlock()
	return shapes()
}

func (t *tables) makeShapes(fine int) (shapes [][]float32) {
	window := t.recipe.Results[0].Detection.Window(fine)
	level := 1 / math.Sqrt(window.High-window.Low)
	low, high := t.binsOf(fine)
	first, end := t.seriesOf(fine)
	for series := first; series < end; series++ {
		from, to := t.partOf(fine, series)
		shape := fft.Aligned[float32](to - from)
		for bin := from; bin < to; bin++ {
			gain := level
			switch in := min(bin-low, high-bin); {
			case fine == 0 && bin < high-len(t.taper), fine == t.channels-1 && bin > low+len(t.taper):
				if u := t.frequency(float64(bin)); u < window.Low+window.LowTaper/2 || u > window.High-window.HighTaper/2 {
					gain = window.At(u)
				}
			case in < len(t.taper):
				gain *= t.taper[in]
			}
			shape[bin-from] = float32(gain * t.share(bin, series, series > first, series < end-1))
		}
		shapes = append(shapes, shape)
	}
	return shapes
}

// share returns what a series' bin is multiplied by, apart from the window and the chirp.
// If it has a neighbour below or above in the channel, their shares add up to 1.
func (t *tables) share(bin, series int, below, above bool) float64 {
	const twoSamples = math.Sqrt2 / 2 // a frame's power is their mean
	if t.bands == 1 {
		return twoSamples / float64(t.bins())
	}
	band := t.bins() / t.bands
	i := bin - series*band + band/8
	switch share := twoSamples * t.flat[i]; {
	case below && i < len(t.ramp):
		return share * t.ramp[i]
	case above && i >= band:
		return share * (1 - t.ramp[i-band])
	default:
		return share
	}
}

func (t *tables) show(step string, buffer []byte) {
	if t.tamper != nil {
		t.tamper(step, buffer)
	}
}

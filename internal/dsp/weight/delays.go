package weight

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A response's delays come from the spectra of windows along its bins, so a response of any length takes little memory.
// A short one repeats within its window, and its delays are exact. Those of a long one are widened by two parts in a million of it.
const (
	shortestWindow, longestWindow = 1 << 10, 1 << 20
	// strayEnergy is the share of an impulse's energy that may come before the least delay, and after the greatest.
	strayEnergy = 0.005
)

// MeasureDelays returns those of a recipe's response, given a reader of its bins in their plain coding.
// A stream whose bins are all real counts as a real response, which has only echoes.
func MeasureDelays(ctx context.Context, r *recipe.Recipe, read func(context.Context, signal.Box, []byte) error) (recipe.Delays, error) {
	m := *r.Response
	n := windowFor(m.Samples)
	room := memory.Get(windowerBytes(n))
	defer room.Release()
	parts := newPartEchoes(r)
	if parts != nil {
		defer parts.room.Release()
	}
	w, ofReal := newWindower(m, n, room.Bytes), echoes{peaks: map[int64]float64{}}
	least, most, centre := math.MaxInt, math.MinInt, -1
	for stream := range m.Streams() {
		isReal, err := w.measure(ctx, stream, read)
		total := floats.Sum(w.energies)
		if err == nil && isReal && r.HasEchoes() {
			var s spread
			s, err = w.spread(ctx)
			ofReal.add(s)
		}
		if err == nil && isReal && parts != nil {
			err = parts.add(ctx, m, stream, read)
		}
		if err != nil {
			return recipe.Delays{}, err
		}
		if !(total > 0) { // or it is not finite, and the job fails
			continue
		}
		if isReal {
			clear(w.energies)
			w.energies[0] = total
		}
		if centre < 0 { // delays repeat, so all are counted from one
			centre = floats.MaxIdx(w.energies)
		}
		var sum float64
		for step := -n / 2; step < n/2 && sum <= (1-strayEnergy)*total; step++ {
			if sum += w.energies[(centre+step+n)%n]; sum >= strayEnergy*total {
				least, most = min(least, step), max(most, step)
			}
		}
	}
	if centre < 0 {
		return recipe.Delays{}, nil
	}
	centre = (centre+n/2)%n - n/2
	samples := func(step int) int64 { return int64(math.Round(float64(centre+step) * float64(m.Samples) / float64(n))) }
	d := recipe.Delays{Least: samples(least), Most: samples(most), Echoes: ofReal.list()}
	if parts != nil {
		for _, e := range parts.beyond(d.Echoes) {
			d.Echoes, ofReal.most = append(d.Echoes, e), max(ofReal.most, e.Most)
		}
		ofReal.floor = max(ofReal.floor, parts.floor)
	}
	if ofReal.most > 0 && r.DelaysGaps() { // a job that detects weighs them one by one
		d.Least, d.Most = min(d.Least, -ofReal.most), max(d.Most, ofReal.most)
	}
	if !r.MeasuresParts() || ofReal.floor < recipe.HarmlessShift {
		return d, nil
	}
	lost, err := r.ShareInGaps(ctx)
	d.Floor, d.Lost = ofReal.floor, lost
	return d, err
}

// windowFor returns the length of the windows for a response of so many bins.
func windowFor(bins int64) int {
	return max(shortestWindow, min(1<<bits.Len64(uint64(4*bins-1)), longestWindow))
}

func windowerBytes(n int) int { return fft.RowSize(n)*fft.VecBytes + (8+8+8+4+2)*n }

// windower finds how the energy of an impulse is spread in time by each stream of a response.
type windower struct {
	meta     signal.Meta
	row      *fft.Row
	spectrum []fft.Vec
	raw      []byte
	bins     []complex64
	hann     []float32
	// energies is by delay, in steps of the response's length over the window's.
	energies []float64
	sketch   []complex64 // nil unless the response has over sketchBins
}

func newWindower(m signal.Meta, n int, room []byte) *windower {
	take := func(bytes int) (part []byte) { part, room = room[:bytes], room[bytes:]; return part }
	w := &windower{meta: m, row: fft.NewRow(n), spectrum: fft.Vecs(take(fft.RowSize(n) * fft.VecBytes))}
	w.raw, w.bins, w.energies, w.hann = take(8*n), signal.As[complex64](take(8*n)), signal.As[float64](take(8*n)), signal.As[float32](take(4*n))
	if m.Samples > sketchBins {
		w.sketch = signal.As[complex64](take(8 * sketchBins))
	}
	for i := range w.hann {
		w.hann[i] = float32(math.Pow(math.Sin(math.Pi*float64(i)/float64(n)), 2))
	}
	return w
}

// measure sets the energies of one stream, and reports whether its bins are all real.
func (w *windower) measure(ctx context.Context, stream int, read func(context.Context, signal.Box, []byte) error) (bool, error) {
	n, isReal, sketched := len(w.bins), true, int64(0)
	clear(w.energies)
	for first := int64(0); first < w.meta.Samples; first += int64(n / 2) {
		if err := w.load(ctx, stream, first, read); err != nil {
			return false, err
		}
		for ; sketched < int64(len(w.sketch)) && sketched*w.meta.Samples/sketchBins < first+int64(n); sketched++ {
			w.sketch[sketched] = w.bins[sketched*w.meta.Samples/sketchBins-first]
		}
		isReal = isReal && !slices.ContainsFunc(w.bins, func(h complex64) bool { return imag(h) != 0 })
		values, peak := signal.As[float32](w.bins), float32(0)
		for _, v := range values {
			peak = max(peak, v, -v)
		}
		if peak == 0 {
			continue
		}
		for i := range values {
			values[i] = values[i] / peak * w.hann[i/2]
		}
		w.row.Forward(w.spectrum, signal.As[byte](w.bins), signal.Complex64, nil)
		for k := range n {
			vec, lane := w.row.Locate(k)
			re, im := float64(peak)*float64(w.spectrum[vec].Re[lane]), float64(peak)*float64(w.spectrum[vec].Im[lane])
			w.energies[(n-k)%n] += re*re + im*im
		}
	}
	return isReal, nil
}

// load sets the window's bins, from one of the response's on. They repeat.
func (w *windower) load(ctx context.Context, stream int, first int64, read func(context.Context, signal.Box, []byte) error) error {
	length := w.meta.Samples
	once := min(int64(len(w.bins)), length)
	if err := readRepeating(ctx, w.meta, stream, first, w.bins[:once], w.raw, read); err != nil {
		return err
	}
	for i := once; i < int64(len(w.bins)); i++ {
		w.bins[i] = w.bins[i-length]
	}
	return ctx.Err()
}

// readRepeating fills dst with a stream's bins from one on, and round from the last to the first. raw is room for them as they are read.
func readRepeating(ctx context.Context, m signal.Meta, stream int, first int64, dst []complex64, raw []byte, read func(context.Context, signal.Box, []byte) error) error {
	coding := m.Coding.Plain()
	for from := first % m.Samples; len(dst) > 0; from = 0 {
		box := signal.Box{Stream: stream, Streams: 1, From: from, To: min(from+int64(len(dst)), m.Samples)}
		if err := read(ctx, box, raw[:coding.Bytes(box.Len())]); err != nil {
			return err
		}
		DecodeComplex(dst[:box.Len()], raw, coding)
		dst = dst[box.Len():]
	}
	return nil
}

// DecodeComplex fills dst with samples in a plain coding, which may be real.
func DecodeComplex(dst []complex64, src []byte, c signal.Coding) {
	values := signal.As[float32](dst)[:c.Values()*int64(len(dst))]
	c.Decode(values, src, 0)
	for i := len(dst) - 1; i >= 0 && !c.Complex; i-- {
		dst[i] = complex(values[i], 0)
	}
}

// delayedGaps returns the gaps within a box of the transform's samples, once a response has delayed them. Each holds
// every sample that it touches. It leaves out those that keep their sweep.
func delayedGaps(ctx context.Context, r *recipe.Recipe, res *recipe.Result, box signal.Box) (all []signal.Gap, _ error) {
	done, err := recipe.Sweeps(r.Input, r.Input.Range(0, 0))
	if err != nil {
		return nil, err
	}
	delays, keepsSweeps := r.GapDelays(), r.KeepsSweeps(res)
	before, after := r.Touched(done)
	head, tail := r.Touched(res.Chirps)
	early, late := tail-delays.Least, head+delays.Most
	near := box
	near.From, near.To = box.From-late, box.To+early
	for origin := near.From - (near.From%r.Length+r.Length)%r.Length; origin < near.To; origin += r.Length {
		part := near.Clip(origin, origin+r.Length)
		part.From, part.To = part.From-before, part.To+after
		gaps, err := lapGaps(ctx, r, part, origin)
		if err != nil {
			return nil, err
		}
		for _, g := range gaps {
			if keepsSweeps && (g.Swept || res.Chirps != nil && r.Input.Dedispersed == nil) {
				continue
			}
			if g.Swept {
				g.Swept, g.From, g.To = false, max(g.From-after, origin), min(g.To+before, origin+r.InputSamples())
			}
			if g.From < g.To {
				g.From, g.To = g.From-early, g.To+late
				all = append(all, g)
			}
		}
	}
	return all, nil
}

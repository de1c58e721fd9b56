package subbands

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A filtered edge series is kept in runs of edgeRun samples, each with its own seal.
const (
	edgeRun      = 32
	edgeRunBytes = proof.SealBytes + 8*edgeRun
)

// edgeLead returns the time from the start of a filtered edge series to its result's sample 0.
func (c *cut) edgeLead() int64 { return ceilTo(batch*c.step, c.factor) + sliverLead*c.factor }

// edgeSamples returns the length of an edge series, before and after it is filtered.
func (c *cut) edgeSamples() int64 {
	return ceilTo((c.Length+2*c.edgeLead())/c.factor+fft.Taps, edgeRun)
}

// edgeBins returns the bins of the whole-length transform that lie in the sliver.
func (c *cut) edgeBins() (first, n int64) {
	first = fft.CeilDiv(c.Length, 2) - c.Length/(4*c.factor) - 1
	return first, c.Length + 1 - 2*first
}

// edgeTransform returns the length of the convolutions that filter an edge series.
func (c *cut) edgeTransform() int64 {
	_, bins := c.edgeBins()
	return smoothAbove(c.edgeSamples()+bins+2, fft.Lanes)
}

// smoothAbove returns the least length, of at least n, that is unit times 1, 3 or 5 times a power of two.
func smoothAbove(n, unit int64) (least int64) {
	for _, length := range [...]int64{unit, 3 * unit, 5 * unit} {
		for length < n {
			length *= 2
		}
		if least == 0 || length < least {
			least = length
		}
	}
	return least
}

// edgeFilter applies H E to an edge series, for any Length.
//
// The sliver's bins lie factor/Length cycles apart for each sample of the series. So the sums
// to them and back are chirp-z transforms (Bluestein's method): each is a convolution with
// exp(pi i d^2 factor/Length), between products with that same chirp. The two products
// that stand between the convolutions cancel.
type edgeFilter struct {
	*cut
	row    *proof.Row
	kernel []fft.Vec   // the chirp's spectrum
	chirp  []complex64 // for each sample, with the tone that puts the first bin in its place
	place  int64       // of the first bin. With the bins in the middle, both convolutions have the same lags.
	gains  []float64   // by bin: E over the gain of every other filter on the way
	err    error       // from making the kernel
}

func (c *cut) newEdgeFilter() *edgeFilter {
	first, bins := c.edgeBins()
	samples, n := c.edgeSamples(), c.edgeTransform()
	f := &edgeFilter{cut: c, row: proof.NewRow(int(n), c.Seed), place: (samples - bins) / 2}
	chirp := func(i, tone int64) complex64 {
		return complex64(fft.Ratio((i+tone)*c.factor, 2*c.Length).Times(i).Phasor())
	}
	kernel := make([]complex64, n)
	for d := range n/2 + 1 {
		kernel[d] = chirp(d, 0) / complex(float32(n), 0)
		kernel[(n-d)%n] = kernel[d]
	}
	f.kernel = make([]fft.Vec, f.row.Size())
	f.err = f.row.Forward(f.kernel, signal.As[byte](kernel), signal.Complex64, nil)
	for i := range samples {
		f.chirp = append(f.chirp, chirp(i, 2*(first-f.place)-c.Length))
	}
	for k := first; k < first+bins; k++ {
		gain := 0.0
		if u := float64(2*k-c.Length) / float64(2*c.Length) * float64(c.factor); -0.25 < u && u < 0.25 {
			gain = edgeTaper(u) / (c.sliverGain(u) * kaiserGain(u) * bank.Voltages.Gain(u*float64(c.step)/float64(c.factor)) * float64(c.Length))
		}
		f.gains = append(f.gains, gain)
	}
	return f
}

// respond multiplies each bin by its response in a channel whose result starts at a time, and conjugates
// it. Sample j of the filtered series is then what the join needs in a frame that begins at
// start - edgeLead + j*factor.
func (f *edgeFilter) respond(bins []complex64, c recipe.Chirp, start int64) {
	first, _ := f.edgeBins()
	c.Shift = 0
	// The join's window has its centre between two samples, so this counts half samples.
	advance := fft.Ratio(2*(start-f.edgeLead()+sliverLead*f.factor)+windowFrames*f.step-1, 4*f.Length)
	sign := float64(1 - start&1*2) // the join alternates its signs from the result's first sample on
	for i, gain := range f.gains {
		k := first + int64(i)
		bins[i] = conj(bins[i] * complex64(c.At((k+f.Length)%f.Length, f.Length)*advance.Times(2*k-f.Length).Phasor()*complex(sign*gain, 0)))
	}
}

// edgeWork is the working space of an edge task.
type edgeWork struct {
	row, bins []complex64
	spectrum  []fft.Vec
}

func (f *edgeFilter) convolve(w *edgeWork) error {
	return f.row.Filter(w.row, signal.As[byte](w.row), signal.Complex64, w.spectrum, func(piece fft.Piece) { piece.Times(piece.Data, piece.Of(f.kernel)) })
}

// term is one piece's share of a stream's series, from a sample on, which may be negative.
type term struct {
	at      int64
	samples []complex64
}

// filter adds up a series, and returns it filtered.
func (f *edgeFilter) filter(w *edgeWork, terms []term, c recipe.Chirp, start int64) ([]complex64, error) {
	clear(w.bins)
	first, _ := f.edgeBins()
	for member := range f.recorded { // of each pair, if samples are real
		clear(w.row)
		for _, t := range terms {
			addTo(w.row[t.at+sliverLead:], t.samples)
		}
		for i, a := range f.chirp {
			if x := w.row[i]; f.recorded == 2 {
				w.row[i] = complex([...]float32{real(x), imag(x)}[member], 0)
			}
			w.row[i] *= conj(a)
		}
		if err := f.convolve(w); err != nil {
			return nil, err
		}
		for i, x := range w.row[f.place:][:len(w.bins)] {
			if member == 1 { // it is half a sample late, and this bin is number k + Length/2 of 2 Length
				x *= complex64(fft.Ratio(-((first + int64(i) + f.Length/2 + f.Length) % f.Length), 2*f.Length).Phasor())
			}
			w.bins[i] += x
		}
	}
	f.respond(w.bins, c, start)
	clear(w.row)
	copy(w.row[f.place:], w.bins)
	err := f.convolve(w)
	for i, a := range f.chirp {
		w.row[i] = a * conj(w.row[i])
	}
	return w.row[:len(f.chirp)], err
}

func conj(x complex64) complex64 { return complex(real(x), -imag(x)) }

// runEdge keeps one tile for each stream of its band, which holds the filtered series.
func (p *program) runEdge(ctx context.Context, t flow.Task, env flow.Env) error {
	band, result := t.Index/len(p.Results), t.Index%len(p.Results)
	go p.edgeFilter() // while the slivers arrive, since every join waits for this task
	slivers, err := flow.FetchTiles(ctx, env, p.Needs(t)[0])
	if err != nil {
		return err
	}
	rows := make([][]complex64, len(slivers))
	for task, tile := range slivers {
		data, err := proof.Open(tile, decimateStage, task, band)
		if err != nil {
			return err
		}
		rows[task] = signal.As[complex64](data)
	}
	f, streams := p.edgeFilter(), p.bandStreams(band)
	if f.err != nil {
		return f.err
	}
	sizes := make([]int, streams.Streams)
	for i := range sizes {
		sizes[i] = len(f.chirp) / edgeRun * edgeRunBytes
	}
	w := &edgeWork{scratch(env, int64(f.row.Len())), scratch(env, int64(len(f.gains))), scratchVecs(env, f.row.Size())}
	for i, tile := range env.Keep(sizes) {
		stream := streams.Stream + i
		terms, channel := p.terms(rows, stream), stream/p.Input.NPol
		start := p.origin(&p.groups[channel/p.groups[0].channels], result, channel)
		err := proof.Repeat(func() ([]byte, error) {
			series, err := f.filter(w, terms, p.Results[result].Chirps.At(channel), start)
			for run := range len(series) / edgeRun {
				sealed := tile[run*edgeRunBytes:][:edgeRunBytes]
				copy(signal.As[complex64](sealed[proof.SealBytes:]), series[run*edgeRun:])
				proof.Seal(sealed, edgeStage, result, stream, run)
			}
			if err == nil {
				err = ctx.Err()
			}
			return tile, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// terms takes the next row off each piece that has the stream.
func (p *program) terms(rows [][]complex64, stream int) (terms []term) {
	for task := range p.pieces {
		if piece := p.piece(task); piece.Stream <= stream && stream < piece.Stream+piece.Streams {
			at, n := p.decimated(piece.From, piece.To)
			terms, rows[task] = append(terms, term{at, rows[task][:n]}), rows[task][n:]
		}
	}
	return terms
}

// edgeRuns returns the runs of a filtered edge series that give a result's samples in a box.
func (c *cut) edgeRuns(box signal.Box) (from, to int) {
	first := (box.From-batch*c.step+c.edgeLead())/c.factor - early
	last := (ceilTo(box.To, batch*c.step)+c.edgeLead())/c.factor + fft.Taps - 1 - early
	return int(first / edgeRun), int(last/edgeRun) + 1
}

// edgeUnit returns the number of runs to which a join task rounds out what it fetches of each edge series. Neighbours
// then ask for the same parts, which their node fetches once. Otherwise every join of the job would call on one node.
func (c *cut) edgeUnit() int64 {
	runs := min(16, c.edgeSamples()/edgeRun/64) // over all of a task's series: 4 KB at most, and a small part of the whole
	if c.exchanged() {
		return max(1, runs/c.streams())
	}
	return max(1, runs/c.streams()/int64(len(c.Results)))
}

// fetchedRuns returns the runs that the task which makes a box fetches.
func (c *cut) fetchedRuns(box signal.Box) (from, to int) {
	from, to = c.edgeRuns(box)
	return int(floorTo(int64(from), c.edgeUnit())), int(min(ceilTo(int64(to), c.edgeUnit()), c.edgeSamples()/edgeRun))
}

// openEdge copies the samples of some sealed runs, from number first on, to dst.
func openEdge(dst []complex64, runs []byte, result, stream, first int) error {
	for i := range len(runs) / edgeRunBytes {
		data, err := proof.Open(runs[i*edgeRunBytes:][:edgeRunBytes], edgeStage, result, stream, first+i)
		if err != nil {
			return err
		}
		copy(dst[i*edgeRun:], signal.As[complex64](data))
	}
	return nil
}

// interpolator turns a filtered edge series into frames. It has the window's weights for
// each frame between two samples of the series.
type interpolator [][fft.Taps]float32

func newInterpolator(frames int64) interpolator {
	weights := make(interpolator, frames)
	for i := range weights {
		for tap := range fft.Taps {
			weights[i][tap] = float32(kaiser(float64(i)/float64(frames) + early - float64(tap)))
		}
	}
	return weights
}

// interpolate fills dst with the frames of a series from number first on. Frame 0 is at series[0].
func (weights interpolator) interpolate(dst []fft.Vec, series []complex64, first int) {
	at, phase := first/len(weights)-early, first%len(weights)
	for i := range dst {
		for lane := range fft.Lanes {
			x, w := (*[fft.Taps]complex64)(series[at:]), &weights[phase]
			var re, im float32
			for tap := range fft.Taps {
				re, im = re+w[tap]*real(x[tap]), im+w[tap]*imag(x[tap])
			}
			dst[i].Re[lane], dst[i].Im[lane] = re, im
			if phase++; phase == len(weights) {
				at, phase = at+1, 0
			}
		}
	}
}

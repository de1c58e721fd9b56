package fine

import (
	"context"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// binsBytes returns the size of a channel's bins, for a block of some frames.
func binsBytes(frames int) int { return 8*frames*5/4 + fft.VecBytes }

// planeFrames is how many frames are detected at a time. Their products stay in the level-1
// cache, and a float32 holds their weighted sum well.
const planeFrames = 1024

// planesBytes is the size of four products of those frames.
var planesBytes = 4 * 4 * detect.PlaneLength(planeFrames)

// A worker does one task of the first stage.
type worker struct {
	*tables
	sums    *detect.Sums
	repeats func(result int) bool
	source  source
	random  *rand.Rand
	pols    int
	slip    int64

	firstFine, endFine int       // the task's channels, of those that an input channel makes
	channels           []channel // of one input channel, by fine channel and then result
	waits              []int     // by series; -1 if the task does not keep it

	// These have each polarisation in turn. Bins and voltages have their real and
	// imaginary parts swapped, so that a forward transform inverts.
	spectrum, bins, voltages []byte
	planes                   detect.Planes

	spectrumRows, voltageRows [2][]unsafe.Pointer // from squaresAt

	// held names the block of a series that is in spectrum, and has the weighted sum of each polarisation.
	held struct {
		series, wait int
		section      int // the last that was fetched
		sums         [2]float64
	}
	terms  [5]float64
	checks [2 * fft.Lanes]float32
}

func newWorker(p *program, task flow.Task, sums *detect.Sums, env flow.Env) *worker {
	t, pols := p.tables(), p.recipe.Input.NPol
	w := &worker{
		tables: t, sums: sums, repeats: p.Repeats, random: proof.Rand(p.seed, task.Index), pols: pols, waits: make([]int, t.bands),
		spectrum: env.Scratch(pols * lineBytes(t.length())), bins: env.Scratch(pols * binsBytes(t.frames)),
		voltages: env.Scratch(pols * lineBytes(2*t.frames)),
		planes:   detect.Planes{Products: p.Products, Values: signal.As[float32](env.Scratch(planesBytes))},
	}
	w.firstFine, w.endFine = p.Fines(p.Share(task))
	for pol := range pols {
		w.spectrumRows[pol] = t.forward.squaresAt(address(w.spectrumOf(pol)), env.Scratch(squaresBytes(t.forward.length, lanes)))
		w.voltageRows[pol] = t.inverse.squaresAt(address(w.voltages[pol*lineBytes(t.inverse.length):]), env.Scratch(squaresBytes(t.inverse.length, lanes)))
	}
	// The spectrum's padding counts in its energy.
	for pitch, end := t.forward.pitch, t.forward.pitch; end <= len(w.spectrum); end += pitch {
		clear(w.spectrum[end-pitch+t.forward.length : end])
	}
	w.slip = p.slip(p.Share(task))
	if in := newInput(t.grid, env, w.slip*int64(p.channels)); t.bands == 1 {
		w.source = samples{t, in}
	} else {
		w.source = newSubbands(t, in, env)
	}
	return w
}

// run makes the task's frames from one input channel, for some results.
func (w *worker) run(ctx context.Context, input int, results [2]int) error {
	each, hop := results[1]-results[0], int64(w.hop)
	if w.channels == nil {
		w.channels = make([]channel, (w.endFine-w.firstFine)*each)
	}
	first, end := int64(math.MaxInt64), int64(math.MinInt64)
	for i := range w.waits {
		w.waits[i] = 0
		if i*w.shares/w.bands != w.firstFine*w.shares/w.layout.channels {
			w.waits[i] = -1
		}
	}
	for i := range w.channels {
		ch, result, fine := &w.channels[i], results[0]+i%each, w.firstFine+i/each
		if w.repeats(result) {
			continue // it has no frames of its own
		}
		if ch.from, ch.to = w.sums.Frames(result, input*w.layout.channels+fine); ch.from >= ch.to {
			continue
		}
		w.plan(ch, result, input, fine)
		ch.offset += w.slip
		first, end = min(first, (ch.from-ch.offset)/hop), max(end, fft.CeilDiv(ch.to-ch.offset, hop))
		for _, p := range ch.parts {
			w.waits[p.series] = max(w.waits[p.series], p.wait)
		}
	}
	if first >= end {
		return nil
	}
	w.source.begin(input, first, end, w.waits)
	for block := first; block < end; block++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.runBlock(ctx, input, block, each); err != nil {
			return err
		}
	}
	return nil
}

// runBlock makes one block of every channel. Each fine channel has some number of results.
func (w *worker) runBlock(ctx context.Context, input int, block int64, results int) error {
	if err := w.source.prepare(ctx, block); err != nil {
		return err
	}
	w.held.series = -1
	probed := w.random.IntN(len(w.channels))
	for i := range w.channels {
		ch := &w.channels[i]
		first := ch.offset + block*int64(w.hop)
		if from, to := max(ch.from, first), min(ch.to, first+int64(w.hop)); from < to {
			if err := w.filter(ch, block, i >= probed); err != nil {
				return err
			}
			if i >= probed {
				probed = len(w.channels)
			}
			if err := w.detect(ch, input, from, w.halo+int(from-first), w.halo+int(to-first)); err != nil {
				return err
			}
		}
		if (i+1)%results == 0 {
			next := w.bands
			if i+1 < len(w.channels) {
				next, _ = w.seriesOf(w.firstFine + (i+1)/results)
			}
			if err := w.source.release(ctx, block, next); err != nil {
				return err
			}
		}
	}
	return w.checkSpectrum()
}

// transform puts a block of a part's series in the spectrum, unless it is there.
func (w *worker) transform(p *part, block int64) error {
	if w.held.series == p.series && w.held.wait == p.wait {
		return nil
	}
	if err := w.checkSpectrum(); err != nil {
		return err
	}
	w.held.series, w.held.wait, w.held.section = p.series, p.wait, -1
	for pol := range w.pols {
		dst := w.spectrumOf(pol)
		sum, err := w.source.load(address(dst), block, p.series, p.wait, pol)
		if err != nil {
			return err
		}
		w.held.sums[pol] = sum
		w.show("first pass", dst)
		w.forward.finish(w.spectrumRows[pol])
	}
	w.show("spectrum", w.spectrum)
	return nil
}

func (w *worker) spectrumOf(pol int) []byte {
	size := lineBytes(w.forward.length)
	return w.spectrum[pol*size:][:size]
}

// checkSpectrum checks the spectrum once it has been used, so as to guard it all the while.
func (w *worker) checkSpectrum() error {
	if w.held.series < 0 {
		return nil
	}
	var sums, energies [2]float64
	for at, weights := 0, w.forwardCheck.output; at < len(weights); at += checkPeriod {
		some := weights[at:min(at+checkPeriod, len(weights))] // which stay in cache for the second polarisation
		for pol := range w.pols {
			sum, energy := fft.Inner(some, w.spectrumOf(pol)[4*at:][:4*len(some)], signal.Float32)
			sums[pol], energies[pol] = sums[pol]+sum, energies[pol]+energy
		}
	}
	for pol, sum := range sums[:w.pols] {
		if !sumsAgree(w.held.sums[pol], sum, energies[pol]/float64(w.forward.length)) {
			return proof.Failed("a block with a weighted sum of %g had %g after its transform", w.held.sums[pol], sum)
		}
	}
	return nil
}

var multipliers = [3][2]func(dst unsafe.Pointer, dstBack int, src unsafe.Pointer, srcBack int, rows []int, gains, lanes unsafe.Pointer, c *[5]float64){
	1: {multiply1, multiplyAdd1}, 2: {multiply2, multiplyAdd2},
}

// filter sets the bins to a block of a channel. If probe is set, it checks one of them.
func (w *worker) filter(ch *channel, block int64, probe bool) error {
	low, high := w.binsOf(ch.fine)
	bin, written := -1, ch.parts[0].from
	if probe {
		bin = written + w.random.IntN(ch.parts[len(ch.parts)-1].to-written)
	}
	var want complex128
	var scale float64
	w.clearBins(0, written-low)
	for i := range ch.parts {
		p := &ch.parts[i]
		if err := w.transform(p, block); err != nil {
			return err
		}
		// The first bins are shared with the part before.
		w.multiply(p, low, p.from, written, multipliers[w.pols][1])
		w.multiply(p, low, written, p.to, multipliers[w.pols][0])
		if written = p.to; p.from <= bin && bin < p.to {
			y, size := w.product(ch, i, bin)
			want, scale = want+y, scale+size
		}
	}
	w.clearBins(written-low, high-low)
	if !probe {
		return nil
	}
	if got := at(w.bins, -(bin-low)/lanes*rowBytes, bin%lanes); !proof.Agree(complex(imag(got), real(got)), want, scale) {
		return proof.Failed("a bin of a channel is %g, and should be %g", complex(imag(got), real(got)), want)
	}
	return nil
}

func (w *worker) clearBins(from, to int) {
	for pol := 0; pol < w.pols && from < to; pol++ {
		clear(w.bins[pol*binsBytes(w.frames):][8*from : 8*to])
	}
}

// rowOf returns the index in rows of a bin. Every series has frequency 0 at its bin 0.
func (w *worker) rowOf(bin int) int {
	return (bin + w.layout.bins()/2) % w.forward.length / lanes
}

// multiply gives a kernel the bins [from, to) of a part, whose channel's start at low.
func (w *worker) multiply(p *part, low, from, to int, kernel func(unsafe.Pointer, int, unsafe.Pointer, int, []int, unsafe.Pointer, unsafe.Pointer, *[5]float64)) {
	if from == to {
		return
	}
	w.terms = [5]float64{p.terms[0], p.terms[1], p.terms[2], p.terms[3], float64(from - (p.from+p.to)/2)}
	rows := w.rows[w.rowOf(from):][:(to-from)/lanes]
	w.fetch(rows, w.rowOf((from+to)/2))
	kernel(address(w.bins[8*(from-low):8*(to-low)]), -binsBytes(w.frames), address(w.spectrum), -lineBytes(w.forward.length),
		rows, address(p.shape[from-p.from:to-p.from]), address(w.numbers), &w.terms)
}

// fetch brings some rows of the spectrum into the cache, given the index of the middle one. They are scattered over
// a section that their neighbours will use too. Memory gives that several times as fast if it is asked for in order.
func (w *worker) fetch(rows []int, middle int) {
	if len(w.spectrum) <= largeBytes {
		return
	}
	if length := len(w.forward.places) / lanes; len(w.spectrum)/lanes <= largeBytes {
		if middle/length == w.held.section {
			return
		}
		w.held.section = middle / length
		rows = w.sections[w.held.section*length:][:length]
	}
	for pol := range w.pols {
		fetchRows(w.spectrumOf(pol), rows)
	}
}

// product works out in float64 what a part gives a bin of its channel's first polarisation,
// and the most that it could give.
func (w *worker) product(ch *channel, part, bin int) (y complex128, size float64) {
	p, u := &ch.parts[part], w.frequency(float64(bin))
	window := w.recipe.Results[ch.result].Detection.Window(ch.fine)
	x := at(w.spectrum, w.rows[w.rowOf(bin)], bin%lanes) * complex(w.share(bin, p.series, part > 0, part < len(ch.parts)-1), 0)
	return x * complex(window.At(u), 0) * bank.Phasor(p.phase(ch.chirp, u)), cmplx.Abs(x) / math.Sqrt(window.High-window.Low)
}

// detect inverts the bins, and adds frames [from, to) of the block to the sums. The first is a frame of the result.
func (w *worker) detect(ch *channel, input int, frame int64, from, to int) error {
	var before, after, energies [2]float64
	for pol := range w.pols {
		bins := w.bins[pol*binsBytes(w.frames):][:8*w.frames*5/4]
		before[pol], energies[pol] = w.inverseCheck.weigh(bins, signal.Float32)
		w.show("bins", bins)
		w.invert(w.voltageRows[pol], address(bins))
	}
	w.show("voltages", w.voltages)
	var power float64
	for at := 0; at < w.frames; at += planeFrames {
		w.fillPlanes(at, &after)
		w.show("planes", signal.As[byte](w.planes.Values))
		first, end := min(max(from-at, 0), w.planes.Frames), min(max(to-at, 0), w.planes.Frames)
		power += w.sums.Add(ch.result, input*w.layout.channels+ch.fine, frame+int64(at+first-from), &w.planes, first, end)
	}
	want := (energies[0] + energies[1]) * float64(w.inverse.length)
	if detect.Agree(power, want, want) && sumsAgree(before[0], after[0], energies[0]) && sumsAgree(before[1], after[1], energies[1]) {
		return nil
	}
	if err := detect.Finite(power + float64(float32(want))); err != nil {
		return err
	}
	return proof.Failed("a block of a channel had an energy of %g and weighted sums of %g, but then %g and %g", want, before, power, after)
}

// fillPlanes detects the voltages from a frame on, and adds to each polarisation's sum under the weights of the inverse check.
func (w *worker) fillPlanes(frame int, sums *[2]float64) {
	kernel := power1
	if w.planes.Products == 4 {
		kernel = products
	} else if w.pols == 2 {
		kernel = power2
	}
	w.planes.Frames = min(planeFrames, w.frames-frame)
	kernel(address(w.planes.Values), -4*detect.PlaneLength(w.planes.Frames), address(w.voltages), -lineBytes(w.inverse.length),
		w.samples[frame/lanes:][:w.planes.Frames/lanes], address(w.inverseCheck.output[4*frame:]), address(w.checks[:]))
	var first, second float64
	for lane := range lanes {
		first, second = first+float64(w.checks[lane]), second+float64(w.checks[lanes+lane])
	}
	sums[0], sums[1] = sums[0]+first, sums[1]+second
}

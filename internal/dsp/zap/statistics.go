package zap

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The package comment defines the two tests, and journal/interference.md says why these numbers.
const (
	impulseSigmas = 6
	quartile      = 0.6744897501960817 // of a unit Gaussian
	leastSigma    = 1.0 / 1024         // over the median

	mostFrames                = 128
	steadySigmas, burstSigmas = 4, 6 // of the logarithm of the kurtosis
	// leastBin is the least share of the power that a bin must have to be tested. A noiseless tone leaves the rest only rounding.
	leastBin = 1e-9

	// Statistics are taken in float32, whose rounding differs between processors. One that comes within
	// this share of its limit is taken again in float64, so that all decide alike.
	doubt = 2e-5
)

// verdict is what the tests find in a cell.
type verdict struct {
	impulses       []span
	steady, bursts []band
	carrier        bool // the steady bins have over strongCarrier of some polarisation's power
}

// spectra has the tables for the spectrum of a block.
type spectra struct {
	row    *fft.Row
	hann   []float64
	places [][2]int     // of each bin: its Vec and lane
	turns  []complex128 // exp(-2 pi i k / block)
}

func newSpectra(block int) *spectra {
	s := &spectra{row: fft.NewRow(block)}
	for k := range block {
		vec, lane := s.row.Locate(k)
		s.hann = append(s.hann, math.Pow(math.Sin(math.Pi*float64(k)/float64(block)), 2))
		s.places, s.turns = append(s.places, [2]int{vec, lane}), append(s.turns, cmplx.Rect(1, -2*math.Pi*float64(k)/float64(block)))
	}
	return s
}

// tester tests cells on one goroutine.
type tester struct {
	*spectra
	coding signal.Coding
	npol   int

	powers       []float64 // by block: of all polarisations, and then of each
	usual        []float64 // those of the clean blocks
	frame        []complex64
	window, work []fft.Vec
	spectrum     []fft.Vec
	sums         []fft.Vec // of each bin's power in Re, and of its square in Im
}

func newTester(s *spectra, in signal.Meta) *tester {
	vecs := len(s.hann) / fft.Lanes
	return &tester{
		spectra: s, coding: in.Coding.Plain(), npol: in.NPol, frame: fft.Aligned[complex64](len(s.hann)),
		window: fft.Aligned[fft.Vec](vecs), work: fft.Aligned[fft.Vec](vecs), sums: fft.Aligned[fft.Vec](vecs), spectrum: fft.Aligned[fft.Vec](s.row.Size()),
	}
}

// block returns the samples of one polarisation in a block of a cell.
func (t *tester) block(c *cell, pol, i int) []byte { return t.samplesAt(c, pol, int64(i*len(t.hann))) }

// samplesAt returns a block's worth of them, from any sample of the cell on.
func (t *tester) samplesAt(c *cell, pol int, from int64) []byte {
	row := int64(len(c.samples) / t.npol)
	return c.samples[int64(pol)*row:][t.coding.Bytes(from):min(t.coding.Bytes(from+int64(len(t.hann))), row)]
}

func (t *tester) wholeBlocks(c *cell) int { return int((c.To - c.From) / int64(len(t.hann))) }

// test looks for impulses, and then at the kurtosis of the blocks that have none and meet no listed time.
func (t *tester) test(c *cell, times []span, margin int64) (v verdict, _ error) {
	loud, doubtful, err := t.loudBlocks(c, times, t.wholeBlocks(c))
	if doubtful {
		loud, _, err = t.loudBlocks(c, times, 0)
	}
	if err != nil {
		return v, err
	}
	for _, i := range loud {
		from := c.From + int64(i*len(t.hann))
		v.impulses = append(v.impulses, span{From: from - margin, To: from + int64(len(t.hann)) + margin})
	}
	if v, err = t.testKurtosis(c, v.impulses); err != nil || !v.carrier {
		return v, err
	}
	more, err := t.impulsesBeside(c, v.steady, margin)
	if len(more) > 0 {
		v, err = t.testKurtosis(c, append(v.impulses, more...))
	}
	return v, err
}

// sumBlocks finds each polarisation's powers and clean blocks, and returns the powers of all together. The first few are summed quickly, in float32.
func (t *tester) sumBlocks(c *cell, times []span, quick int) []float64 {
	blocks := int(fft.CeilDiv(c.To-c.From, int64(len(t.hann))))
	t.powers = append(t.powers[:0], make([]float64, (1+t.npol)*blocks)...)
	total := t.powers[:blocks]
	for pol := range c.pols {
		p := &c.pols[pol]
		p.powers = t.powers[(1+pol)*blocks:][:blocks]
		fft.AddEnergies(p.powers[:quick], c.samples[pol*len(c.samples)/t.npol:], t.coding, len(t.hann)*int(t.coding.Values()))
		for i := quick; i < blocks; i++ {
			p.powers[i] = t.exactEnergy(t.block(c, pol, i))
		}
		c.findClean(p, int64(len(t.hann)), times)
		floats.Add(total, p.powers)
	}
	return total
}

// loudBlocks returns the blocks that have too much power. It reports whether any of the first few, which are summed quickly, is too near its limit to tell.
func (t *tester) loudBlocks(c *cell, times []span, quick int) (loud []int, doubtful bool, err error) {
	total := t.sumBlocks(c, times, quick)
	search := func(powers []float64, clean []int) {
		if len(clean) < recipe.LeastBlocks {
			return
		}
		limit := t.limitOf(powers, clean)
		err = cmp.Or(err, proof.Finite(floats.Sum(t.usual)))
		for i, p := range powers {
			if doubtful = doubtful || math.Abs(p-limit) < doubt*limit; p > limit {
				loud = append(loud, i)
			}
		}
	}
	common := cleanInAll(c.pols)
	search(total, common)
	for _, p := range c.pols {
		if len(p.clean) > len(common) { // the sum says little where another has a gap
			search(p.powers, p.clean)
		}
	}
	return loud, doubtful, err
}

// testKurtosis returns the verdict on a cell that has some impulses, and takes those from its clean blocks.
func (t *tester) testKurtosis(c *cell, impulses []span) (v verdict, _ error) {
	v.impulses = recipe.Joined(impulses, 0)
	for pol := range c.pols {
		p := &c.pols[pol]
		if p.clean = c.apartFrom(p.clean, int64(len(t.hann)), v.impulses); len(p.clean) < recipe.LeastBlocks {
			continue
		}
		if err := t.testBins(&v, c, pol, spread(p.clean, mostFrames)); err != nil {
			return v, err
		}
	}
	return v, nil
}

// limitOf returns the most that a power may be, judged by some clean ones. The lower quartile
// gives the spread, since interference only adds power.
func (t *tester) limitOf(powers []float64, clean []int) float64 {
	t.usual = t.usual[:0]
	for _, i := range clean {
		t.usual = append(t.usual, powers[i])
	}
	median := nth(t.usual, len(clean)/2)
	lower := nth(t.usual[:len(clean)/2], len(clean)/4)
	return median + impulseSigmas*max((median-lower)/quartile, leastSigma*median)
}

// nth returns the value that would be number n if all were sorted, and moves the lesser ones before it. This is
// Hoare's selection. A sort would take a quarter of the survey's time.
func nth(all []float64, n int) float64 {
	for low, high := 0, len(all)-1; low < high; {
		i, j, pivot := low, high, all[n]
		for i <= j {
			for all[i] < pivot {
				i++
			}
			for pivot < all[j] {
				j--
			}
			if i <= j {
				all[i], all[j] = all[j], all[i]
				i, j = i+1, j-1
			}
		}
		if j < n {
			low = i
		}
		if n < i {
			high = j
		}
	}
	return all[n]
}

// values returns those of a block, until the next call.
func (t *tester) values(src []byte) []float32 {
	values := signal.As[float32](t.frame)[:len(src)*8/t.coding.Bits]
	t.coding.Decode(values, src, 0)
	return values
}

func (t *tester) exactEnergy(src []byte) (sum float64) {
	for _, v := range t.values(src) {
		sum += float64(v) * float64(v)
	}
	return sum
}

// testBins adds to a verdict the bins of one polarisation whose kurtosis is not that of noise.
func (t *tester) testBins(v *verdict, c *cell, pol int, frames []int) error {
	var sum [1]float64
	for _, i := range frames {
		fft.AddEnergies(sum[:], t.block(c, pol, i), t.coding, len(t.hann)*int(t.coding.Values()))
	}
	energy := sum[0]
	if energy < 1e-70 { // too small for float32, as is the job
		return nil
	}
	gain := 1 / math.Sqrt(energy) // which keeps fourth powers in range
	total, err := t.sumPowers(c, pol, frames, gain)
	if err != nil || total == 0 {
		return err
	}
	m, n := float64(len(frames)), len(t.hann)
	sigma := 2 * m / math.Sqrt((m-1)*(m+2)*(m+3))
	low, high := math.Exp(-steadySigmas*sigma), math.Exp(burstSigmas*sigma)
	kurtosis := func(sum, squares float64) float64 { return (m + 1) / (m - 1) * (m*squares/(sum*sum) - 1) }
	var steady float64
	var steadyBins []int
	least := leastBin * max(total, t.windowPower(c.pols[pol].level)*m*gain*gain)
	for k, at := range t.places {
		sum, squares := float64(t.sums[at[0]].Re[at[1]]), float64(t.sums[at[0]].Im[at[1]])
		if sum < least/2 || !t.coding.Complex && k > n/2 || c.sweptAway(&c.pols[pol], n, frames, k) {
			continue
		}
		// A bin's rounding is in proportion to the whole spectrum.
		sk, margin := kurtosis(sum, squares), doubt+1e-6*math.Sqrt(total/sum)
		if min(math.Abs(sk/low-1), math.Abs(sk/high-1), math.Abs(sum/least-1)) < margin {
			sum, squares = t.exactPowers(c, pol, frames, k, gain)
			sk = kurtosis(sum, squares)
		}
		bin := band{From: (float64(k) - 0.5) / float64(n), To: (float64(k) + 0.5) / float64(n)}
		if k > n/2 {
			bin.From, bin.To = bin.From-1, bin.To-1
		}
		switch {
		case sum < least:
		case sk < low:
			v.steady, steadyBins, steady = append(v.steady, bin), append(steadyBins, k), steady+t.copiesOf(k)*sum
		case sk > high && (t.coding.Complex || k%(n/2) != 0): // those two bins are real, and their noise has twice the kurtosis
			v.bursts = append(v.bursts, bin)
		}
	}
	share := steady / total
	if math.Abs(share/strongCarrier-1) < doubt {
		share = t.exactShare(c, pol, frames, steadyBins)
	}
	v.carrier = v.carrier || share > strongCarrier
	return nil
}

// windowPower returns the power in all the bins of one block's spectrum, if its samples have some mean power.
func (t *tester) windowPower(level float64) float64 {
	return level * 3 / 8 * float64(len(t.hann)*len(t.hann))
}

// copiesOf returns how many bins one stands for: two if samples are real, unless it is its own mirror image.
func (t *tester) copiesOf(bin int) float64 {
	if t.coding.Complex || bin%(len(t.hann)/2) == 0 {
		return 1
	}
	return 2
}

// exactShare returns the share of some frames' power that some bins have, in float64.
func (t *tester) exactShare(c *cell, pol int, frames, bins []int) float64 {
	var part, all float64
	for k := range t.hann {
		sum, _ := t.exactPowers(c, pol, frames, k, 1)
		if all += sum; slices.Contains(bins, k) {
			part += t.copiesOf(k) * sum
		}
	}
	return part / all
}

func (t *tester) setWindow(gain float64) {
	for i, w := range t.hann {
		t.window[i/fft.Lanes].Re[i%fft.Lanes] = float32(w * gain)
	}
}

// transform sets the spectrum from a block of samples through the window, and returns the energy that it should have.
func (t *tester) transform(src []byte) float64 {
	fft.Load(t.work, src, t.coding, fft.Lanes, fft.Lanes)
	fft.Piece{Data: t.work}.Times(t.work, t.window)
	fft.Store(t.frame, t.work, fft.Lanes, fft.Lanes)
	t.row.Forward(t.spectrum, signal.As[byte](t.frame), signal.Complex64, nil)
	return fft.Energy(t.work) * float64(len(t.frame))
}

// sumPowers sets the sums from some frames, and returns the power of all bins.
func (t *tester) sumPowers(c *cell, pol int, frames []int, gain float64) (total float64, _ error) {
	t.setWindow(gain)
	clear(t.sums)
	var want float64
	for _, i := range frames {
		want += t.transform(t.block(c, pol, i))
		fft.AddPowers(t.sums, t.spectrum)
	}
	for _, at := range t.places {
		total += float64(t.sums[at[0]].Re[at[1]])
	}
	return total, checkEnergy(total, want)
}

// checkEnergy compares the energy of some spectra with that of their blocks.
func checkEnergy(got, want float64) error {
	if !proof.Agree(complex(got, 0), complex(want, 0), 4*want) {
		return proof.Failed("some blocks with an energy of %g had %g in their spectra", want, got)
	}
	return nil
}

// exactPowers returns one bin's two sums, in float64.
func (t *tester) exactPowers(c *cell, pol int, frames []int, bin int, gain float64) (sum, squares float64) {
	samples := make([]complex128, len(t.hann))
	for _, i := range frames {
		var x complex128
		t.windowed(samples, t.block(c, pol, i))
		for k, sample := range samples {
			x += sample * t.turns[k*bin%len(t.turns)]
		}
		power := (real(x)*real(x) + imag(x)*imag(x)) * gain * gain
		sum, squares = sum+power, squares+power*power
	}
	return sum, squares
}

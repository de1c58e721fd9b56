package subbands

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// The sliver is the part of the band within 1/(4 factor) cycles a sample of its
// edge. The edge series, with one sample in every factor, holds twice that width.
// In this file, frequencies are distances from the edge in cycles for each sample
// of that series, so the sliver ends at 1/4.

// taperRinging is how long edgeTaper rings, in samples of the edge series. Its
// transform falls as exp(-(pi t / 32)^2) / (pi t), which is 3e-8 by then.
const taperRinging = 36

// edgeTaper is the share of the response that the edge series carries. It falls
// from 1 at the edge to 0 at 1/4, to within 1e-8.
func edgeTaper(f float64) float64 { return math.Erfc((math.Abs(f)-1.0/8)*32) / 2 }

// The sliver is filtered out, and put back, with a Kaiser-Bessel window fft.Taps samples
// of the series long. That is not flat, but its gain is known and is divided out in the
// edge stage. What matters is that its main lobe ends at 3/4, the nearest
// frequency that folds into the sliver: aliases are then under 1e-7.
const (
	beta = math.Pi * fft.Taps * 3 / 4
	// early is how far a decimated run starts before the run does.
	early = fft.Taps/2 - 1
)

// kaiser returns the window's weight at t samples of the series from its centre.
func kaiser(t float64) float64 {
	quarterSquare := beta * beta / 4 * (1 - 4*t*t/(fft.Taps*fft.Taps))
	sum, term := 1.0, 1.0
	for k := 1.0; term > 1e-12*sum; k++ { // the Bessel function I0
		term *= quarterSquare / (k * k)
		sum += term
	}
	return sum / kaiserArea
}

// kaiserGain is the transform of kaiser, for |f| < 3/4.
func kaiserGain(f float64) float64 {
	x := math.Sqrt(beta*beta - math.Pi*math.Pi*fft.Taps*fft.Taps*f*f)
	return fft.Taps * math.Sinh(x) / x / kaiserArea
}

var kaiserArea = fft.Taps * math.Sinh(beta) / beta

// spline is the cubic B-spline, which is the window of the first of two steps. The sliver is then within 1/64
// of a cycle a sample, where aliases are (1/63)^4 at most, so it does as well as kaiser with half the taps.
func spline(t float64) float64 {
	outer, inner := max(0, 2-math.Abs(t)), max(0, 1-math.Abs(t))
	return (outer*outer*outer - 4*inner*inner*inner) / 6
}

// splineGain is the transform of spline.
func splineGain(f float64) float64 {
	if f == 0 {
		return 1
	}
	sinc := math.Sin(math.Pi*f) / (math.Pi * f)
	return sinc * sinc * sinc * sinc
}

// window returns that of one of the decimations.
func (c *cut) window(step int) func(t float64) float64 {
	if step < len(c.decimations())-1 {
		return spline
	}
	return kaiser
}

// decimations returns the factors by which samples are thinned in turn. A large
// one is done in two steps, so that the window for the first stays in the level-1 cache.
func (c *cut) decimations() []int64 {
	const first = 512
	if c.factor < first*fft.Lanes {
		return []int64{c.factor}
	}
	return []int64{first, c.factor / first}
}

// sliverGain returns the gain of those steps together.
func (c *cut) sliverGain(f float64) float64 {
	if steps := c.decimations(); len(steps) > 1 {
		return kaiserGain(f) * splineGain(f/float64(steps[1]))
	}
	return kaiserGain(f)
}

// decimated returns the samples of the edge series to which some recorded samples add.
// None is before -sliverLead.
func (c *cut) decimated(from, to int64) (first, n int64) {
	from, to = from/c.recorded, fft.CeilDiv(to, c.recorded)
	for _, factor := range c.decimations() {
		from, to = floorTo(from, factor)/factor-early, ceilTo(to, factor)/factor+fft.Taps-1-early
	}
	return from, to - from
}

const sliverLead = early + 1

// witnesses is the number of random frequencies at which samples and their series
// can be compared. Damage to the series shows at nearly every frequency. Rounding
// can pass the tolerance only at the few where a strong tone gathers it, because
// its total is bounded. So the check passes if any witness agrees, and almost
// always the first does.
const witnesses = 4

// sliver filters the edge of the band out of complex samples, where it is at half their rate.
//
// The band of real samples has two edges, at zero and at half their rate. Taken in pairs, as the
// parts of complex samples, they have both at zero, and the edge stage tells them apart.
type sliver struct {
	*cut
	pairs     signal.Coding
	filters   []*fft.Decimator
	witnesses [witnesses]witness
}

// witness is a frequency in the sliver.
type witness struct {
	tone *fft.Tone // for the samples
	step fft.Turn  // from one of those to the next
	gain float64
}

func (c *cut) newSliver() *sliver {
	s := &sliver{cut: c, pairs: signal.Coding{Bits: c.coding.Bits, Complex: true}}
	edge := 2 - c.recorded // in half cycles a sample
	for step, factor := range c.decimations() {
		window := c.window(step)
		s.filters = append(s.filters, fft.NewDecimator(int(factor), func(i, tap int) float64 {
			weight := window(float64(i)/float64(factor) + early - float64(tap))
			if edge == 1 && step == 0 && i%2 == 1 { // alternating signs move it to zero frequency
				return -weight
			}
			return weight
		}))
	}
	for w := range witnesses {
		const parts = 1 << 30
		f := proof.Rand(c.Seed, decimateStage, w).Int64N(parts/4) - parts/8
		step := fft.Ratio(edge, 2) - fft.Ratio(f, parts*c.factor)
		s.witnesses[w] = witness{fft.NewTone(step), step, c.sliverGain(float64(f) / parts)}
	}
	return s
}

// decimate returns what the samples from time at on add to the series, and where.
// Filters are linear, so runs need no halo: their series overlap and are added.
func (s *sliver) decimate(work []complex64, src []byte, at int64) (first int64, series []complex64, _ error) {
	from, coding, first := src, s.pairs, at
	for step, factor := range s.decimations() {
		skip := first - floorTo(first, factor)
		n := fft.CeilDiv(skip+int64(len(from))/coding.Bytes(1), factor) + fft.Taps - 1
		series, work = work[:n], work[n:]
		s.filters[step].Decimate(series, from, coding, int(skip))
		from, coding, first = signal.As[byte](series), signal.Complex64, (first-skip)/factor-early
	}
	gathering := s.gathering(int64(len(src)) / s.pairs.Bytes(1))
	for _, w := range s.witnesses {
		samples, energy := w.tone.Sum(src, s.pairs)
		if err := proof.Finite(energy); err != nil {
			return 0, nil, err
		}
		var sum complex128
		var inSliver float64 // the series' energy, to which its own rounding is in proportion
		weight, turn := w.step.Times(first*s.factor-at).Phasor()/complex(w.gain, 0), w.step.Times(s.factor).Phasor()
		for _, x := range series {
			sum += complex128(x) * weight
			weight *= turn
			inSliver += float64(real(x))*float64(real(x)) + float64(imag(x))*float64(imag(x))
		}
		if proof.Agree(samples, sum, math.Sqrt(energy)*gathering+math.Sqrt(inSliver)) {
			return first, series, nil
		}
	}
	return 0, nil, proof.Failed("samples and their edge series disagree")
}

// accumulate adds the series of the samples from time at on to sums, which begins with the series' sample first.
func (s *sliver) accumulate(sums []complex64, first int64, work []complex64, src []byte, at int64) error {
	for step := range slices.Chunk(src, decimateStep) {
		from, series, err := s.decimate(work, step, at)
		if err != nil {
			return err
		}
		addTo(sums[from-first:], series)
		at += decimateStep / s.pairs.Bytes(1)
	}
	return nil
}

// gathering returns how much further than those of noise the two sums over some samples may differ. An offset or a carrier rounds
// alike from one sample to the next, so its errors add up over all the samples that one of the series is made from, at every witness.
// That makes the check no weaker than a result needs: the series carries only one part in factor of the band.
func (c *cut) gathering(samples int64) float64 {
	const share = 1.0 / 16 // of proof.Tolerance, by which one sample's term can be out
	return max(1, share*math.Sqrt(float64(min(samples, fft.Taps*c.factor))))
}

// A decimate task reads a usual piece at once. It so waits for a core only once, and its reads fill the disks'
// queues ahead of those of the splits, which are less urgent. It filters a little at a time, which is then still in cache for the check.
const (
	decimateRead = 32 << 20
	decimateStep = 512 << 10
)

// decimateSamples returns how many recorded samples a decimate task reads at a time.
func (c *cut) decimateSamples() int64 {
	bytes := int64(decimateRead)
	if !c.Input.Coding.IsPlain() || c.Zap != nil { // reading is then mostly arithmetic, whose results should stay in cache
		bytes = decimateStep
	}
	return min(min(bytes, c.TaskMemory/4)/c.coding.Bytes(1), c.largestPiece)
}

// decimateBytes returns the room for them, with a zero at each end.
func (c *cut) decimateBytes() int64 { return c.coding.Bytes(c.decimateSamples() + 2) }

// decimateWork returns the size of the working space for the series of one step.
func (c *cut) decimateWork() int64 {
	return 2 * (min(decimateStep/c.coding.Bytes(1), c.decimateSamples())/c.decimations()[0] + 2*fft.Taps)
}

// readPairs reads a box. If that cuts a pair of real samples in two, it must have one stream,
// and the missing half is zero.
func (c *cut) readPairs(ctx context.Context, env flow.Env, box signal.Box, room []byte) ([]byte, error) {
	before, size, after := c.coding.Bytes(box.From%c.recorded), c.coding.BoxBytes(box), c.coding.Bytes(box.To%c.recorded)
	clear(room[:before])
	clear(room[before+size:][:after])
	return room[:before+size+after], env.Read(ctx, flow.Read{Box: box}, room[before:][:size])
}

// runDecimate keeps one tile for each band, with a row for each of its streams.
func (p *program) runDecimate(ctx context.Context, task int, env flow.Env) error {
	piece := p.piece(task)
	_, n := p.decimated(piece.From, piece.To)
	sizes := make([]int, p.bands())
	for band := range sizes {
		from, to := piece.SharedStreams(p.bandStreams(band))
		sizes[band] = proof.SealBytes + 8*int(n)*(to-from)
	}
	tiles := env.Keep(sizes)
	var rows [][]byte
	for _, tile := range tiles {
		clear(tile)
		for row := range slices.Chunk(tile[proof.SealBytes:], 8*int(n)) {
			rows = append(rows, row)
		}
	}
	// No DM enters the series, so later jobs on the recording need not read it for them.
	type edgeSeries struct{ factor, recorded int64 }
	compute := func() error { return p.decimatePiece(ctx, env, piece, rows) }
	if err := flow.Digest(env, flow.Read{Box: piece}, edgeSeries{p.factor, p.recorded}, rows, compute); err != nil {
		return err
	}
	for band, tile := range tiles {
		proof.Seal(tile, decimateStage, task, band)
	}
	return nil
}

// decimatePiece adds the series of each of a piece's streams to its row.
func (p *program) decimatePiece(ctx context.Context, env flow.Env, piece signal.Box, rows [][]byte) error {
	first, _ := p.decimated(piece.From, piece.To)
	room, work := env.Scratch(int(p.decimateBytes())), scratch(env, p.decimateWork())
	fits := p.decimateSamples()
	for box := piece; box.Stream < piece.Stream+piece.Streams; box.Stream += box.Streams {
		box.Streams = min(max(1, int(fits/piece.Len())), piece.Stream+piece.Streams-box.Stream)
		if piece.From%p.recorded != 0 || piece.To%p.recorded != 0 {
			box.Streams = 1
		}
		for from := box.From; from < box.To; from += fits {
			run := box.Clip(from, from+fits)
			samples, err := p.readPairs(ctx, env, run, room)
			if err != nil {
				return err
			}
			for i, size := 0, len(samples)/run.Streams; i < run.Streams; i++ {
				if err := p.sliver().accumulate(signal.As[complex64](rows[run.Stream-piece.Stream+i]), first, work, samples[i*size:][:size], from/p.recorded); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func addTo(sums, terms []complex64) {
	for i, x := range terms {
		sums[i] += x
	}
}

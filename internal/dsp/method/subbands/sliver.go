package subbands

import (
	"context"
	"math"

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

// decimations returns the factors by which recorded samples are thinned in turn. A large
// one is done in two steps, so that the window for the first stays in the level-1 cache.
func (c *cut) decimations() []int64 {
	const first = 512
	all := c.sides * c.factor
	if all < first*fft.Lanes {
		return []int64{all}
	}
	return []int64{first, all / first}
}

// sliverGain returns the gain of those steps together.
func (c *cut) sliverGain(f float64) float64 {
	if steps := c.decimations(); len(steps) > 1 {
		return kaiserGain(f) * kaiserGain(f/float64(steps[1]))
	}
	return kaiserGain(f)
}

// decimated returns the samples of the edge series to which some recorded samples add.
// None is before -sliverLead.
func (c *cut) decimated(from, to int64) (first, n int64) {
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

// sliver filters the edges of the band out of recorded samples. Side 0 is at half
// their rate. Real samples also have side 1, at zero frequency.
type sliver struct {
	*cut
	filters   [2][]*fft.Decimator // by side and step
	witnesses [2][witnesses]witness
}

// witness is a frequency in the sliver.
type witness struct {
	tone *fft.Tone // for the recorded samples
	step fft.Turn  // from one of those to the next
	gain float64
}

func (c *cut) newSliver() *sliver {
	s := &sliver{cut: c}
	for side := range int(c.sides) {
		for step, factor := range c.decimations() {
			s.filters[side] = append(s.filters[side], fft.NewDecimator(int(factor), func(i, tap int) float64 {
				weight := kaiser(float64(i)/float64(factor) + early - float64(tap))
				if side == 0 && step == 0 && i%2 == 1 { // alternating signs move the edge to zero frequency
					return -weight
				}
				return weight
			}))
		}
		for w := range witnesses {
			const parts = 1 << 30
			f := proof.Rand(c.Seed, decimateStage, w).Int64N(parts/4) - parts/8
			step := fft.Ratio(int64(1-side), 2) - fft.Ratio(f, parts*c.sides*c.factor)
			s.witnesses[side][w] = witness{fft.NewTone(step), step, c.sliverGain(float64(f) / parts)}
		}
	}
	return s
}

// decimate returns what the samples from number at on add to one side's series, and where.
// Filters are linear, so runs need no halo: their series overlap and are added.
func (s *sliver) decimate(work []complex64, src []byte, at int64, side int) (first int64, series []complex64, _ error) {
	from, coding, first := src, s.coding, at
	for step, factor := range s.decimations() {
		skip := first - floorTo(first, factor)
		n := fft.CeilDiv(skip+int64(len(from))/coding.Bytes(1), factor) + fft.Taps - 1
		series, work = work[:n], work[n:]
		s.filters[side][step].Decimate(series, from, coding, int(skip))
		from, coding, first = signal.As[byte](series), signal.Complex64, (first-skip)/factor-early
	}
	factor := s.sides * s.factor
	for _, w := range s.witnesses[side] {
		samples, energy := w.tone.Sum(src, s.coding)
		if err := proof.Finite(energy); err != nil {
			return 0, nil, err
		}
		var sum complex128
		weight, turn := w.step.Times(first*factor-at).Phasor()/complex(w.gain, 0), w.step.Times(factor).Phasor()
		for _, x := range series {
			sum += complex128(x) * weight
			weight *= turn
		}
		if proof.Agree(samples, sum, math.Sqrt(energy)) {
			return first, series, nil
		}
	}
	return 0, nil, proof.Failed("samples and their edge series disagree")
}

// decimateBytes returns how much a decimate task reads at a time. Rows on its own
// node are filtered while in cache, and others come in large requests.
func (c *cut) decimateBytes() int64 {
	if c.stored != nil {
		return min(512<<10, c.TaskMemory/4)
	}
	return min(16<<20, c.TaskMemory/4, c.coding.Bytes(c.largestPiece))
}

// decimateWork returns the size of the working space for that.
func (c *cut) decimateWork() int64 {
	return 2 * (c.decimateBytes()/c.coding.Bytes(c.decimations()[0]) + 2*fft.Taps)
}

// runDecimate keeps one tile for each band, with a row for each side of each of its streams.
func (p *program) runDecimate(ctx context.Context, task int, env flow.Env) error {
	piece := p.piece(task)
	first, n := p.decimated(piece.From, piece.To)
	sizes := make([]int, p.bands())
	for band := range sizes {
		from, to := piece.SharedStreams(p.bandStreams(band))
		sizes[band] = proof.SealBytes + 8*int(p.sides*n)*(to-from)
	}
	tiles := env.Keep(sizes)
	var rows [][]complex64
	for _, tile := range tiles {
		clear(tile)
		for row := signal.As[complex64](tile[proof.SealBytes:]); len(row) > 0; row = row[n:] {
			rows = append(rows, row[:n])
		}
	}

	room, work := env.Scratch(int(p.decimateBytes())), scratch(env, p.decimateWork())
	fits := int64(len(room)) / p.coding.Bytes(1)
	for box := piece; box.Stream < piece.Stream+piece.Streams; box.Stream += box.Streams {
		box.Streams = min(max(1, int(fits/piece.Len())), piece.Stream+piece.Streams-box.Stream)
		for from := box.From; from < box.To; from += fits {
			run := box.Clip(from, from+fits)
			if err := env.Read(ctx, flow.Read{Box: run}, room[:p.coding.BoxBytes(run)]); err != nil {
				return err
			}
			rowBytes, sides := int(p.coding.Bytes(run.Len())), int(p.sides)
			for i := range run.Streams * sides {
				at, series, err := p.sliver().decimate(work, room[i/sides*rowBytes:][:rowBytes], from, i%sides)
				if err != nil {
					return err
				}
				addTo(rows[(run.Stream-piece.Stream)*sides+i][at-first:], series)
			}
		}
	}
	for band, tile := range tiles {
		proof.Seal(tile, decimateStage, task, band)
	}
	return nil
}

func addTo(sums, terms []complex64) {
	for i, x := range terms {
		sums[i] += x
	}
}

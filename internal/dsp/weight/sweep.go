// Package weight works out how much of a result was made from valid data.
//
// A sample's weight is the share of its band that arrived while the input was
// valid. Each frequency of a dedispersed sample arrived at a time of its own, so
// a gap's edges become ramps as long as the sweep. Nothing here depends on the
// method, and only the gaps within a sweep of the samples in hand are read.
//
// # Rarer cases
//
// These complete the definition in docs/numerics.md.
//   - Cut a channel into 16 parts. A value's imbalance is the greatest difference, over the cuts, between one side's
//     share of the valid data and of the band. The value is 0 if that is over 16/√n, for n valid spectra of input
//     channels. In a filterbank, n is at least the channel's width times its sweep.
//   - That rule spares channels of 1/64 of an input channel or less, and any within one whose width times sweep is 256
//     or less. An input channel with a polarisation that is mostly gaps counts as no part of a wider one's band. A
//     profile's bin is kept if it is within the limit of its sub-integration's mean.
//   - A value's leak is a sum over spreads, which begin at the channel's blur and grow fourfold. Each term is how far its
//     valid spectra change if the edges of all gaps and ends, as straight ramps, are smeared by that spread, times the share
//     of an impulse's energy that may come so far: see recipe.Probes. The value is 0 if its leak is over 1.5 times its
//     noise, or 4 times that of all the channels that one edge meets at once. Further terms move the ramps of an
//     outer window, and draw out those of a profile.
//   - What is lost in two ways, as in a swept gap and beyond an end, counts once. Padding is no gap of voltages.
//   - A fine channel's band is its own share of the input channel. With real samples and a DM, a complex sample is lost
//     if either real one is.
//   - A listing of gaps has each sample once. Where a swept gap meets one that is not, the latter is listed. The
//     weights still follow all of both.
//   - If dedispersed voltages have a gap that is not swept, another dedispersion to voltages widens it to every sample
//     that it touches. If that job wraps, and swept gaps lie within a sweep of an end, the samples that it takes from
//     round the ends become such a gap too, unless the earlier job wrapped as well. A job that moves nothing in time
//     changes no weight.
//   - Of voltages, verify tests the gaps against the input's, at both ends and the middle of each, at 16 frequencies.
package weight

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Loss is a stretch of invalid input, as one passband of a result sees it.
type Loss struct {
	from, to edge
	share    float64 // of the channel's weight that the passband holds
}

// edge is one end of a Loss. Frequency u of sample n arrived before it if n + delay + lag(u) < at.
type edge struct {
	at    int64
	delay float64
	a, b  float64 // of the chirp
	band  recipe.Passband
	// least and most are the lags at the ends of the band.
	least, most float64
}

func newEdge(at int64, c recipe.Chirp, band recipe.Passband) edge {
	low, high := c.Lag(band.Low)-c.Delay, c.Lag(band.High)-c.Delay
	return edge{at - c.Shift, c.Delay, c.A, c.B, band, min(low, high), max(low, high)}
}

func newLoss(from, to int64, c recipe.Chirp, band recipe.Passband, share float64) Loss {
	return Loss{newEdge(from, c, band), newEdge(to, c, band), share}
}

// Span returns the samples [from, to) that lose any weight.
func (l Loss) Span() (from, to int64) {
	return l.from.at - int64(math.Ceil(l.from.delay+l.from.most)), l.to.at - int64(math.Floor(l.to.delay+l.to.least))
}

// Of returns the weight that samples [from, to) lose in all, at a cost that does
// not depend on their number.
func (l Loss) Of(from, to int64) float64 {
	return l.share * (l.to.before(from, to) - l.from.before(from, to))
}

// before returns how much of samples [from, to) arrived before the edge. That is the
// integral, for x from x0 to x0+n, of the share of the band whose lag is under x.
func (e edge) before(from, to int64) float64 {
	x0, n := float64(e.at-to)-e.delay, float64(to-from)
	if x0 >= e.most {
		return n
	}
	whole := max(0, x0+n-e.most)
	x0, x1 := max(x0, e.least), min(x0+n, e.most)
	if x0 >= x1 {
		return whole
	}
	share := (meanFrequency(e.a, e.b, x0, x1) - e.band.Low) / (e.band.High - e.band.Low)
	if e.a < 0 {
		share = 1 - share
	}
	return whole + (x1-x0)*share
}

// meanFrequency averages, over the lags x0 to x1, the frequency at which a chirp has that lag.
// Lag x belongs to frequency (1/s - 1)/b, where s = sqrt(1 - x b/a). This form doesn't cancel when b is small.
func meanFrequency(a, b, x0, x1 float64) float64 {
	s0, s1 := math.Sqrt(1-x0*b/a), math.Sqrt(1-x1*b/a)
	return (x0/(1+s0) + x1/(1+s1)) / (a * (s0 + s1))
}

// stretch is the samples [from, to) of a signal, and the chirp that leads from there to a result.
type stretch struct {
	from, to int64
	chirp    recipe.Chirp
}

// overlap yields the loss of what arrived within both of two stretches. They move against
// each other with frequency, so the band is cut wherever two of their ends cross.
func overlap(p, q stretch, band recipe.Passband, share float64) iter.Seq[Loss] {
	// Time t of p is time t + shift + lag(u) of q.
	between := recipe.Chirp{A: q.chirp.A - p.chirp.A, B: cmp.Or(p.chirp.B, q.chirp.B), Delay: q.chirp.Delay - p.chirp.Delay}
	shift, low, high := q.chirp.Shift-p.chirp.Shift, between.Lag(band.Low), between.Lag(band.High)
	crossing := func(inP, inQ int64) float64 { return float64(inQ - inP - shift) }
	return func(yield func(Loss) bool) {
		cuts := append(make([]float64, 0, 6), band.Low, band.High)
		for _, lag := range [...]float64{crossing(p.from, q.from), crossing(p.from, q.to), crossing(p.to, q.from), crossing(p.to, q.to)} {
			if x := lag - between.Delay; lag > min(low, high) && lag < max(low, high) {
				cuts = append(cuts, meanFrequency(between.A, between.B, x, x))
			}
		}
		slices.Sort(cuts)
		for i := range cuts[1:] {
			part := recipe.Passband{Low: cuts[i], High: cuts[i+1]}
			lag := between.Lag((part.Low + part.High) / 2)
			if part.Low == part.High || lag >= crossing(p.from, q.to) || lag <= crossing(p.to, q.from) {
				continue
			}
			loss := newLoss(q.from, q.to, q.chirp, part, share*(part.High-part.Low)/(band.High-band.Low))
			if lag > crossing(p.from, q.from) {
				loss.from = newEdge(p.from, p.chirp, part)
			}
			if lag < crossing(p.to, q.to) {
				loss.to = newEdge(p.to, p.chirp, part)
			}
			if !yield(loss) {
				return
			}
		}
	}
}

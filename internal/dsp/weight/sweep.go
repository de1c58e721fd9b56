// Package weight works out how much of a result was made from valid data.
//
// A sample's weight is the share of its band that arrived while the input was
// valid. Each frequency of a dedispersed sample arrived at a time of its own, so
// a gap's edges become ramps as long as the sweep. Nothing here depends on the
// method, and only the gaps within a sweep of the samples in hand are read.
package weight

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Loss is a stretch of invalid input, as one passband of a result sees it.
type Loss struct {
	// Frequency u of sample n was lost if from <= n + delay + lag(u) < to.
	from, to int64
	delay    float64
	a, b     float64 // of the chirp
	band     recipe.Passband
	// least and most are the lags at the ends of the band.
	least, most float64
	share       float64 // of the channel's weight that the passband holds
}

func newLoss(from, to int64, c recipe.Chirp, band recipe.Passband, share float64) Loss {
	lag := func(u float64) float64 { return c.A * u * (2 + c.B*u) / ((1 + c.B*u) * (1 + c.B*u)) }
	low, high := lag(band.Low), lag(band.High)
	return Loss{from - c.Shift, to - c.Shift, c.Delay, c.A, c.B, band, min(low, high), max(low, high), share}
}

// Span returns the samples [from, to) that lose any weight.
func (l Loss) Span() (from, to int64) {
	return l.from - int64(math.Ceil(l.delay+l.most)), l.to - int64(math.Floor(l.delay+l.least))
}

// Of returns the weight that samples [from, to) lose in all, at a cost that does
// not depend on their number.
func (l Loss) Of(from, to int64) float64 {
	n := float64(to - from)
	return l.share * (l.earlier(float64(l.to-to)-l.delay, n) - l.earlier(float64(l.from-to)-l.delay, n))
}

// earlier integrates, for x from x0 to x0+n, the share of the band whose lag is under x.
func (l Loss) earlier(x0, n float64) float64 {
	if x0 >= l.most {
		return n
	}
	whole := max(0, x0+n-l.most)
	x0, x1 := max(x0, l.least), min(x0+n, l.most)
	if x0 >= x1 {
		return whole
	}
	// Lag x belongs to frequency (1/s - 1)/b, where s = sqrt(1 - x b/a). This is the
	// mean of that from x0 to x1, in a form that doesn't cancel when b is small.
	s0, s1 := math.Sqrt(1-x0*l.b/l.a), math.Sqrt(1-x1*l.b/l.a)
	u := (x0/(1+s0) + x1/(1+s1)) / (l.a * (s0 + s1))
	share := (u - l.band.Low) / (l.band.High - l.band.Low)
	if l.a < 0 {
		share = 1 - share
	}
	return whole + (x1-x0)*share
}

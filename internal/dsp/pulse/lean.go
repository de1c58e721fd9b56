package pulse

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The edges of a chain show no sweep that is much shorter than its flashes, though a search can see one in a bright pulse.
// So the centroid of each strip's power is fitted against the strip's delay. That of an impulse is the same in all, whatever its shape and spectrum.

const (
	// A chain is fitted if it takes at most leanLengths times as long as its longest flash. A slope of under leanSamples over the band counts as none.
	leanLengths, leanSamples = 4, 0.5
	// A chain leans if its slope has leanDeviations. It is straight if the slope explains straightFit times the scatter that noise does not.
	leanDeviations, straightFit = 3, 128
)

// lean is such a fit. It is zero for a chain that is not fitted.
type lean struct {
	// deviations are the slope's, by the noise or by the scatter if that is more. They are positive if lower strips come later.
	deviations       float64
	fitted, straight bool
}

func (l lean) leans() bool { return l.deviations > leanDeviations }

// centroid returns that of a strip's excess power in the points [from, to), as a time after from, and the inverse of its variance.
func (s strip) centroid(from, to int) (at, weight float64) {
	var excess, variance [3]float64 // times the powers of the time
	for t := from; t < to; t++ {
		if p := s.points[t]; p.Weight > 0 {
			gain := math.Exp2(p.height() - s.usual[from/s.span].To)
			for i, x := range [3]float64{1, float64(t - from), float64(t-from) * float64(t-from)} {
				excess[i], variance[i] = excess[i]+x*(gain-1), variance[i]+x*gain*gain/float64(p.Weight)
			}
		}
	}
	if excess[0] <= 0 {
		return 0, 0
	}
	at, sum := excess[1]/excess[0], excess[0]/(math.Ln2*s.noise)
	return at, sum * sum / (variance[2] - 2*at*variance[1] + (at*at+1.0/12)*variance[0])
}

func (c chain) lean(s *recipe.PulseSearch, strips []strip) lean {
	from, to, longest := math.MaxInt, 0, 0
	for _, f := range c.flashes {
		if f.to > f.from {
			from, to, longest = min(from, f.from), max(to, f.to), max(longest, f.to-f.from)
		}
	}
	if c.links == 0 || to-from > leanLengths*longest {
		return lean{}
	}
	var n, x, y, xx, xy, yy float64 // weighted sums, of the delays and the centroids
	for i, f := range c.flashes {
		if f.to > f.from {
			delay := s.Delays[(2*i+1)*len(s.Delays)/(2*len(strips))]
			at, w := strips[i].centroid(from, to)
			w *= whiteness(s.Correlation)
			n, x, y, xx, xy, yy = n+w, x+w*delay, y+w*at, xx+w*delay*delay, xy+w*delay*at, yy+w*at*at
		}
	}
	xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	if !(math.Abs(xy/xx)*s.Delays[len(s.Delays)-1] >= leanSamples) {
		return lean{fitted: true}
	}
	explained, links := xy*xy/xx, float64(c.links)
	scatter := yy - explained
	return lean{xy / math.Sqrt(xx*max(1, scatter/max(1, links-1))), true, explained > straightFit*(scatter-2*links)}
}

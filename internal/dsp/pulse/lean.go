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
	// Impulses that overlap make a stair, which has no slope. It jumps by over stairSamples, and a level link has under levelShare of a slope of levelDeviations.
	stairSamples, levelShare, levelDeviations = 1.5, 1.0 / 3, 3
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

// extent is the points [from, to) of the strips [first, end).
type extent struct{ from, to, first, end int }

// extent returns that of a chain, and whether it is to be fitted.
func (c chain) extent() (_ extent, fitted bool) {
	e, longest := extent{from: math.MaxInt}, 0
	for strip, f := range c.flashes {
		if f.to > f.from {
			e, longest = extent{min(e.from, f.from), max(e.to, f.to), strip - c.links, strip + 1}, max(longest, f.to-f.from)
		}
	}
	return e, c.links > 0 && e.to-e.from <= leanLengths*longest
}

// fits has a fit for each chain that is fitted.
type fits map[extent]fit

// fit has the delay of each strip of a chain, and its centroid.
type fit []struct{ delay, at, weight float64 }

// newFits returns those of the chains of some flashes, with no strip added.
func newFits(flashes [][]flash) fits {
	all := fits{}
	for strip, some := range flashes {
		for _, f := range some {
			if e, fitted := follow(flashes, strip, f).extent(); fitted {
				all[e] = make(fit, e.end-e.first)
			}
		}
	}
	return all
}

func (all fits) add(s *recipe.PulseSearch, i int, one strip) {
	for e, f := range all {
		if e.first <= i && i < e.end {
			p := &f[i-e.first]
			p.delay = s.Delays[middleOf(s, i)]
			p.at, p.weight = one.centroid(e.from, e.to)
			p.weight *= whiteness(s.Correlation)
		}
	}
}

// stair reports whether a third of the links are level, where a slope would clearly show. Those of a pulse
// that is briefer than a sample are too, but they then jump by no more than that.
func (f fit) stair(slope float64) bool {
	level, jump := 0, 0.0
	for i, p := range f[1:] {
		later, sloping := math.Abs(p.at-f[i].at), math.Abs(slope)*(p.delay-f[i].delay)
		if later < levelShare*sloping && sloping > levelDeviations*math.Sqrt(1/p.weight+1/f[i].weight) {
			level++
		}
		jump = max(jump, later)
	}
	return 3*level >= len(f) && jump > stairSamples
}

func (all fits) lean(s *recipe.PulseSearch, c chain) lean {
	e, fitted := c.extent()
	if !fitted {
		return lean{}
	}
	var n, x, y, xx, xy, yy float64 // weighted sums, of the delays and the centroids
	for _, p := range all[e] {
		wx, wy := p.weight*p.delay, p.weight*p.at
		n, x, y, xx, xy, yy = n+p.weight, x+wx, y+wy, xx+wx*p.delay, xy+wx*p.at, yy+wy*p.at
	}
	xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	if !(math.Abs(xy/xx)*s.Delays[len(s.Delays)-1] >= leanSamples) || all[e].stair(xy/xx) {
		return lean{fitted: true}
	}
	explained, links := xy*xy/xx, float64(c.links)
	scatter := yy - explained
	return lean{xy / math.Sqrt(xx*max(1, scatter/max(1, links-1))), true, explained > straightFit*(scatter-2*links)}
}

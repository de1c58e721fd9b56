package reference

import (
	"cmp"
	"context"
	"math"
	"slices"

	"gonum.org/v1/gonum/integrate/quad"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const far = signal.Far

// loadGaps finds all the input's gaps, if the result depends on them.
func (j *job) loadGaps(ctx context.Context) (err error) {
	if r := j.recipe; r.Weighted() && r.Gaps != nil {
		j.gaps, err = r.Gaps(ctx, r.Input.Range(-far, far))
	}
	return err
}

// blanked returns a source without the times at which any polarisation of its
// channel has a gap, unless that is swept.
func (j *job) blanked(src source, stream int) source {
	npol := j.recipe.Input.NPol
	gaps := j.gapsOf(stream/npol*npol, npol, false)
	return func(ctx context.Context, from int64, dst []complex128) error {
		err := src(ctx, from, dst)
		for _, g := range gaps {
			if a, b := max(g.from-from, 0), min(g.to-from, int64(len(dst))); a < b {
				clear(dst[a:b])
			}
		}
		return err
	}
}

// stretch is the samples [from, to).
type stretch struct{ from, to int64 }

// gapsOf returns the gaps of one kind in any of some streams, as recorded.
func (j *job) gapsOf(stream, streams int, swept bool) (out []stretch) {
	for _, g := range j.gaps {
		if g.Swept == swept && g.Stream < stream+streams && stream < g.Stream+g.Streams {
			out = append(out, stretch{g.From, g.To})
		}
	}
	return out
}

// union returns stretches in order and apart.
func union(all []stretch) (out []stretch) {
	slices.SortFunc(all, func(a, b stretch) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if last := len(out) - 1; last >= 0 && s.from <= out[last].to {
			out[last].to = max(out[last].to, s.to)
		} else {
			out = append(out, s)
		}
	}
	return out
}

// loseGaps takes from the weights of a channel's frames what arrived in a gap or
// beyond the ends.
func (j *job) loseGaps(channel, fine int, weights []float64) {
	r, npol := j.recipe, j.recipe.Input.NPol
	plain := j.gapsOf(channel*npol, npol, false)
	if r.Args.Edges != recipe.Wrap {
		plain = append(plain, stretch{-far, 0}, stretch{r.Input.Samples + r.Input.Samples%j.step(), far})
	}
	j.lose(channel, fine, plain, r.Input.Dedispersed, 1, weights)
	for pol := range npol {
		j.lose(channel, fine, j.gapsOf(channel*npol+pol, 1, true), nil, 1/float64(npol), weights)
	}
}

// step returns how many recorded samples make one of the transform's.
func (j *job) step() int64 {
	if j.recipe.Halved() {
		return 2
	}
	return 1
}

// arrivals says when each frequency of a channel arrived: at u cycles a sample it
// was late by whole + part + scale (1 - 1/(1 + slope u)^2) samples.
type arrivals struct {
	whole              int64
	part, scale, slope float64
}

// arrivals returns the delays between the result and the input at an earlier dedispersion.
func (j *job) arrivals(channel, fine int, since *signal.Dedispersion) arrivals {
	if j.result.Meta.Dedispersed == nil || since != nil && len(j.recipe.Args.DMs) == 0 {
		return arrivals{}
	}
	r := *j.recipe
	r.Input.Dedispersed = since
	d := newDispersion(&r, j.index, channel, fine, 1)
	scale := quo(mul(d.inverse, d.spacing), mul(d.centre, d.centre))
	lag := sub(mul(d.linear, d.spacing), scale)
	whole, _ := lag.Int64()
	return arrivals{whole, fraction(lag), rounded(scale), rounded(quo(d.spacing, d.centre))}
}

func (a arrivals) lag(u float64) float64 {
	return a.part - a.scale*math.Expm1(-2*math.Log1p(a.slope*u))
}

// frequency is the inverse of lag, for a lag that some frequency has.
func (a arrivals) frequency(lag float64) float64 {
	return math.Expm1(-math.Log1p((a.part-lag)/a.scale)/2) / a.slope
}

// lose takes a share of what some gaps cost from the weights of a channel. They arose
// when the input had been dedispersed as since says.
func (j *job) lose(channel, fine int, gaps []stretch, since *signal.Dedispersion, share float64, weights []float64) {
	if len(gaps) == 0 {
		return
	}
	r, d, a := j.recipe, j.result.Detection, j.arrivals(channel, fine, since)
	frame, wraps := int64(d.Frame), r.Args.Edges == recipe.Wrap
	var lost []stretch
	for _, g := range gaps {
		if g = (stretch{g.from / j.step(), (g.to + j.step() - 1) / j.step()}); wraps {
			g = stretch{max(g.from, 0), min(g.to, r.Length)}
		}
		if g.from < g.to {
			lost = append(lost, g)
		}
	}
	var laps int64
	if wraps {
		laps = 1 + int64(math.Abs(float64(a.whole))+max(math.Abs(a.lag(-0.5)), math.Abs(a.lag(0.5))))/r.Length
	}
	band := d.Passband(fine)
	low, high := a.lag(band.Low), a.lag(band.High)
	firstKept, endKept := j.result.Frames(channel, fine)
	for _, g := range union(lost) {
		for lap := -laps; lap <= laps; lap++ {
			origin := lap*r.Length - j.result.First - a.whole
			from, to := origin+g.from, origin+g.to
			first, end := from-int64(math.Ceil(max(low, high))), min(to-int64(math.Floor(min(low, high))), endKept*frame)
			samples := sampler{Detection: d}
			for at := max(first/frame, firstKept) * frame; at < end; at += frame {
				weights[samples.of(at/frame)] -= share * a.overlap(band, float64(from-at), float64(to-at), float64(frame))
			}
		}
	}
}

var nodes, nodeWeights = func() (x, w [8]float64) {
	quad.Legendre{}.FixedLocations(x[:], w[:], 0, 1)
	return x, w
}()

// overlap integrates over a band how many of the samples [0, n) arrived from one
// time to another. That is smooth between the frequencies at which two ends meet.
func (a arrivals) overlap(band recipe.Passband, from, to, n float64) (sum float64) {
	low, high := a.lag(band.Low), a.lag(band.High)
	cuts := append(make([]float64, 0, 6), band.Low, band.High)
	for _, lag := range [...]float64{from - n, from, to - n, to} {
		if lag > min(low, high) && lag < max(low, high) {
			cuts = append(cuts, a.frequency(lag))
		}
	}
	slices.Sort(cuts)
	for i, u := range cuts[:len(cuts)-1] {
		width := cuts[i+1] - u
		for k, x := range nodes {
			lag := a.lag(u + x*width)
			sum += width * nodeWeights[k] * max(0, min(n, to-lag)-max(0, from-lag))
		}
	}
	return sum
}

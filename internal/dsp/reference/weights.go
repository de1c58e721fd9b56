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
			g.clear(dst, from)
		}
		return err
	}
}

// stretch is the samples [from, to).
type stretch struct{ from, to int64 }

// clear sets the stretch to zero in some values, given the sample of the first.
func (s stretch) clear(values []complex128, first int64) {
	if a, b := max(s.from-first, 0), min(s.to-first, int64(len(values))); a < b {
		clear(values[a:b])
	}
}

// gapsOf returns the gaps of one kind in any of some streams, as recorded.
func (j *job) gapsOf(stream, streams int, swept bool) (out []stretch) {
	for _, g := range j.gaps {
		if g.Swept == swept && g.Touches(stream, streams) {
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

// loseGaps takes from the weights of a channel's frames the share of a band that arrived in a gap or
// beyond the ends. A swept gap takes only what those have left, which it returns.
func (j *job) loseGaps(channel, fine int, band recipe.Passband, total *channelSums) (valid []stretch) {
	plain, input := j.plainGaps(channel), j.arrivals(channel, fine, j.recipe.Input.Dedispersed)
	for i, g := range j.withinLap(plain) {
		j.lose(channel, fine, band, 1, total, seen{g, input}, seen{g, input})
		if i > 0 {
			valid = append(valid, stretch{plain[i-1].to, plain[i].from})
			j.loseSwept(channel, fine, band, 1, total, seen{valid[i-1], input})
		}
	}
	return valid
}

// plainGaps returns, in order and apart, a channel's gaps that are not swept, its blanks, and the times beyond its ends.
func (j *job) plainGaps(channel int) []stretch {
	npol := j.recipe.Input.NPol
	plain := append(j.counted(j.gapsOf(channel*npol, npol, false)), stretch{-far, 0}, stretch{j.recipe.InputSamples(), far})
	if j.filters() {
		plain = append(plain, j.counted(slices.Clone(j.leftOut[channel].blanks))...)
	}
	return union(plain)
}

// withinLap returns what some gaps have of one lap, if the input wraps.
func (j *job) withinLap(gaps []stretch) []stretch {
	gaps = slices.Clone(gaps)
	for i := 0; i < len(gaps) && j.recipe.Args.Edges == recipe.Wrap; i++ {
		gaps[i] = stretch{max(gaps[i].from, 0), min(gaps[i].to, j.recipe.Length)}
	}
	return gaps
}

// loseSwept takes from the weights of a channel a share of what its swept gaps have of a valid stretch, within a band.
func (j *job) loseSwept(channel, fine int, band recipe.Passband, share float64, total *channelSums, valid seen) {
	npol := j.recipe.Input.NPol
	for pol := 0; pol < npol && j.recipe.Input.Dedispersed != nil; pol++ {
		for _, swept := range union(j.counted(j.gapsOf(channel*npol+pol, 1, true))) {
			j.lose(channel, fine, band, share/float64(npol), total, valid, seen{swept, j.arrivals(channel, fine, nil)})
		}
	}
}

// counted turns stretches of recorded samples into the transform's.
func (j *job) counted(all []stretch) []stretch {
	for i, s := range all {
		all[i] = stretch{s.from / j.step(), (s.to + j.step() - 1) / j.step()}
	}
	return all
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

// seen is a stretch of the input at some dedispersion, and how it arrives in the result.
type seen struct {
	stretch
	arrivals
}

// lose takes from the weights of a channel a share of what arrived in a band within both of two stretches.
func (j *job) lose(channel, fine int, band recipe.Passband, share float64, total *channelSums, p, q seen) {
	r, d := j.recipe, j.result.Detection
	frame := int64(d.Frame)
	var laps int64
	if r.Args.Edges == recipe.Wrap {
		laps = 1 + int64(math.Abs(float64(p.whole))+max(math.Abs(p.lag(-0.5)), math.Abs(p.lag(0.5))))/r.Length
	}
	firstKept, endKept := j.result.Frames(channel, fine)
	for lap := -laps; lap <= laps && p.from < p.to; lap++ {
		origin, first, end := lap*r.Length-j.result.First, firstKept*frame, endKept*frame
		for _, s := range []seen{p, q} {
			low, high := s.lag(band.Low), s.lag(band.High)
			first = max(first, origin-s.whole+s.from-int64(math.Ceil(max(low, high))))
			end = min(end, origin-s.whole+s.to-int64(math.Floor(min(low, high))))
		}
		samples := sampler{Detection: d}
		for at := first / frame * frame; at < end; {
			sample, next := samples.of(at/frame), at+frame
			if !total.holds(sample) || total.drops(at/frame) {
				at = next
				continue
			}
			for next < end && samples.of(next/frame) == sample && !total.drops(next/frame) {
				next += frame
			}
			total.weights[sample-total.from] -= share * overlap(band, float64(next-at), p.after(at-origin), q.after(at-origin))
			at = next
		}
	}
}

// after returns the stretch counted from a sample of the result.
func (s seen) after(at int64) seen {
	s.from, s.to = s.from-s.whole-at, s.to-s.whole-at
	return s
}

var nodes, nodeWeights = func() (x, w [8]float64) {
	quad.Legendre{}.FixedLocations(x[:], w[:], 0, 1)
	return x, w
}()

// overlap integrates over a band how many of the samples [0, n) arrived within both of
// two stretches. That is smooth between the frequencies at which two ends meet.
func overlap(band recipe.Passband, n float64, p, q seen) (sum float64) {
	cuts := append(make([]float64, 0, 14), band.Low, band.High)
	meet := func(a arrivals, lags ...float64) {
		low, high := a.lag(band.Low), a.lag(band.High)
		for _, lag := range lags {
			if lag > min(low, high) && lag < max(low, high) {
				cuts = append(cuts, a.frequency(lag))
			}
		}
	}
	pFrom, pTo, qFrom, qTo := float64(p.from), float64(p.to), float64(q.from), float64(q.to)
	if meet(p.arrivals, pFrom-n, pFrom, pTo-n, pTo); q != p {
		meet(q.arrivals, qFrom-n, qFrom, qTo-n, qTo)
		meet(arrivals{part: q.part - p.part, scale: q.scale - p.scale, slope: cmp.Or(p.slope, q.slope)}, qFrom-pFrom, qFrom-pTo, qTo-pFrom, qTo-pTo)
	}
	slices.Sort(cuts)
	for i, u := range cuts[:len(cuts)-1] {
		width := cuts[i+1] - u
		for k, x := range nodes {
			a, b := p.lag(u+x*width), q.lag(u+x*width)
			sum += width * nodeWeights[k] * max(0, min(n, pTo-a, qTo-b)-max(0, pFrom-a, qFrom-b))
		}
	}
	return sum
}

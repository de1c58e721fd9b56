package weight

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Part is a part of the band of a result's channel: see recipe.BandParts.
type Part struct {
	Channel, Fine int // the input channel that it lies in, and which of those made from that
	// Live is false in a dead channel, which counts as no part of the band. What that has valid is a negative loss.
	Live bool
	// Losses are those to gaps and ends. Stop bands are not among them. All the parts' may be too many to hold.
	Losses iter.Seq[Loss]
}

// HasGaps reports whether any gap or end was found.
func (v Invalid) HasGaps() bool {
	return len(v.plain) > 0 || slices.ContainsFunc(v.laps, func(l lap) bool { return len(l.swept) > 0 })
}

// Parts cuts a channel of the result into recipe.BandParts parts or more, of equal width and in order.
func (v Invalid) Parts(output int, dead map[int]bool) (parts []Part) {
	d := v.result.Detection
	first, fine, each := output/d.Frame*d.Group, output%d.Frame, fft.CeilDiv(recipe.BandParts, d.Group)
	whole := d.Passband(fine)
	cut := func(i int) float64 { return whole.Low + (whole.High-whole.Low)*float64(i)/float64(each) }
	for channel := first; channel < first+d.Group; channel++ {
		for i := range each {
			band := func(int) recipe.Passband { return recipe.Passband{Low: cut(i), High: cut(i + 1)} }
			part := Part{Channel: channel, Fine: fine, Live: !dead[channel]}
			part.Losses = func(yield func(Loss) bool) {
				if part.Live || yield(newLoss(-signal.Far, signal.Far, recipe.Chirp{}, recipe.WholeBand, -1)) {
					v.gapLosses(channel, fine, fine+1, v.plainOf(channel), band, func(_ int, loss Loss) bool { return yield(loss) })
				}
			}
			parts = append(parts, part)
		}
	}
	return parts
}

// Blackouts returns, in order, stretches of samples in which no part has anything valid.
func Blackouts(parts []Part) []recipe.Range[int64] {
	all := parts[0].blackouts()
	for i := 1; i < len(parts) && len(all) > 0; i++ {
		var both []recipe.Range[int64]
		for own := parts[i].blackouts(); len(all) > 0 && len(own) > 0; {
			if from, to := max(all[0].From, own[0].From), min(all[0].To, own[0].To); from < to {
				both = append(both, recipe.Range[int64]{From: from, To: to})
			}
			if all[0].To < own[0].To {
				all = all[1:]
			} else {
				own = own[1:]
			}
		}
		all = both
	}
	return all
}

func (p Part) blackouts() (all []recipe.Range[int64]) {
	type change struct {
		at    int64
		valid float64
	}
	var changes []change
	for l := range p.Losses {
		// Every frequency of the loss is lost between its two ramps.
		if from, to := l.from.at-int64(math.Floor(l.from.delay+l.from.least)), l.to.at-int64(math.Ceil(l.to.delay+l.to.most)); from < to {
			changes = append(changes, change{from, -l.share}, change{to, l.share})
		}
	}
	var valid float64 // the share that is, at most
	if p.Live {
		valid = 1
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for i := 0; i+1 < len(changes); i++ {
		if valid += changes[i].valid; valid < 1e-9 && changes[i].at < changes[i+1].at {
			all = append(all, recipe.Range[int64]{From: changes[i].at, To: changes[i+1].at})
		}
	}
	return all
}

// DeadChannels returns those of the input channels behind a channel of the result that have a polarisation
// in gaps for over half of the input. If all of them have, none is set apart, and it returns none.
func DeadChannels(ctx context.Context, r *recipe.Recipe, output int) (map[int]bool, error) {
	in, group := r.Input, r.Results[0].Detection.Group
	if r.Gaps == nil || group == 1 {
		return map[int]bool{}, nil
	}
	box := signal.Box{Stream: output * group * in.NPol, Streams: group * in.NPol, To: in.Samples}
	gaps, err := r.Gaps(ctx, box)
	dead := map[int]bool{}
	if 2*signal.Covered(gaps) <= in.Samples {
		return dead, err
	}
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		if 2*signal.Covered(ofStream(gaps, stream)) > in.Samples {
			dead[stream/in.NPol] = true
		}
	}
	if len(dead) == group {
		clear(dead)
	}
	return dead, err
}

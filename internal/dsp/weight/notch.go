package weight

import (
	"context"
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/integrate/quad"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// notches holds those of one lap, by channel. Their times are the result's, and their frequencies the transform's.
type notches map[int][]recipe.Notch

// findNotches returns the notches within a box of the transform's samples, of an input that begins at an origin.
func findNotches(ctx context.Context, r *recipe.Recipe, box signal.Box, origin, first int64) (notches, error) {
	if r.Notches == nil || r.DropsFrames() {
		return notches{}, nil
	}
	step := r.Step()
	found, err := r.Notches(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: step * (box.From - origin), To: step * (box.To - origin)})
	all := notches{}
	for _, n := range found {
		n.From, n.To = origin-first+n.From/step, origin-first+(n.To+step-1)/step
		if r.Halved() {
			n.Stop = recipe.Passband{Low: 2*n.Stop.Low - 0.5, High: 2*n.Stop.High - 0.5}
		}
		all[n.Channel] = append(all[n.Channel], n)
	}
	return all, err
}

// bite is what a stop band takes from a channel of the result: a share of its noise, spread evenly over a part of its passband.
type bite struct {
	band  recipe.Passband
	share float64
}

type biteKey struct {
	stop recipe.Passband
	fine int
}

var nodes, nodeWeights = func() (x, w [32]float64) {
	quad.Legendre{}.FixedLocations(x[:], w[:], 0, 1)
	return x, w
}()

// newBite places the part by how much of the channel's noise lies below it and within it.
// So the parts of different stop bands are apart, and none loses more than it has.
func newBite(d *recipe.Detection, fine int, stop recipe.Passband, taper float64) bite {
	window, band := d.Window(fine), d.Passband(fine)
	support := window.Support()
	if stop.Low <= support.Low && stop.High >= support.High {
		return bite{band, 1}
	}
	low, high := stop.Low-taper, min(stop.High+taper, support.High)
	cuts := []float64{support.Low, support.Low + window.LowTaper, support.High - window.HighTaper, low, stop.Low, stop.High, high}
	slices.Sort(cuts)
	var below, within, lost float64
	for i, from := range cuts[:len(cuts)-1] {
		width := cuts[i+1] - from
		for k := 0; k < len(nodes) && width > 0 && from >= support.Low && from < high; k++ {
			u, noise := from+nodes[k]*width, nodeWeights[k]*width
			if d.Frame > 1 {
				noise *= math.Pow(window.At(u), 2)
			}
			if from < low {
				below += noise
			} else {
				within, lost = within+noise, lost+noise*(1-math.Pow(recipe.NotchGain(stop, taper, u), 2))
			}
		}
	}
	width := band.High - band.Low
	return bite{recipe.Passband{Low: band.Low + below*width, High: band.Low + (below+within)*width}, lost}
}

// notchLosses yields what stop bands take from the channels [first, end) of those made from an
// input channel. They take it only from what the gaps have left.
func (v Invalid) notchLosses(channel, first, end int, plain []signal.Gap, yield func(int, Loss) bool) bool {
	const negligible = 1e-12
	r, d, npol := v.recipe, v.result.Detection, v.recipe.Input.NPol
	taper, frame := float64(r.Step())/float64(r.Zap.Block), float64(d.Frame)
	for _, l := range v.laps {
		var swept []signal.Gap
		for pol := range npol {
			swept = append(swept, ofStream(l.swept, channel*npol+pol)...)
		}
		for _, n := range l.notches[channel] {
			at := sort.Search(len(plain), func(i int) bool { return plain[i].To > n.From })
			past := sort.Search(len(plain), func(i int) bool { return plain[i].From >= n.To })
			valid := outside(plain[at:past], n.From, n.To)
			lowest, highest := int((n.Stop.Low-taper+0.5)*frame)-1, int((n.Stop.High+taper+0.5)*frame)+1
			if n.IsDepth() {
				lowest, highest = int(n.Fine), int(n.Fine)
			}
			for fine := max(first, lowest); fine < min(end, highest+1); fine++ {
				b, known := v.bites[biteKey{n.Stop, fine}]
				if !known {
					b = newBite(d, fine, n.Stop, taper)
					v.bites[biteKey{n.Stop, fine}] = b
				}
				if b.share < negligible {
					continue
				}
				if n.IsDepth() { // the notch itself has taken its share of flat noise
					b.share *= float64(n.Depth) - 1
				}
				chirp := v.result.ChirpOf(channel, fine)
				for _, s := range valid {
					if s.chirp = chirp; !yield(fine-first, newLoss(s.from, s.to, chirp, b.band, b.share)) {
						return false
					}
					for _, g := range swept {
						for counted := range overlap(s, stretch{g.From, g.To, v.result.SweepOf(channel, fine)}, b.band, -b.share/float64(npol)) {
							if !yield(fine-first, counted) {
								return false
							}
						}
					}
				}
			}
		}
	}
	return true
}

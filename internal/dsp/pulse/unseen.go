package pulse

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A search says where it may have missed a pulse: wherever it had no samples or too much noise, left samples out, rejected a candidate or gave up on one.
// Invariant: outside those stretches no level is cleared, and every hit is listed, accounted for by a listed pulse, or sought again in a later round.

const (
	// leastEmpty is how many samples in a row must have no levels, for that to be no chance.
	leastEmpty = 8
	// A pulse is taken to fill at least one of pulseParts of the band.
	pulseParts = 8
	// leastSensitivity is under the root of a half, which is all that a dead or a copied polarisation leaves.
	leastSensitivity = 0.6
)

// Stretches are ranges of samples.
type Stretches []recipe.Range[int64]

// add joins one more to the last, if they meet. So the hits of one cause take little room.
func (all *Stretches) add(r recipe.Range[int64]) {
	if last := len(*all) - 1; last >= 0 && r.From <= (*all)[last].To && (*all)[last].From <= r.To {
		(*all)[last] = recipe.Range[int64]{From: min(r.From, (*all)[last].From), To: max(r.To, (*all)[last].To)}
		return
	}
	*all = append(*all, r)
}

// Coarsened returns the stretches in order and apart. If they are over some most, the nearest are joined, so that all are still covered.
func (all Stretches) Coarsened(most int) Stretches {
	all = recipe.Joined(all, 0)
	if len(all) <= most {
		return all
	}
	after := make([]int, len(all)-1) // the stretches that follow the widest spaces
	for i := range after {
		after[i] = i + 1
	}
	slices.SortStableFunc(after, func(a, b int) int { return cmp.Compare(all[b].From-all[b-1].To, all[a].From-all[a-1].To) })
	after = append(after[:most-1], len(all))
	slices.Sort(after)
	joined, first := make(Stretches, most), 0
	for i, end := range after {
		joined[i], first = recipe.Range[int64]{From: all[first].From, To: all[end-1].To}, end
	}
	return joined
}

// stretch returns the samples of a hit at the reference frequency.
func (h Hit) stretch(s *recipe.PulseSearch) recipe.Range[int64] {
	from := h.Time + int64(math.Floor(s.DMs[h.Trial]*s.ReferenceDelay))
	return recipe.Range[int64]{From: from, To: from + int64(h.Width) + 1}
}

// times returns those of all the work's boxcars at the reference frequency.
func (w Work) times() recipe.Range[int64] {
	first := Hit{Time: w.From, Trial: int32(w.Batch.From), Width: int32(w.To-w.From) + int32(w.Widest)}
	last := first
	last.Trial = int32(w.Batch.To - 1)
	a, b := first.stretch(w.PulseSearch), last.stretch(w.PulseSearch)
	return recipe.Range[int64]{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// mayBeAnother reports whether a hit that a pulse explains is brighter than a pulse that fills the band could make it.
func mayBeAnother(s *recipe.PulseSearch, pulse, h Hit) bool {
	const noiseDeviations, wings = 6, 1.25
	smear, _ := touch(s, pulse, h)
	_, width := pulse.extent()
	share := math.Sqrt(width*float64(h.Width)) / max(float64(pulse.Width), float64(h.Width), smear)
	return h.SNR > noiseDeviations+wings*share*pulse.SNR
}

// hides returns a patch's own times, and those at the reference frequency of the pulses that it could hold. They sweep by no more than its length there.
func (w Work) hides(p patch) Stretches {
	all := Stretches{{From: p.from, To: p.to}}
	top, bottom := w.Delays[p.first], w.Delays[p.end-1]
	most := min(w.DMs[w.Batch.To-1], float64(p.to-p.from)/max(bottom-top, (w.BottomDelay-w.TopDelay)/pulseParts))
	if least := w.DMs[w.Batch.From]; least <= most {
		early := min(least*(w.ReferenceDelay-bottom), most*(w.ReferenceDelay-bottom))
		late := max(least*(w.ReferenceDelay-top), most*(w.ReferenceDelay-top))
		all = append(all, recipe.Range[int64]{From: p.from + int64(math.Floor(early)), To: p.to + int64(math.Ceil(late))})
	}
	return all
}

// Loss says what a sample has lost. It has a bit for each strip that blanks or marks have taken, and then the bit dulled.
type Loss uint32

const dulled Loss = 1 << mostStrips

func (l Loss) strips() uint16 { return uint16(l) }

// isDulled reports whether interference, or bright pulses, have swollen a cell's noise so far that a pulse keeps under leastSensitivity of its S/N.
func isDulled(g Grid, channels []Channel, cell int) bool {
	var kept, live float64
	for i := range channels {
		if m, ok := channels[i].live(g, cell); ok {
			kept, live = kept+min(1, m.Mean/(m.deviation()*math.Sqrt(g.Shape))), live+1
		}
	}
	return kept < leastSensitivity*live
}

// Losses returns those of the samples that MakeLevels is given, or nil if they have none.
func Losses(g Grid, channels []Channel, first int64, marks []byte) []Loss {
	losses, end := make([]Loss, len(marks)), first+int64(len(marks))
	if i := slices.IndexFunc(channels, func(c Channel) bool { return c.blanks != nil }); i >= 0 {
		for t, strips := range channels[i].blanks {
			losses[t] = Loss(strips)
		}
	}
	for cell := g.Find(first); cell <= g.Find(end-1); cell++ {
		var byMark [dropout | spark | swept + 1]Loss
		for i := range channels {
			for _, mark := range [...]uint64{dropout, spark} {
				if channels[i].Cells[cell].Without&mark != 0 {
					byMark[mark] |= 1 << stripOf(g.PulseSearch, i)
				}
			}
		}
		var all Loss
		if isDulled(g, channels, cell) {
			all = dulled
		}
		for t := max(first, g.Cells[cell].From) - first; t < min(end, g.Cells[cell].To)-first; t++ {
			losses[t] |= all | byMark[marks[t]]
		}
	}
	if slices.Max(losses) == 0 {
		return nil
	}
	return losses
}

// hiddenByBlanks returns what the samples that were left out of a block could hide.
func (s *Searcher) hiddenByBlanks(block Work) (all Stretches) {
	first, _ := s.NeedsUndispersed()
	from, to := block.NeedsUndispersed()
	for at := from; at < min(to, block.To); at++ {
		var strips uint16
		p := patch{from: at}
		for ; at < to && s.losses[at-first].strips() != 0; at++ {
			strips |= s.losses[at-first].strips()
		}
		if strips != 0 && at > block.From {
			n, each := len(s.Delays), Strips(s.PulseSearch)
			p.first, p.end, p.to = bits.TrailingZeros16(strips)*n/each, (bits.Len16(strips)*n+each-1)/each, at
			all = append(all, block.hides(p)...)
		}
	}
	return all
}

// Blind returns the stretches of a block in which the undispersed series is empty or dulled, and the slots in which it lies
// so far under its baseline that it would cancel a pulse as long as the slot, at the threshold.
func (s *Searcher) Blind(block int64) (all Stretches) {
	const leastDeviations = 7 // which noise never gives
	if block < 0 {
		return nil
	}
	first, _ := s.NeedsUndispersed()
	end := min(block+recipe.SearchBlock, s.Samples)
	for at, last := block, min(end+leastEmpty, s.Samples, first+int64(len(s.undispersed))); at < end; at++ {
		from := at
		for at < last && (s.undispersed[at-first] == 0 || s.losses[at-first]&dulled != 0) {
			at++
		}
		if at-from >= leastEmpty {
			all = append(all, recipe.Range[int64]{From: from, To: at})
		}
	}
	sunk := -max(s.Sigma, leastDeviations) * s.deviation(len(s.Delays), recipe.SearchSlot)
	for at := block; at+recipe.SearchSlot <= end && !s.ZeroDM; at += recipe.SearchSlot {
		var total int64
		for _, sum := range s.undispersed[at-first:][:recipe.SearchSlot] {
			total += int64(sum)
		}
		if float64(total) < sunk {
			all = append(all, recipe.Range[int64]{From: at, To: at + recipe.SearchSlot})
		}
	}
	return all
}

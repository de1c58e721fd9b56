package pulse

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// extent returns the first sample of a hit, and its length, with all that it goes on for.
func (h Hit) extent() (first, length float64) {
	return float64(h.Time - int64(h.Before)), float64(h.Before + h.Width + h.After)
}

// touch reports whether two hits' tracks meet at some frequency. It also returns how many samples their sweeps differ by.
func touch(s *recipe.PulseSearch, bright, faint Hit) (smear float64, _ bool) {
	first, width := bright.extent()
	faintFirst, faintWidth := faint.extent()
	dm, lag := s.DMs[faint.Trial]-s.DMs[bright.Trial], faintFirst-first
	early, late := float64(dm*s.TopDelay), float64(dm*s.BottomDelay)
	if dm < 0 {
		early, late = late, early
	}
	return late - early, lag+late >= -faintWidth-width/2-rounding && lag+early <= 1.5*width+rounding
}

// explains reports whether a hit may be only a view of a brighter pulse, or is that pulse. It allows for 5 deviations of
// noise, and for a pulse that fills only a sixteenth of the band, and so is smeared that much less.
func explains(s *recipe.PulseSearch, pulse, h Hit) bool {
	smear, touches := touch(s, pulse, h)
	_, width := pulse.extent()
	return touches && (pulse.Giant || h.SNR <= 5+float64(pulse.SNR*math.Sqrt(16*width/(width+smear))))
}

// repeats is explains for a hit that was rejected as interference. It allows only for what that can put in the other
// boxcar, from half of the band, so it hides few pulses. The hits that it leaves are judged one by one.
func repeats(s *recipe.PulseSearch, rejected, h Hit) bool {
	smear, touches := touch(s, rejected, h)
	width, other := float64(rejected.Width), float64(h.Width)
	return touches && h.SNR <= rejected.SNR*2*math.Sqrt(width*other)/max(width+smear, other)
}

// Sifter sifts the pulses of all blocks and batches: it keeps the brightest, drops those that it explains, and repeats.
// It takes them in order of time, and holds only those whose fate a later one could change, and the table.
// Invariant: the result is that of sifting them all at once.
type Sifter struct {
	search *recipe.PulseSearch
	// reach is more than the time between any two hits of which one explains the other.
	reach     int64
	undecided []Hit
	kept      byTime // those that may still explain another
	listed    []Hit
	full      bool
	unseen    Stretches
}

// mostBeyond bounds a hit's Before and After.
func mostBeyond(s *recipe.PulseSearch) int { return min(16*s.Widest, recipe.SearchBlock) }

// byTime holds hits by their time over the reach.
type byTime map[int64][]Hit

// NewSifter returns one that has been given nothing.
func NewSifter(s *recipe.PulseSearch) *Sifter {
	sweep := (s.DMs[len(s.DMs)-1] - s.DMs[0]) * (s.BottomDelay - s.TopDelay)
	return &Sifter{search: s, reach: int64(sweep) + int64(2*s.Widest+3*mostBeyond(s)+2*rounding), kept: byTime{}}
}

// explainer returns a brighter one of some hits that explains h, if there is any.
func (s *Sifter) explainer(hits byTime, h Hit) (_ Hit, found bool) {
	for key := h.Time/s.reach - 1; key <= h.Time/s.reach+1; key++ {
		for _, other := range hits[key] {
			if explains(s.search, other, h) && brighter(other, h) < 0 {
				return other, true
			}
		}
	}
	return Hit{}, false
}

// TakeUnseen returns the times of the pulses that were dropped since its last call, and that may have been real.
func (s *Sifter) TakeUnseen() Stretches {
	taken := s.unseen
	s.unseen = nil
	return taken
}

// Add takes some more pulses. None that comes later may have a Time before next.
func (s *Sifter) Add(pulses []Hit, next int64) {
	all := slices.Concat(s.undecided, pulses)
	slices.SortFunc(all, brighter)
	undecided, earliest := byTime{}, next
	s.undecided = nil
	for _, h := range all {
		if pulse, explained := s.explainer(s.kept, h); explained {
			if mayBeAnother(s.search, pulse, h) {
				s.unseen.add(h.stretch(s.search))
			}
			continue
		}
		_, rivalled := s.explainer(undecided, h)
		switch key := h.Time / s.reach; {
		case h.Time > next-s.reach || rivalled:
			s.undecided, undecided[key] = append(s.undecided, h), append(undecided[key], h)
			earliest = min(earliest, h.Time)
		default:
			s.kept[key] = append(s.kept[key], h)
			if time := h.row(s.search).Time; s.search.Listed.From <= time && time < s.search.Listed.To {
				s.listed = append(s.listed, h)
			}
		}
	}
	maps.DeleteFunc(s.kept, func(key int64, _ []Hit) bool { return key < earliest/s.reach-1 })
	if len(s.listed) > 2*s.search.Most {
		s.keepBrightest()
	}
}

// keepBrightest cuts the list to what the table has room for.
func (s *Sifter) keepBrightest() {
	slices.SortFunc(s.listed, brighter)
	if len(s.listed) > s.search.Most {
		s.listed, s.full = s.listed[:s.search.Most], true
	}
}

// Table ends the sifting. It returns the brightest pulses in order of time, and whether there were more.
func (s *Sifter) Table() (rows []signal.Pulse, full bool) {
	s.Add(nil, math.MaxInt64)
	s.keepBrightest()
	for _, h := range s.listed {
		rows = append(rows, h.row(s.search))
	}
	slices.SortStableFunc(rows, func(a, b signal.Pulse) int { return cmp.Compare(a.Time, b.Time) })
	return rows, s.full
}

package recipe

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Voltages returns the recipe of the voltages that a method must make for this one.
//
// It leaves out the results that repeat another's.
// For fine channels, they are the whole period of each stream, with no Detection,
// and Channelling does the rest. Otherwise voltage 0 of each channel is the first of
// its Frames, and those after its last are to be ignored.
func (r *Recipe) Voltages() *Recipe {
	moved := slices.ContainsFunc(r.Results, func(result Result) bool { return result.moved != 0 })
	if first := &r.Results[0]; r.whole != nil || first.frame() == 1 && first.ragged.To == 0 && r.pulsars == nil && !moved {
		return r
	}
	type key struct{}
	return Derived(r, key{}, r.voltages)
}

func (r *Recipe) voltages() *Recipe {
	v := *r
	v.whole, v.Results = r, nil
	for i := range r.Results {
		result := &r.Results[i]
		if result.Repeats {
			continue
		}
		if result.frame() == 1 {
			v.Results = append(v.Results, result.staggered())
			continue
		}
		m := result.Meta
		m.Kind, m.Coding, m.NChan, m.NPol = signal.Voltage, signal.Complex64, r.Input.NChan, r.Input.NPol
		m.Samples, m.Rate, m.Bins = r.Length, r.rate(), 0
		v.Results = append(v.Results, Result{Meta: m, Samples: r.Length, Chirps: result.Chirps})
	}
	return v.remembering()
}

// staggered returns the result with each channel moved to begin at its own first frame, which lies within the transform.
func (r *Result) staggered() Result {
	if r.ragged.To == 0 && r.moved == 0 {
		return *r
	}
	chirps := *r.Chirps
	if r.ragged.To == 0 {
		chirps.shift = func(_ int, own int64) int64 { return own + r.moved }
		return Result{Meta: r.Meta, Detection: r.Detection, Chirps: &chirps, First: r.First - r.moved, Samples: r.Samples}
	}
	s := Result{Meta: r.Meta, Detection: r.Detection, Chirps: &chirps, First: math.MaxInt64}
	moved := func(channel int, own int64) int64 {
		if kept := r.kept[channel]; kept.From < kept.To {
			return own + r.First + kept.From
		}
		return 0
	}
	for channel, kept := range r.kept {
		s.Samples, s.First = max(s.Samples, kept.To-kept.From), min(s.First, moved(channel, r.Chirps.Shift(channel)))
	}
	first := s.First
	chirps.shift = func(channel int, own int64) int64 { return moved(channel, own) - first }
	return s
}

// Channelling returns the recipe that makes the fine channels of one result from its
// Voltages. Its chirps only delay.
func (r *Recipe) Channelling(result int) *Recipe {
	c := &Recipe{Args: r.Args, Input: r.Input, Length: r.Length, Results: []Result{r.Results[result]}, whole: r, firstResult: result}
	c.Input.Coding, c.Input.Samples, c.Input.Rate, c.Input.Dedispersed = signal.Complex64, r.Length, r.rate(), nil
	c.Results[0].filtered, c.Results[0].Repeats = true, false
	return c
}

// VoltagesOf returns the number that the voltages of a result have among those of Voltages.
func (r *Recipe) VoltagesOf(result int) (number int) {
	for i := range result {
		if !r.Results[i+1].Repeats {
			number++
		}
	}
	return number
}

// Whole returns the recipe of which this is one step, or else this one. It also
// returns the number that this recipe's first result has there.
func (r *Recipe) Whole() (whole *Recipe, firstResult int) {
	if r.whole == nil {
		return r, 0
	}
	return r.whole, r.firstResult
}

package reference

import (
	"context"
	"math"
	"runtime"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// findDropouts adds the input's dropouts to its gaps, if the job takes them for those.
func (j *job) findDropouts(ctx context.Context) error {
	r := *j.recipe
	if j.inputGaps = r.Gaps; !r.FindsDropouts() {
		return nil
	}
	found := make([][]signal.Gap, r.Input.NChan*int(r.Cells()))
	err := parallel(ctx, len(found), runtime.GOMAXPROCS(0), func(ctx context.Context, i int) (err error) {
		found[i], err = j.dropouts(ctx, i/int(r.Cells()), int64(i)%r.Cells())
		return err
	})
	dropouts := slices.Concat(found...)
	r.Gaps = func(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
		gaps, err := j.inputGaps(ctx, box)
		return signal.ClipGaps(gaps, dropouts, box), err
	}
	j.recipe, j.dropoutsIn = &r, found
	return err
}

// silenced returns the stored samples that are read as zeros, since they lie behind a stream's dropouts.
func (j *job) silenced(stream int) (all []stretch) {
	r := j.recipe
	if !r.SilencesDropouts() {
		return nil
	}
	cells, channel := int(r.Cells()), stream/r.Input.NPol
	for _, g := range slices.Concat(within(j.dropoutsIn, channel*cells, (channel+1)*cells)...) {
		s := recipe.Range[int64]{From: g.From, To: g.To}
		if r.Narrows() {
			s = r.View.Widened(s)
		} else if r.View != nil {
			s.From, s.To = s.From+r.View.First, s.To+r.View.First
		}
		all = append(all, stretch{s.From, s.To})
	}
	return union(all)
}

// dropouts returns those of one cell.
func (j *job) dropouts(ctx context.Context, channel int, cell int64) (gaps []signal.Gap, _ error) {
	r, npol, skipped := j.recipe, j.recipe.Input.NPol, 0
	box := signal.Box{Stream: channel * npol, Streams: npol}
	box.From, box.To = r.Cell(cell)
	whole := recipe.Range[int64]{From: box.From, To: box.To}
	var first int64 // the stored sample that is number 0 in whole
	if r.View != nil {
		skipped, first = r.View.Stream, r.View.First
	}
	if r.Narrows() {
		whole, first = r.View.Widened(whole), 0
	}
	var lost []stretch
	pols := make([][]stretch, npol)
	stored, _ := r.Stored(box)
	for pol := range npol {
		for from := whole.From; from < whole.To; from += recipe.DropoutPart {
			samples := make([]complex128, min(recipe.DropoutPart, whole.To-from))
			if err := j.storedSource(skipped+box.Stream+pol)(ctx, first+from, samples); err != nil {
				return nil, err
			}
			zeros, wild := lostSamples(samples, stored.Coding, from, r.FindsLoneWildSamples())
			pols[pol], lost = union(append(pols[pol], zeros...)), append(lost, wild...)
		}
	}
	// With one polarisation, its runs are shared with themselves.
	shared := sharedTimes(pols[0], pols[npol-1])
	lost = append(lost, shared...)
	for _, zeros := range pols {
		if brief, all := loneRuns(zeros, shared, stored.Rate); all <= (whole.To-whole.From)/recipe.LoneDropoutParts {
			lost = append(lost, brief...)
		}
	}
	for _, s := range union(lost) {
		samples := recipe.Range[int64]{From: s.from, To: s.to}
		if r.Narrows() {
			samples = r.View.Narrowed(samples)
		}
		gaps = signal.ClipGaps(gaps, []signal.Gap{{Stream: box.Stream, Streams: npol, From: samples.From, To: samples.To}}, box)
	}
	return gaps, nil
}

// loneRuns returns the brief ones among a polarisation's runs of zeros that are not shared, and the length of them all.
func loneRuns(zeros, shared []stretch, rate float64) (brief []stretch, all int64) {
	for _, run := range zeros {
		for _, next := range slices.Concat(touching(shared, run.from, run.to), []stretch{{run.to, run.to}}) {
			n := next.from - run.from
			if n > 0 && float64(n) <= recipe.LongestLoneDropout*rate {
				brief = append(brief, stretch{run.from, next.from})
			}
			all, run.from = all+n, next.to
		}
	}
	return brief, all
}

// lostSamples returns the runs of zeros among some samples that are too long for chance, and the wild ones, given the number of the first.
func lostSamples(samples []complex128, coding signal.Coding, first int64, lone bool) (runs, wild []stretch) {
	var values []float64
	for i, v := range samples {
		if values = append(values, []float64{real(v), imag(v)}[:coding.Values()]...); v == 0 {
			runs = append(runs, stretch{first + int64(i), first + int64(i) + 1})
		}
	}
	var seen, followed float64
	for i, next := range values[1:] {
		if values[i] != 0 && seen < recipe.DropoutSample {
			if seen++; next == 0 {
				followed++
			}
		}
	}
	runs = slices.DeleteFunc(union(runs), func(s stretch) bool {
		n := float64((s.to - s.from) * coding.Values())
		return n < float64(min(recipe.SureDropout, len(values))) && math.Pow(followed/max(seen, 1), n) > recipe.DropoutChance
	})
	return runs, wildSamples(values, coding, first, lone)
}

// wildSamples returns the samples of any few values that dwarf the rest.
func wildSamples(values []float64, coding signal.Coding, first int64, lone bool) []stretch {
	var squares []float64
	for _, v := range within(slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v == 0 }), 0, recipe.DropoutSample) {
		squares = append(squares, v*v)
	}
	slices.Sort(squares)
	var alone []stretch
	for k, rule := range recipe.WildRules {
		var wild []stretch
		for i, v := range values {
			if at := first + int64(i)/coding.Values(); v != 0 && v*v > rule.Ratio*rule.Ratio*squares[len(squares)/2] {
				wild = append(wild, stretch{at, at + 1})
				near := slices.DeleteFunc(slices.Clone(within(values, i-recipe.LoneWildReach, i+recipe.LoneWildReach+1)), func(v float64) bool { return v == 0 })
				if n := len(near); lone && k == 0 && 2*len(slices.DeleteFunc(near, func(other float64) bool { return recipe.LoneWildRatio*math.Abs(other) >= math.Abs(v) })) > n {
					alone = append(alone, stretch{at, at + 1})
				}
			}
		}
		if len(alone) > recipe.WildRules[1].Most {
			alone = nil
		}
		if len(wild) <= rule.Most {
			return append(wild, alone...)
		}
	}
	return alone
}

package zap

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// usualDropoutBytes is the room that a task has for the marks that it fetches.
const usualDropoutBytes = 256 << 10

// dropoutStop is the stop band of a mark that stands for a dropout. No notch has it.
var dropoutStop = recipe.Passband{Low: 1, High: -1}

func isDropout(m mark) bool { return m.Stop == dropoutStop }

// dropoutBytes returns the room that findDropouts needs for each channel.
func dropoutBytes(r *recipe.Recipe) int64 {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return stored.Coding.Plain().Bytes(min(recipe.DropoutPart, stored.Samples)) * int64(stored.NPol)
}

// findDropouts returns those of each channel of a cell, as recipe/dropouts.go defines them.
func findDropouts(ctx context.Context, r *recipe.Recipe, env flow.Env, cell signal.Box, room []byte) ([][]span, error) {
	stored, _ := r.Stored(cell)
	coding, whole := stored.Coding.Plain(), span{From: cell.From, To: cell.To}
	read := func(ctx context.Context, box signal.Box, dst []byte) error {
		return env.Read(ctx, flow.Read{Box: box}, dst)
	}
	if r.Narrows() { // its own samples are never quite zero
		read, whole = env.(Narrowed).ReadChannel, r.View.Widened(whole)
	}
	runs, wild := make([][]span, cell.Streams), make([][]span, cell.Streams/stored.NPol)
	for from := whole.From; from < whole.To; from += recipe.DropoutPart {
		part := signal.Box{Stream: cell.Stream, Streams: cell.Streams, From: from, To: min(from+recipe.DropoutPart, whole.To)}
		size := int(coding.Bytes(part.Len()))
		if err := read(ctx, part, room[:size*part.Streams]); err != nil {
			return nil, err
		}
		for i := range runs {
			if row := room[i*size:][:size]; coding.Bits == 8 {
				runs[i] = appendZeroRuns(runs[i], signal.As[int8](row), coding.Values(), from)
			} else {
				runs[i] = appendZeroRuns(runs[i], signal.As[float32](row), coding.Values(), from)
				wild[i/stored.NPol] = append(wild[i/stored.NPol], wildSamples(signal.As[float32](row), coding.Values(), from, r.FindsLoneWildSamples())...)
			}
		}
	}
	var channels [][]span
	for pols := range slices.Chunk(runs, stored.NPol) {
		lost := append(lostToChannel(pols, whole, int64(recipe.LongestLoneDropout*stored.Rate)), wild[len(channels)]...)
		for i := 0; i < len(lost) && r.Narrows(); i++ {
			s := r.View.Narrowed(lost[i])
			lost[i] = span{From: max(s.From, cell.From), To: min(s.To, cell.To)}
		}
		channels = append(channels, recipe.Joined(lost, 0))
	}
	return channels, nil
}

// Silence clears the dropouts in a box that a task has read, if its recipe SilencesDropouts. The box has the input's
// streams, and the samples of the stored signal if the input is narrowed. The survey's own reads stay as they are.
func Silence(ctx context.Context, box signal.Box, samples []byte) error {
	m, inner := ctx.Value(marksKey{}).(*marks)
	if !inner || !m.recipe.SilencesDropouts() {
		return nil
	}
	r, own := m.recipe, box
	if r.Narrows() {
		s := r.View.Narrowed(span{From: box.From, To: box.To})
		own.From, own.To = s.From, s.To
	}
	stored, _ := r.Stored(r.Input.Range(0, 1))
	dropouts, err := m.asGaps(ctx, own, isDropout)
	for _, g := range dropouts {
		if r.Narrows() {
			s := r.View.Widened(span{From: g.From, To: g.To})
			g.From, g.To = s.From, s.To
		}
		if _, meets := g.Clip(box); meets {
			g.Clear(samples, box, stored.Coding.Plain().Bytes(1))
		}
	}
	return err
}

// lostToChannel returns a cell's dropouts, given each polarisation's runs of zeros and the longest that counts by itself.
func lostToChannel(pols [][]span, cell span, longest int64) []span {
	var valid, lone []span
	for _, zeros := range pols {
		valid = append(valid, without([]span{cell}, zeros)...)
	}
	shared := without([]span{cell}, recipe.Joined(valid, 0))
	for _, zeros := range pols {
		own, samples := without(recipe.Joined(zeros, 0), shared), int64(0)
		for _, s := range own {
			samples += s.To - s.From
		}
		if recipe.LoneDropoutParts*samples <= cell.To-cell.From {
			lone = append(lone, slices.DeleteFunc(own, func(s span) bool { return s.To-s.From > longest })...)
		}
	}
	return append(shared, lone...)
}

// appendZeroRuns adds the runs among one stream's values, of which a sample has so many, given the number of the first sample.
func appendZeroRuns[T int8 | float32](runs []span, values []T, each, first int64) []span {
	n := int64(len(values))
	least := min(leastRun(values), n)
	for at := least - 1; at < n; at += least { // no run that is long enough lies between two of these
		if values[at] != 0 {
			continue
		}
		from := at
		for from > 0 && values[from-1] == 0 {
			from--
		}
		for at < n && values[at] == 0 {
			at++
		}
		if run := (span{From: first + (from+each-1)/each, To: first + at/each}); (run.To-run.From)*each >= least {
			runs = append(runs, run)
		}
	}
	return runs
}

// leastRun returns the fewest zeros in a row that noise like some values does not give.
func leastRun[T int8 | float32](values []T) int64 {
	var seen, followed float64
	for i := 1; i < len(values) && seen < recipe.DropoutSample; i++ {
		if values[i-1] != 0 {
			if seen++; values[i] == 0 {
				followed++
			}
		}
	}
	least, share := int64(1), followed/max(seen, 1)
	for chance := share; chance > recipe.DropoutChance && least < recipe.SureDropout; chance *= share {
		least++
	}
	return least
}

// wildSamples returns the samples that have wild values, which 8 bits can't hold.
func wildSamples(values []float32, each, first int64, lone bool) []span {
	sizes := make([]float64, 0, recipe.DropoutSample)
	for i := 0; i < len(values) && len(sizes) < cap(sizes); i++ {
		if values[i] != 0 {
			sizes = append(sizes, math.Abs(float64(values[i])))
		}
	}
	if slices.Sort(sizes); len(sizes) == 0 {
		return nil
	}
	over := func(ratio float64, most int, alone bool) (wild []span, few bool) {
		limit := ratio * sizes[len(sizes)/2]
		for i := 0; i < len(values) && len(wild) <= most; i++ {
			if math.Abs(float64(values[i])) > limit && (!alone || standsAlone(values, i)) {
				sample := first + int64(i)/each
				wild = append(wild, span{From: sample, To: sample + 1})
			}
		}
		if len(wild) > most {
			return nil, false
		}
		return wild, true
	}
	large, huge := recipe.WildRules[0], recipe.WildRules[1]
	wild, few := over(large.Ratio, large.Most, false)
	if few {
		return wild
	}
	if lone {
		wild, _ = over(large.Ratio, huge.Most, true)
	}
	others, _ := over(huge.Ratio, huge.Most, false)
	return append(wild, others...)
}

// standsAlone reports whether a value dwarfs most of those around it. Zeros are lost samples, and so don't count.
func standsAlone(values []float32, at int) bool {
	lead, limit := 0, math.Abs(float64(values[at]))/recipe.LoneWildRatio
	for _, v := range values[max(0, at-recipe.LoneWildReach):min(at+recipe.LoneWildReach+1, len(values))] {
		if size := math.Abs(float64(v)); size >= limit {
			lead--
		} else if size > 0 {
			lead++
		}
	}
	return lead > 0
}

// Package fill finds what a recorder wrote in place of lost samples, so that nothing takes it for the sky.
// recipe.FillRule defines it.
//
// A job's tasks only watch for it (Suspect). If one meets any, the job starts again with a first stage that
// finds it all (Program). Every later step then reads it as zeros, and finds it among the stored signal's gaps.
// Plots, exports and SQL clear it as they read (Cleared), and weigh the zeros that they then have (Zeros).
package fill

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// span is the samples [From, To).
type span = recipe.Range[int64]

// runsIn returns the runs of fill in one stream's samples, which are in a plain coding, counting from the first.
// One that touches an end needs only so many values.
func runsIn(row []byte, coding signal.Coding, rule recipe.FillRule, atEnd int) []span {
	if coding.Bits == 8 {
		return runsOf(signal.As[int8](row), int(coding.Values()), rule, atEnd)
	}
	return runsOf(signal.As[float32](row), int(coding.Values()), rule, atEnd)
}

func runsOf[T int8 | float32](values []T, each int, rule recipe.FillRule, atEnd int) (runs []span) {
	// No run that is long enough lies between two of the values that are tried.
	for at, n := 0, len(values); at < n; {
		next := max(at+1, min(at+rule.Least, n-1))
		if !rule.Has(float32(values[at])) {
			at = next
			continue
		}
		for _, sign := range [...]float32{1, -1} {
			from, to := at, at+1
			for from > 0 && float32(values[from-1]) == sign*float32(values[from]) {
				from--
			}
			for to < n && float32(values[to]) == sign*float32(values[to-1]) {
				to++
			}
			first, end := (from+each-1)/each, to/each
			if length := (end - first) * each; length >= rule.Least || length >= atEnd && (from == 0 || to == n) {
				runs, next = append(runs, span{From: int64(first), To: int64(end)}), to
				break
			}
		}
		at = next
	}
	return runs
}

// find returns the runs of fill in a box that has no stride, each as a gap of one stream. They include any zeros of stored gaps.
func find(samples []byte, box signal.Box, coding signal.Coding, rule recipe.FillRule, atEnd int) (runs []signal.Gap) {
	size := coding.Bytes(box.Len())
	for i := range box.Streams {
		for _, s := range runsIn(samples[int64(i)*size:][:size], coding, rule, atEnd) {
			runs = append(runs, signal.Gap{Stream: box.Stream + i, Streams: 1, From: box.From + s.From, To: box.From + s.To})
		}
	}
	return runs
}

// outside returns the parts of some runs, which are in order of stream and time, that are in no gap and have at least so many samples.
func outside(runs, gaps []signal.Gap, least int64) (rest []signal.Gap) {
	var own []span
	for i, run := range runs {
		if i == 0 || run.Stream != runs[i-1].Stream {
			own = timesOf(gaps, run.Stream)
		}
		end := span{From: run.To, To: run.To}
		met := recipe.Meeting(own, run.From, run.To)
		for _, g := range append(met[:len(met):len(met)], end) {
			if g.From-run.From >= least {
				rest = append(rest, signal.Gap{Stream: run.Stream, Streams: 1, From: run.From, To: g.From})
			}
			run.From = g.To
		}
	}
	return rest
}

// timesOf returns those of one stream's gaps that are not swept, in order and apart.
func timesOf(gaps []signal.Gap, stream int) (times []span) {
	for _, g := range signal.ClipGaps(nil, gaps, signal.Box{Stream: stream, Streams: 1, From: -signal.Far, To: signal.Far}) {
		if !g.Swept {
			times = append(times, span{From: g.From, To: g.To})
		}
	}
	return recipe.Joined(times, 0)
}

// Suspect reports whether a box of a stored signal may have any fill, given its samples. It can be wrong by chance, but a run
// that is cut between two boxes has half of itself in one, so a job that reads some fill always suspects it. The gaps may be nil.
func Suspect(ctx context.Context, rule recipe.FillRule, coding signal.Coding, gaps signal.GapReader, box signal.Box, samples []byte) (bool, error) {
	each, atEnd := int(coding.Values()), rule.Least/2
	if box.Stride != 0 { // each of its runs has two ends
		rule.Least = min(atEnd, max(rule.Least/4, int(box.Run)*each))
		atEnd = rule.Least
	}
	// The samples of a stripe are counted as if they had nothing between them.
	runs := find(samples, signal.Box{Stream: box.Stream, Streams: box.Streams, To: box.Len()}, coding, rule, atEnd)
	if len(runs) == 0 || gaps == nil {
		return len(runs) > 0, nil
	}
	known, err := gaps(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.To})
	counted := make([]signal.Gap, len(known))
	for i, g := range known {
		g.From, g.To = box.Index(g.From), box.Index(g.To)
		counted[i] = g
	}
	return len(outside(runs, counted, int64(atEnd/each))) > 0, err
}

// Reader fills dst with a box of a signal, in its plain coding.
type Reader = func(ctx context.Context, box signal.Box, dst []byte) error

// Cleared returns a reader that gives a stored signal's fill as zeros.
func Cleared(read Reader, m signal.Meta) Reader {
	rule, coding := recipe.FillRuleOf(m).Loud(), m.Coding.Plain()
	if rule.Least == 0 {
		return read
	}
	return func(ctx context.Context, box signal.Box, dst []byte) error {
		if !rule.Any && box.Stride == 0 { // few boxes have such a value at an end, and the rest need no margins
			if err := read(ctx, box, dst); err != nil || len(find(dst, box, coding, rule, 1)) == 0 {
				return err
			}
		}
		wide := widened(box, rule, m.Range(0, m.Samples))
		rows := memory.Get(int(coding.BoxBytes(wide)))
		defer rows.Release()
		if err := read(ctx, wide, rows.Bytes); err != nil {
			return err
		}
		for _, run := range find(rows.Bytes, wide, coding, rule, rule.Least) {
			run.Clear(rows.Bytes, wide, coding.Bytes(1))
		}
		signal.Copy(dst, box, rows.Bytes, wide, coding.Bytes(1))
		return nil
	}
}

// widened returns a box with the samples, within some bounds, that show whether the runs at its ends are fill.
func widened(box signal.Box, rule recipe.FillRule, bounds signal.Box) signal.Box {
	margin := int64(rule.Least)
	return signal.Box{Stream: box.Stream, Streams: box.Streams, From: max(box.From-margin, bounds.From), To: min(box.To+margin, bounds.To)}
}

// Zeros returns the fill and the gaps among some samples that Cleared has given. The box has no stride.
func Zeros(m signal.Meta, box signal.Box, samples []byte) []signal.Gap {
	rule := recipe.FillRuleOf(m)
	if !rule.Quiet && !rule.Any {
		return nil
	}
	quiet := recipe.FillRule{Least: rule.Least, Quiet: true, Near: rule.Near}
	return find(samples, box, m.Coding.Plain(), quiet, rule.Least/2)
}

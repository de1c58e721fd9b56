// Package fill finds what a recorder wrote in place of lost samples, so that nothing takes it for the sky.
// recipe.FillRule defines it.
//
// A job's tasks only watch for it (Suspect). If one meets any, the job starts again with a first stage that
// finds it all (Program). Every later step then reads it as zeros, and finds it among the stored signal's gaps.
// Plots, exports and SQL clear it as they read (Cleared), and weigh the zeros that they then have (Zeros).
package fill

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// span is the samples [From, To).
type span = recipe.Range[int64]

// run is some samples of one stream that may be fill.
type run struct {
	stream, from, to int64
	kind             recipe.FillKind
	signs            int64 // its index in a census
}

func (r run) gap() signal.Gap {
	return signal.Gap{Stream: int(r.stream), Streams: 1, From: r.from, To: r.to}
}

// finder seeks runs among samples in a plain coding.
type finder struct {
	rule   recipe.FillRule
	coding signal.Coding
	// A run that touches an end of a box needs only one part in endParts of its length.
	endParts int
	// hurried says that short runs are sought at other times in each channel, so that only those are sure to be found which four channels share.
	hurried bool
}

// atEnd returns the fewest values in a run that touches an end.
func (f finder) atEnd(kind recipe.FillKind) int { return max(1, f.rule.LeastOf(kind)/f.endParts) }

// find returns the runs in a box that has no stride, in order of stream and time. They include any zeros of stored gaps.
func (f finder) find(samples []byte, box signal.Box) (runs []run) {
	size := f.coding.Bytes(box.Len())
	for i := range int64(box.Streams) {
		row, start := samples[i*size:][:size], run{stream: int64(box.Stream) + i, from: box.From}
		if f.coding.Bits == 8 {
			runs = appendRuns(runs, f, start, signal.As[int8](row))
		} else {
			runs = appendRuns(runs, f, start, signal.As[float32](row))
		}
	}
	return runs
}

// appendRuns adds those among one stream's values. start has the stream and the first sample.
func appendRuns[T int8 | float32](runs []run, f finder, start run, values []T) []run {
	// It tries both ends, and the values on a grid whose steps are a power of two. No run that it must find lies between two of those.
	each, step := int(f.coding.Values()), f.rule.LeastOf(recipe.LowestFill)
	if f.hurried || f.rule.Lowest == 0 {
		step = f.rule.Least
	}
	origin := int(start.from)*each + int(start.stream)/2*recipe.ShortestFill
	for at, n := 0, len(values); at < n; {
		if (origin+at)&(step-1) == 0 {
			at = skipNoise(values, at, step)
		}
		next, kind := max(at+1, min(at+step-(origin+at)&(step-1), n-1)), f.rule.KindOf(float32(values[at]))
		for sign := float32(1); kind != recipe.NoFill && sign >= -1; sign -= 2 {
			from, to := at, at+1
			for from > 0 && float32(values[from-1]) == sign*float32(values[from]) {
				from--
			}
			for to < n && float32(values[to]) == sign*float32(values[to-1]) {
				to++
			}
			first, end := (from+each-1)/each, to/each
			if length := (end - first) * each; length < f.rule.LeastOf(kind) && (length < f.atEnd(kind) || from > 0 && to < n) {
				continue
			}
			found := run{stream: start.stream, from: start.from + int64(first), to: start.from + int64(end), kind: kind}
			for i := from; i < min(from+2, to); i++ {
				if values[i] > 0 {
					found.signs |= 1 << ((start.from*int64(each) + int64(i)) % 2)
				}
			}
			runs, next = append(runs, found), to
			break
		}
		at = next
	}
	return runs
}

// skipNoise passes, in steps, over the values that can be in no run. It stops near either end. Every task of a clean recording spends its watch here.
func skipNoise[T int8 | float32](values []T, at, step int) int {
	for ; at >= 2 && at+step+2 < len(values); at += step {
		// A run that has this value has one of these too, and repeats every other value.
		if v := values[at]; v == values[at-2] || v == values[at+2] {
			break
		}
	}
	return at
}

// outside returns the parts of some runs, which are in order of stream and time, that are in no gap and would be long enough at an end.
func (f finder) outside(runs []run, gaps []signal.Gap) (rest []run) {
	var own []span
	for i, r := range runs {
		if i == 0 || r.stream != runs[i-1].stream {
			own = timesOf(gaps, int(r.stream))
		}
		met := recipe.Meeting(own, r.from, r.to)
		for _, g := range append(slices.Clip(met), span{From: r.to, To: r.to}) {
			part := r
			part.to, r.from = g.From, g.To
			if (part.to-part.from)*f.coding.Values() >= int64(f.atEnd(r.kind)) {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// count adds to a census for each stream of a box. It takes only the times of own, and is given the box's runs and gaps.
func count(all []recipe.FillCensus, samples []byte, box signal.Box, own span, coding signal.Coding, rule recipe.FillRule, runs []run, gaps []signal.Gap) {
	each := coding.Values()
	for i := range all {
		c, lost := &all[i], timesOf(gaps, box.Stream+i)
		for ; len(runs) > 0 && runs[0].stream == int64(box.Stream+i); runs = runs[1:] {
			r := runs[0]
			lost = append(lost, span{From: r.from, To: r.to})
			if r.kind == recipe.LevelFill {
				c.Signs[r.signs] += max(0, min(r.to, own.To)-max(r.from, own.From))
			}
		}
		lost = recipe.Joined(lost, 0)
		for at := fft.CeilDiv(own.From*each, recipe.FillStride) * recipe.FillStride; at < own.To*each; at += recipe.FillStride {
			for len(lost) > 0 && lost[0].To*each <= at {
				lost = lost[1:]
			}
			if len(lost) > 0 && lost[0].From*each <= at {
				continue
			}
			var value [1]float32
			coding.Decode(value[:], samples, (int64(i)*box.Len()-box.From)*each+at)
			c.Count(rule, value[0])
		}
	}
}

// findAlone returns the fill of a box, as far as its own samples can judge. A stream that has nothing else is taken to be lost throughout.
func (f finder) findAlone(samples []byte, box signal.Box) (gaps []signal.Gap) {
	runs, coding, rule := f.find(samples, box), f.coding, f.rule
	if len(runs) == 0 {
		return nil
	}
	all := make([]recipe.FillCensus, box.Streams)
	count(all, samples, box, span{From: box.From, To: box.To}, coding, rule, runs, nil)
	for _, r := range runs {
		c := all[int(r.stream)-box.Stream]
		if c.Trusts(r.kind) || !rule.Widened && r.kind == recipe.DoubtfulFill && c.Alike == 0 {
			gaps = append(gaps, r.gap())
		}
	}
	return gaps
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
	f := finder{rule: rule, coding: coding, endParts: 2, hurried: true}
	// The samples of a stripe are counted as if they had nothing between them. Each of its runs has two ends.
	counted := signal.Box{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.From + box.Len()}
	if box.Stride != 0 {
		f.rule.Least /= 2
		if box.Run*coding.Values() < int64(f.rule.Least) {
			f.rule.Least /= 2
		}
		f.endParts, f.hurried = 1, false
	}
	runs := f.find(samples, counted)
	if len(runs) == 0 || gaps == nil {
		return len(runs) > 0, nil
	}
	known, err := gaps(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.To})
	for i, g := range known {
		known[i].From, known[i].To = box.From+box.Index(g.From), box.From+box.Index(g.To)
	}
	return len(f.outside(runs, known)) > 0, err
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
			if err := read(ctx, box, dst); err != nil || len(finder{rule: rule, coding: coding, endParts: rule.Least}.find(dst, box)) == 0 {
				return err
			}
		}
		wide := widened(box, rule, m.Range(0, m.Samples))
		rows := memory.Get(int(coding.BoxBytes(wide)))
		defer rows.Release()
		if err := read(ctx, wide, rows.Bytes); err != nil {
			return err
		}
		for _, g := range (finder{rule: rule, coding: coding, endParts: 1}).findAlone(rows.Bytes, wide) {
			g.Clear(rows.Bytes, wide, coding.Bytes(1))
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
	return finder{rule: quiet, coding: m.Coding.Plain(), endParts: 2}.findAlone(samples, box)
}

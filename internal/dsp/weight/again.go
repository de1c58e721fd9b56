package weight

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// GapsOfCopy returns the gaps to store with a copy of a signal's samples [from, to),
// counted from the first of those. Either reader is nil if it has nothing to tell.
//
// A copy stores no weights, so those of a filterbank or profile give it a gap wherever they are 0.
func GapsOfCopy(ctx context.Context, m signal.Meta, from, to int64, read signal.GapReader, weights Reader) (gaps []signal.Gap, err error) {
	switch {
	case m.Kind.Detected() && weights != nil:
		gaps, err = weightless(ctx, m, from, to, weights)
	case !m.Kind.Detected() && read != nil:
		gaps, err = touching(ctx, m, from, to, read)
	}
	for i := range gaps {
		gaps[i].From, gaps[i].To = gaps[i].From-from, gaps[i].To-from
	}
	return gaps, err
}

// touching returns the gaps among some samples, and the swept ones within a sweep of them.
func touching(ctx context.Context, m signal.Meta, from, to int64, read signal.GapReader) (gaps []signal.Gap, _ error) {
	sweeps, err := recipe.Sweeps(m, m.Range(from, to))
	if err != nil {
		return nil, err
	}
	head, tail := sweeps.Reach()
	found, err := read(ctx, m.Range(from-head, to+tail))
	for _, g := range found {
		if inside, ok := g.Clip(m.Range(from, to)); g.Swept {
			gaps = append(gaps, g)
		} else if ok {
			gaps = append(gaps, inside)
		}
	}
	return gaps, err
}

// weightless returns the runs of samples that have no weight.
func weightless(ctx context.Context, m signal.Meta, from, to int64, read Reader) (gaps []signal.Gap, _ error) {
	const atOnce = 1 << 22
	step := min(to-from, max(1, atOnce/int64(m.Streams())))
	weights := make([]float32, step*int64(m.Streams()))
	for ; from < to; from += step {
		box := m.Range(from, min(from+step, to))
		if err := read(ctx, box, weights[:box.Len()*int64(box.Streams)]); err != nil {
			return nil, err
		}
		var found []signal.Gap
		for stream := range box.Streams {
			row := weights[int64(stream)*box.Len():][:box.Len()]
			for i, w := range row {
				switch at := from + int64(i); {
				case w != 0:
				case i > 0 && row[i-1] == 0:
					found[len(found)-1].To++
				default:
					found = append(found, signal.Gap{Stream: stream, Streams: 1, From: at, To: at + 1, Inherited: true})
				}
			}
		}
		gaps = append(gaps, signal.MergeGaps(found)...)
	}
	return signal.MergeGaps(gaps), nil
}

package weight

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// seriesGaps is Inherited for a search's series. Each has a gap wherever its whole track lies in the input's.
func seriesGaps(ctx context.Context, s *recipe.PulseSearch, box signal.Box) (gaps []signal.Gap, _ error) {
	f := s.Filterbank
	if f.Gaps == nil {
		return nil, nil
	}
	d, in := f.Results[0].Detection, f.Input
	each := float64(int64(d.Frame*d.Average) * f.Step()) // of the input's samples make one of the series
	sweep := s.DMs[box.Stream+box.Streams-1] * s.BottomDelay
	found, err := f.Gaps(ctx, in.Range(int64(each*float64(s.Stored.From+box.From-1)), int64(each*(float64(s.Stored.From+box.To+1)+sweep))))
	if len(found) == 0 {
		return nil, err
	}
	lost := make([][]Frames, in.NChan)
	for _, g := range found {
		for channel := g.Stream / in.NPol; channel*in.NPol < g.Stream+g.Streams; channel++ {
			lost[channel] = append(lost[channel], Frames{From: g.From, To: g.To})
		}
	}
	for trial := box.Stream; trial < box.Stream+box.Streams; trial++ {
		var seen []Frames
		place := func(sample int64, delay float64) int64 {
			return int64(math.Round(float64(sample)/each-s.DMs[trial]*delay)) - s.Stored.From
		}
		for channel := range lost {
			a, b := s.Delays[s.Stream(channel*d.Frame/d.Group)], s.Delays[s.Stream(((channel+1)*d.Frame-1)/d.Group)]
			for _, valid := range between(lost[channel], 0, in.Samples) {
				seen = append(seen, Frames{From: place(valid.From, max(a, b)), To: place(valid.To, min(a, b))})
			}
		}
		for _, g := range between(seen, box.From, box.To) {
			gaps = append(gaps, signal.Gap{Stream: trial, Streams: 1, From: g.From, To: g.To, Inherited: true})
		}
	}
	return signal.MergeGaps(gaps), err
}

// leastSilence is the fewest zeros in a row that the noise of a series does not give, even from one channel.
const leastSilence = 12

// Silences returns a gap for each run of zeros in a box of a search's series. No channel had a value
// there, as in a dropout, a listed time, or a wide channel's imbalance beside a gap.
func Silences(box signal.Box, values []float32) (gaps []signal.Gap) {
	for trial := range box.Streams {
		row, first := values[int64(trial)*box.Len():][:box.Len()], 0
		for i := range len(row) + 1 {
			if i < len(row) && row[i] == 0 {
				continue
			}
			if i-first >= leastSilence {
				gaps = append(gaps, signal.Gap{Stream: box.Stream + trial, Streams: 1, From: box.From + int64(first), To: box.From + int64(i), Inherited: true})
			}
			first = i + 1
		}
	}
	return gaps
}

// between returns the parts of [from, to) that are in none of some ranges.
func between(taken []Frames, from, to int64) (rest []Frames) {
	for _, r := range recipe.Joined(append([]Frames{{From: to, To: signal.Far}}, taken...), 0) {
		if from < r.From {
			rest = append(rest, Frames{From: from, To: r.From})
		}
		from = max(from, r.To)
	}
	return rest
}

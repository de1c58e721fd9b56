package weight

import (
	"context"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Frames is the frames [From, To) of a channel.
type Frames = recipe.Range[int64]

// Dropped returns, in order and apart, the frames that are dropped from each of some consecutive channels
// made from one input channel. Those begin at a fine channel, and wanted says which frames of each to look among.
func Dropped(ctx context.Context, r *recipe.Recipe, result, channel, fine int, wanted []Frames) ([][]Frames, error) {
	r, first := r.Whole()
	res, step := &r.Results[first+result], r.Step()
	frame := int64(res.Detection.Frame)
	head, tail := res.Reach()
	box := signal.Box{Stream: channel * r.Input.NPol, Streams: r.Input.NPol, From: signal.Far, To: -signal.Far}
	for _, w := range wanted {
		if w.From < w.To {
			box.From = min(box.From, res.First+(w.From-recipe.RingingFrames-1)*frame-head)
			box.To = max(box.To, res.First+(w.To+recipe.RingingFrames+1)*frame+tail)
		}
	}
	// Blanks are kept apart from the notches, since they are many and every channel has them.
	var blanks []Frames
	notched := make([][]Frames, len(wanted))
	for origin := range origins(r, box) {
		marks, err := r.Notches(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: step * (box.From - origin), To: step * (box.To - origin)})
		if err != nil {
			return nil, err
		}
		for _, m := range marks {
			samples := Frames{From: origin + m.From/step, To: origin + (m.To+step-1)/step}
			if m.IsBlank() {
				blanks = append(blanks, samples)
				continue
			}
			from, end := r.FinesWithin(m.Stop)
			for i := max(from-fine, 0); i < min(end-fine, len(wanted)); i++ {
				notched[i] = append(notched[i], samples)
			}
		}
	}
	blanks = recipe.Joined(blanks, 0)
	dropped := make([][]Frames, len(wanted))
	for i, w := range wanted {
		if len(blanks)+len(notched[i]) == 0 || w.From >= w.To {
			continue
		}
		near := res.FramesNear(channel, fine+i)
		from := sort.Search(len(blanks), func(k int) bool { return near(blanks[k].From, blanks[k].To).To > w.From })
		end := sort.Search(len(blanks), func(k int) bool { return near(blanks[k].From, blanks[k].To).From >= w.To })
		for _, samples := range append(notched[i], blanks[from:end]...) {
			if f := near(samples.From, samples.To); f.From < w.To && f.To > w.From {
				dropped[i] = append(dropped[i], Frames{From: max(f.From, w.From), To: min(f.To, w.To)})
			}
		}
		dropped[i] = recipe.Joined(dropped[i], 0)
	}
	return dropped, nil
}

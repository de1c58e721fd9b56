package detect

import (
	"context"
	"iter"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// findDropped finds the frames that the task's channels drop as interference.
func (s *Sums) findDropped(ctx context.Context) error {
	firstFine, endFine := s.c.Fines(s.share)
	wanted := make([]weight.Frames, endFine-firstFine)
	for result := s.share.Results[0]; result < s.share.Results[1]; result++ {
		for channel := s.share.Channels[0]; channel < s.share.Channels[1]; channel++ {
			first := int64(channel*s.c.Frame + firstFine)
			for i := range wanted {
				frames := s.channel(result, first+int64(i)).frames
				wanted[i] = weight.Frames{From: frames.from, To: frames.to}
			}
			dropped, err := weight.Dropped(ctx, s.c.recipe, result, channel, firstFine, wanted)
			if err != nil {
				return err
			}
			for i := range dropped {
				s.channel(result, first+int64(i)).dropped = dropped[i]
			}
		}
	}
	return nil
}

// splitBy cuts some frames into runs, and yields each with whether it is among others, which are in order and apart.
func splitBy(all []weight.Frames, frames span) iter.Seq2[span, bool] {
	return func(yield func(span, bool) bool) {
		for _, d := range all[sort.Search(len(all), func(i int) bool { return all[i].To > frames.from }):] {
			run := frames.clip(span{d.From, d.To})
			if run.len() == 0 {
				break
			}
			if frames.from < run.from && !yield(span{frames.from, run.from}, false) || !yield(run, true) {
				return
			}
			frames.from = run.to
		}
		if frames.len() > 0 {
			yield(frames, false)
		}
	}
}

// drop sets the frames [from, to) to zero, and returns the power that they had.
func (p *Planes) drop(from, to int) (power float64) {
	for product := range p.Products {
		values := p.plane(product)[from:to]
		for i := 0; i < len(values) && product < 2; i++ {
			power += float64(values[i])
		}
		clear(values)
	}
	return power
}

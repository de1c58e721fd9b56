package weight

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Reader fills dst with the weight of each sample of a box, in the box's layout.
// It is called concurrently.
type Reader = func(ctx context.Context, box signal.Box, dst []float32) error

// Gaps is the gaps that lower the weights of some samples of a stored signal.
type Gaps struct {
	npol         int
	sweeps       *recipe.Chirps
	plain, swept []signal.Gap
}

// GapsOf finds those of a box. It leaves out a spectrum's, which are times and not
// bins, and those that are in a filterbank's or profile's stored weights already.
func GapsOf(ctx context.Context, m signal.Meta, read signal.GapReader, box signal.Box) (Gaps, error) {
	if m.Kind == signal.Spectrum || read == nil {
		return Gaps{}, nil
	}
	sweeps, err := recipe.Sweeps(m, box)
	if err != nil {
		return Gaps{}, err
	}
	head, tail := sweeps.Reach()
	box.From, box.To = box.From-head, box.To+tail
	gaps, err := read(ctx, box)
	found := Gaps{npol: m.NPol, sweeps: sweeps}
	for _, g := range gaps {
		switch {
		case g.Weighed:
		case g.Swept && sweeps != nil:
			found.swept = append(found.swept, g)
		default:
			found.plain = append(found.plain, signal.Gap{Stream: g.Stream, Streams: g.Streams, Alternate: g.Alternate, From: g.From, To: g.To})
		}
	}
	return found, err
}

// Near returns those that lower the weights of a smaller box.
func (s Gaps) Near(box signal.Box) Gaps {
	head, tail := s.sweeps.Reach()
	box.From, box.To = box.From-head, box.To+tail
	s.plain, s.swept = signal.ClipGaps(nil, s.plain, box), signal.ClipGaps(nil, s.swept, box)
	return s
}

// With returns those and some more, which are not swept.
func (s Gaps) With(more []signal.Gap) Gaps {
	if len(more) > 0 {
		s.plain = signal.MergeGaps(slices.Concat(s.plain, more))
	}
	return s
}

// Losses yields what each of some passbands of a stream loses, with the passband's index.
// A passband's losses are apart, so they add up.
func (s Gaps) Losses(stream int, bands ...recipe.Passband) iter.Seq2[int, Loss] {
	return func(yield func(int, Loss) bool) {
		plain := ofStream(s.plain, stream)
		for _, g := range plain {
			for i, band := range bands {
				if !yield(i, newLoss(g.From, g.To, recipe.Chirp{}, band, 1)) {
					return
				}
			}
		}
		valid := outside(plain, -signal.Far, signal.Far)
		for _, g := range ofStream(s.swept, stream) {
			swept := stretch{g.From, g.To, s.sweeps.At(stream / s.npol)}
			for _, rest := range valid {
				for i, band := range bands {
					for loss := range overlap(rest, swept, band, 1) {
						if !yield(i, loss) {
							return
						}
					}
				}
			}
		}
	}
}

// Apply lowers the weights of a box of a stored signal by the signal's gaps.
func Apply(ctx context.Context, m signal.Meta, read signal.GapReader, box signal.Box, weights []float32) error {
	gaps, err := GapsOf(ctx, m, read, box)
	for i := 0; i < box.Streams && len(gaps.plain)+len(gaps.swept) > 0; i++ {
		row := weights[int64(i)*box.Len():][:box.Len()]
		for _, loss := range gaps.Losses(box.Stream+i, recipe.WholeBand) {
			for from, to := range box.Clip(loss.Span()).Runs() {
				run := row[box.Index(from):][:to-from]
				if m.Kind == signal.Profile { // its weights are counts, and its gaps take whole bins
					clear(run)
					continue
				}
				for j := range run {
					sample := from + int64(j)
					run[j] = max(0, run[j]-float32(loss.Of(sample, sample+1)))
				}
			}
		}
	}
	return err
}

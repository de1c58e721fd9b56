package recipe

import (
	"cmp"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// follow gives each frame of m to the nearest block, which must cover it.
// Frame 0 is some seconds after m.Start.
func (f *Fold) follow(blocks []polyco.Block, m signal.Meta, seconds, centreMHz float64) error {
	// Neighbouring blocks meet only to the digits of their MJDs.
	const slackSeconds = 1
	var done int64
	for i, b := range blocks {
		offset := m.Start.Sub(b.Mid) + seconds
		if d := m.Dedispersed; d != nil {
			// The result shows arrivals at its reference frequency, and the
			// polyco predicts them at its own.
			reference := cmp.Or(d.ReferenceMHz, centreMHz)
			offset += float64(d.Constant * d.DM * (1/(b.FreqMHz*b.FreqMHz) - 1/(reference*reference)))
		}
		end := m.Samples
		if i+1 < len(blocks) {
			halfway := blocks[i+1].Mid.Sub(b.Mid) / 2
			end = int64(max(0, min(math.Ceil((halfway-offset)/f.seconds), float64(end))))
		}
		if end <= done {
			continue
		}
		for _, frame := range []int64{done, end - 1} {
			if !(math.Abs(offset+float64(float64(frame)*f.seconds)) <= b.Span/2+slackSeconds) {
				return errs.Invalid.Errorf("the polyco doesn't cover %s: its nearest block spans %g minutes around %s; make one for the time of this observation",
					m.Start.AddSamples(frame, m.Rate), b.Span/60, b.Mid)
			}
		}
		f.blocks, done = append(f.blocks, foldBlock{b, offset, end}), end
	}
	return nil
}

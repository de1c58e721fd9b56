package recipe

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// polycoBlocks returns the blocks for the input's pulsar and site, in time order.
func (r *Recipe) polycoBlocks() ([]polyco.Block, error) {
	a, header := r.Args, r.Input.Header
	blocks, err := polyco.Parse(a.Polyco)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(blocks, func(a, b polyco.Block) int { return cmp.Compare(a.Mid.Sub(b.Mid), 0) })
	if a.Definition == FirstDefinition {
		// It counted no leap seconds, so each block moves by those between it and the input.
		leaps := func(t signal.Time) int64 { return t.Elapsed() - t.Unix }
		for i, b := range blocks {
			blocks[i].Doppler, blocks[i].Mid = 0, b.Mid.AddSamples(leaps(r.Input.Start)-leaps(b.Mid), 1)
		}
		return blocks, nil
	}
	if blocks, err = polyco.ForPulsar(blocks, cmp.Or(a.Pulsar, header["SOURCE"]), a.Pulsar == ""); err != nil {
		return nil, err
	}
	return polyco.ForSite(blocks, cmp.Or(a.Site, header["TELESCOPE"]), a.Site == "")
}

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
			// polyco predicts them at its own. In the barycentre's frame both
			// frequencies are 1 + Doppler times as high, and the delay between them
			// is as many times as long once it is back at the site.
			reference := cmp.Or(d.ReferenceMHz, centreMHz)
			offset += d.Constant * d.DM * (1/(b.FreqMHz*b.FreqMHz) - 1/(reference*reference)) / (1 + b.Doppler)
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

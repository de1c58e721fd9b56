package generate

import (
	"cmp"
	"context"
	"math"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/astro/tempo2"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// spin says when pulses reach the centre of the band. Times are in samples.
type spin interface {
	// turns returns the phase at a time. Pulse k arrives when that is k, to within a sample.
	turns(at float64) float64
	arrival(k int64) float64
}

// steady is a constant period, with each pulse on a whole sample.
type steady float64

func (period steady) turns(at float64) float64 { return at/float64(period) - pulsePhase }

func (period steady) arrival(k int64) float64 {
	return math.Round((float64(k) + pulsePhase) * float64(period))
}

// predicted puts a pulse wherever a predictor's phase is whole.
type predicted struct {
	blocks []polyco.Block // in time order
	start  signal.Time
	rate   float64
	first  int64 // the predictor's number for pulse 0
}

func (p *predicted) phase(at float64) (whole int64, fraction float64) {
	since := func(i int) float64 { return p.start.Sub(p.blocks[i].Mid) + at/p.rate }
	i := sort.Search(len(p.blocks)-1, func(i int) bool { return since(i) < p.blocks[i].Span/2 })
	return p.blocks[i].Phase(since(i))
}

func (p *predicted) turns(at float64) float64 {
	whole, fraction := p.phase(at)
	return float64(whole-p.first) + fraction
}

func (p *predicted) arrival(k int64) (at float64) {
	// Each step leaves only the share by which the period has changed, which is under 1e-2.
	for range 8 {
		whole, fraction := p.phase(at)
		at -= (float64(whole-p.first-k) + fraction) * p.rate / p.blocks[0].F0
	}
	return at
}

// widthsInTurn sets the default width of an ephemeris's pulses, which suits 4,096 bins.
const widthsInTurn = 3000

// FromEphemeris returns a recording of the pulsar that a par file describes, as seen at the
// Config's Telescope. Its pulses are at phase 0. It runs tempo2.
func FromEphemeris(ctx context.Context, c Config, par string) (*Pulsar, error) {
	ephemeris, err := polyco.ParseEphemeris(par)
	if err != nil {
		return nil, err
	}
	if c.DM == 0 {
		if c.DM, err = ephemeris.DM(); err != nil {
			return nil, err
		}
	}
	if c.Telescope == "" || c.Period != 0 {
		return nil, errs.Invalid.Errorf("--par needs --telescope, and takes the place of --period")
	}
	m, err := c.describe()
	if err != nil {
		return nil, err
	}
	model, err := polyco.Understand(par)
	if err != nil {
		return nil, err
	}
	half := math.Abs(m.BWMHz) / 2
	scan := polyco.Scan{From: m.Start, To: m.Start.AddSamples(m.Samples, m.Rate), Tolerance: 1.0 / widthsInTurn}
	attempts, err := model.Attempts(c.Telescope, scan, m.FreqMHz-half, m.FreqMHz+half)
	if err != nil {
		return nil, err
	}
	predictor, err := tempo2.Predict(ctx, attempts...)
	if err != nil {
		return nil, err
	}
	blocks, err := polyco.ParsePredictor(predictor, m.FreqMHz)
	if err != nil {
		return nil, err
	}
	c.Period = 1 / blocks[0].F0
	c.Width = cmp.Or(c.Width, c.Period/widthsInTurn)
	p, err := New(c)
	if err != nil {
		return nil, err
	}
	s := &predicted{blocks: blocks, start: m.Start, rate: m.Rate}
	s.first, _ = s.phase(0)
	s.first++
	p.spin, p.meta.Header["SOURCE"] = s, blocks[0].Pulsar
	if position, known := ephemeris.Position(); known {
		p.meta.Header["RA"], p.meta.Header["DEC"] = position.Sexagesimal()
	}
	return p, nil
}

// Package generate makes up recordings of a pulsar: Gaussian noise, and a pulse
// each period that sweeps through the band as the interstellar medium would
// make it.
//
// Any sample is a function of the Config and its own position alone, so a
// recording of any size can be read in any order, and never has to be kept.
package generate

import (
	"cmp"
	"context"
	"math"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Limits on a Config.
const (
	maxChannels = 1 << 16
	maxMHz      = 1e6
	minMHz      = 1e-3
	// Each pulse that is crossing a channel at one time costs as much as the noise.
	maxOverlap       = 64
	minPeriodSamples = 16
)

const (
	startMJD = 60000
	// pulsePhase is just past half a turn, so that a pulse is near the middle of
	// a profile but not on the edge of a bin.
	pulsePhase = 0.51
	// segment is how many samples are made at a time. They stay in the L1 cache.
	segment = 2048
)

// Config describes a recording. Zero fields but DM and Seed take their defaults.
type Config struct {
	Samples int64   // in each stream
	NChan   int     // 1 by default
	NPol    int     // 1 by default, or 2
	FreqMHz float64 // 1400 by default
	BWMHz   float64 // 64 by default; negative for lower sideband
	DM      float64
	// Period is in seconds. The default fits 8 pulses in the recording, or fewer
	// if they would overlap.
	Period float64
	Seed   uint64
	Float  bool // 32-bit floats, not int8
	Real   bool // real samples at twice the rate, not complex ones
	// Width is the deviation, in seconds, of a Gaussian pulse. If it is 0, a pulse is an impulse.
	Width     float64
	Start     signal.Time // MJD 60000 by default
	Telescope string
	// Brightness multiplies the power of the pulses, and is at most 1, the default.
	Brightness float64
	// Carrier and Mains are the powers, over a channel's noise, of a steady tone and of 100 impulses a second.
	Carrier, Mains float64
}

// Pulsar is a recording. It is safe for concurrent use.
type Pulsar struct {
	meta     signal.Meta
	seed     uint64
	spin     spin
	channels []sweep

	carrier, mains tone // their amplitudes
}

// describe fills in defaults, checks the Config, and describes its recording.
func (c *Config) describe() (signal.Meta, error) {
	c.NChan, c.NPol = cmp.Or(c.NChan, 1), cmp.Or(c.NPol, 1)
	c.FreqMHz, c.BWMHz = cmp.Or(c.FreqMHz, 1400), cmp.Or(c.BWMHz, 64)
	if err := c.check(); err != nil {
		return signal.Meta{}, err
	}
	m := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: c.Samples, NChan: c.NChan, NPol: c.NPol,
		FreqMHz: c.FreqMHz, BWMHz: c.BWMHz, Rate: math.Abs(c.BWMHz) * 1e6 / float64(c.NChan), Start: cmp.Or(c.Start, signal.FromMJD(startMJD, 0)),
	}
	if c.Float {
		m.Coding = signal.Complex64
	}
	if c.Real {
		m.Coding.Complex, m.Rate = false, 2*m.Rate
	}
	return m, nil
}

// New checks a Config and returns its recording.
func New(c Config) (*Pulsar, error) {
	m, err := c.describe()
	if err != nil {
		return nil, err
	}
	if c.Period == 0 {
		whole := newSweep(m, c.DM, c.FreqMHz, c.BWMHz)
		samples := min(max(float64(c.Samples)/8, 1.25*(whole.end-whole.start)), float64(c.Samples))
		seconds := max(samples, 2*minPeriodSamples) / m.Rate
		c.Period, _ = strconv.ParseFloat(strconv.FormatFloat(seconds, 'e', 2, 64), 64) // three digits are easy to type
	}
	period := c.Period * m.Rate
	p := &Pulsar{meta: m, seed: c.Seed, spin: steady(period), carrier: amplitudeOf(c.Carrier), mains: amplitudeOf(c.Mains)}
	if !(period >= minPeriodSamples && period < 1<<53) {
		return nil, errs.Invalid.Errorf("the period is %g s: give one from %g s (%d samples) to %.3g s", c.Period, minPeriodSamples/m.Rate, minPeriodSamples, (1<<53)/m.Rate)
	}
	for channel := range c.NChan {
		s := newSweep(m, c.DM, m.ChannelFreq(channel), m.ChannelBW())
		if length := s.end - s.start; length > maxOverlap*period {
			return nil, errs.Invalid.Errorf("at DM %g a pulse takes %.3g s to cross a channel, over %d periods of %g s: use a longer --period or a smaller --dm", c.DM, length/m.Rate, maxOverlap, c.Period)
		}
		s.setAmplitude(period, cmp.Or(c.Brightness, 1))
		if c.Width != 0 {
			if widest := (s.end - s.start) / m.Rate / leastSweep; !(c.Width > 0 && c.Width <= widest) {
				return nil, errs.Invalid.Errorf("a pulse's width is %.3g s, and may be at most 1/%d of its sweep across a channel: give a --width up to %.3g, a larger --dm or a smaller --nchan", c.Width, leastSweep, widest)
			}
			s.setWidth(c.Width, m.Rate, cmp.Or(c.Brightness, 1))
		}
		p.channels = append(p.channels, s)
	}
	p.meta.Header = map[string]string{
		"SOURCE": "synthetic",
		"DM":     strconv.FormatFloat(c.DM, 'g', -1, 64),
		"PERIOD": strconv.FormatFloat(c.Period, 'g', -1, 64),
	}
	if m.NPol == 2 {
		p.meta.Header["FD_POLN"] = "LIN"
	}
	if c.Telescope != "" {
		p.meta.Header["TELESCOPE"] = c.Telescope
	}
	return p, nil
}

func (c *Config) check() error {
	switch width := math.Abs(c.BWMHz); {
	case c.Samples < 1 || c.Samples > recipe.MaxLength:
		return errs.Invalid.Errorf("--samples is %d: ask for 1 to %d", c.Samples, int64(recipe.MaxLength))
	case c.NChan < 1 || c.NChan > maxChannels:
		return errs.Invalid.Errorf("--nchan is %d: ask for 1 to %d", c.NChan, maxChannels)
	case c.NPol != 1 && c.NPol != 2:
		return errs.Invalid.Errorf("--npol is %d: ask for 1 or 2", c.NPol)
	case !(math.Abs(c.DM) <= recipe.MaxDM):
		return errs.Invalid.Errorf("--dm is %g: give a finite number from %g to %g", c.DM, -recipe.MaxDM, recipe.MaxDM)
	case !(c.Brightness >= 0 && c.Brightness <= 1):
		return errs.Invalid.Errorf("--brightness is %g: give a share of the usual power, up to 1", c.Brightness)
	case !(min(c.Carrier, c.Mains) >= 0 && max(c.Carrier, c.Mains) <= maxInterference):
		return errs.Invalid.Errorf("--carrier is %g and --mains is %g: give from 0 to %d times the noise's power", c.Carrier, c.Mains, maxInterference)
	case !(width >= minMHz && c.FreqMHz-width/2 >= minMHz && c.FreqMHz+width/2 <= maxMHz):
		return errs.Invalid.Errorf("a band of %g MHz centred on %g MHz is impossible: choose --freq and --bw so that it lies between %g and %g MHz, and is at least %[3]g MHz wide", c.BWMHz, c.FreqMHz, minMHz, maxMHz)
	}
	return nil
}

// Meta describes the recording. Its header has the DM and the PERIOD.
func (p *Pulsar) Meta() signal.Meta { return p.meta }

// Pulse returns the sample at which pulse k reaches the centre of the band.
// Dedispersion to that frequency gathers all its power there, in every stream.
// Pulse 0 is the first after the start.
func (p *Pulsar) Pulse(k int64) int64 { return int64(math.Round(p.spin.arrival(k))) }

// Read fills dst with the samples of a box.
func (p *Pulsar) Read(ctx context.Context, box signal.Box, dst []byte) error {
	m := p.meta
	if box.From < 0 || box.To > m.Samples || box.Stream < 0 || box.Stream+box.Streams > m.Streams() ||
		int64(len(dst)) != m.Coding.BoxBytes(box) {
		return errs.Invalid.Errorf("%+v is not %d bytes of a recording of %d streams of %d samples", box, len(dst), m.Streams(), m.Samples)
	}
	var work workspace
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		for from, to := range box.Runs() {
			for ; from < to; from += segment {
				n := min(segment, to-from)
				p.fill(dst[:m.Coding.Bytes(n)], stream, from, &work)
				dst = dst[m.Coding.Bytes(n):]
			}
		}
	}
	return ctx.Err()
}

type workspace struct {
	noise [2 * segment]byte
	pairs [segment]complex64 // of which a real recording keeps the first part
	tones [segment]tone
}

// fill makes up to a segment of one stream.
func (p *Pulsar) fill(dst []byte, stream int, from int64, work *workspace) {
	n := int64(len(dst)) / p.meta.Coding.Bytes(1)
	tones, s := work.tones[:n], &p.channels[stream/p.meta.NPol]
	clear(tones)
	quiet := !p.interfere(tones, stream, from)
	first, last := p.spin.turns(float64(from)-s.end-2), p.spin.turns(float64(from+n)-s.start+2)
	for k := int64(math.Ceil(first)); float64(k) <= last; k++ {
		whole, late := math.Modf(p.spin.arrival(k))
		if s.add(tones, from-int64(whole), pulse{late, stream % p.meta.NPol, random(random(p.seed) + uint64(k)*stateStep)}) {
			quiet = false
		}
	}
	if !quiet && s.wideAmplitude != 0 && p.meta.Coding.Bits == 8 {
		dither(tones, p.seed, stream, from)
	}
	if p.meta.Coding.Complex {
		p.addNoise(dst, tones, quiet, stream, from, work)
		return
	}
	pairs := signal.As[byte](work.pairs[:])[:2*len(dst)]
	p.addNoise(pairs, tones, quiet, stream, from, work)
	if p.meta.Coding.Bits == 8 {
		firstParts(dst, pairs)
	} else {
		firstParts(signal.As[float32](dst), signal.As[float32](pairs))
	}
}

func firstParts[T any](dst, pairs []T) {
	for i := range dst {
		dst[i] = pairs[2*i]
	}
}

// addNoise makes complex samples from some tones, which are all 0 if quiet.
func (p *Pulsar) addNoise(dst []byte, tones []tone, quiet bool, stream int, from int64, work *workspace) {
	codes := dst
	if p.meta.Coding.Bits == 32 {
		codes = work.noise[:2*len(tones)]
	}
	noise(codes, p.seed, stream, from)
	pairs := signal.As[int8](codes)
	switch {
	case p.meta.Coding.Bits == 32:
		out := signal.As[complex64](dst)
		for i, t := range tones {
			re, im := t.parts()
			out[i] = complex(float32(int32(pairs[2*i])*toneUnit+re)/toneUnit, float32(int32(pairs[2*i+1])*toneUnit+im)/toneUnit)
		}
	case !quiet:
		for i, t := range tones {
			re, im := t.parts()
			pair := (*[2]int8)(pairs[2*i:])
			pair[0], pair[1] = digitise(pair[0], re), digitise(pair[1], im)
		}
	}
}

// digitise adds part of a tone to a code, and clips as a digitiser does.
func digitise(code int8, part int32) int8 {
	return int8(max(-127, min(127, int32(code)+(part+toneUnit/2)>>toneBits)))
}

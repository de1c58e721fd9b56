package generate

import (
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// tone is a complex number in fixed point, re + im<<32, so that one addition and
// one multiplication serve both parts.
type tone int64

const (
	toneBits = 16
	toneUnit = 1 << toneBits

	amplitudeBits = 6 // the phasors have the other bits of a tone's fraction
	phaseBits     = 10
)

func (t tone) parts() (re, im int32) { return int32(t), int32((t + 1<<31) >> 32) }

func (t tone) times(factor float32) tone {
	re, im := t.parts()
	return tone(float32(re)*factor) + tone(float32(im)*factor)<<32
}

// fixed returns the fraction of some turns, at 2^64 to a turn.
func fixed(turns float64) uint64 { return uint64((turns-math.Floor(turns))*(1<<62)) << 2 }

var phasors = sync.OnceValue(func() *[1 << phaseBits]tone {
	var table [1 << phaseBits]tone
	for i := range table {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(len(table)))
		const unit = 1 << (toneBits - amplitudeBits)
		table[i] = tone(math.Round(unit*cos)) + tone(math.Round(unit*sin))<<32
	}
	return &table
})

// sweep is a pulse's passage through one channel: a tone whose frequency at each
// instant is the one that the delay law says is then arriving. It is made without
// any transform or chirp filter, so it can show that those have the right sign,
// constant and timing.
//
// Times are in samples since the pulse reached the centre of the whole band.
type sweep struct {
	start, end float64
	// Frequency f, in MHz, arrives at law/f^2 + origin.
	law, origin float64
	zero        float64 // the MHz that is sampled as frequency 0: the centre, or an edge for real samples
	perMHz      float64 // cycles a sample; negative for lower sideband
	// piece is for how many samples the phase is as good as quadratic.
	piece     int64
	amplitude tone
	// These are 0 unless the pulse has a width.
	wideAmplitude float32
	entriesPerMHz float64 // of the envelope
}

// pulse is one pulse in one stream.
type pulse struct {
	late     float64 // the part of a sample by which it follows time 0
	pol      int
	envelope uint64 // where its stretch of the envelope begins
}

func newSweep(m signal.Meta, dm, centre, width float64) sweep {
	s := sweep{law: recipe.DispersionConstant * dm * m.Rate, zero: centre, perMHz: math.Copysign(1e6/m.Rate, width)}
	if !m.Coding.Complex {
		s.zero -= width / 2
	}
	s.origin = -s.law / (m.FreqMHz * m.FreqMHz)
	low, high := centre-math.Abs(width)/2, centre+math.Abs(width)/2
	late, early := s.law/(low*low), s.law/(high*high)
	s.start, s.end = min(early, late)+s.origin, max(early, late)+s.origin
	// The phase's third derivative is largest at the top of the channel.
	const mostTurns, longest = 0.002, 512
	third := 0.75 * high * math.Abs(s.perMHz) / (early * early)
	s.piece = int64(max(1, min(math.Cbrt(6*mostTurns/third), longest)))
	return s
}

// setAmplitude makes the pulses about as strong as the noise while they pass. A
// short sweep is made stronger, as far as an int8 allows, so that it still stands
// out once it is gathered into one sample.
func (s *sweep) setAmplitude(period, brightness float64) {
	const noisePower, leastPeak, loudest = 2 * sigma * sigma, 1e4, 90
	length := max(1, s.end-s.start)
	power := min(noisePower*max(1, leastPeak/length), loudest*loudest) / max(1, length/period)
	s.amplitude = tone(math.Sqrt(brightness*power) * (1 << amplitudeBits))
}

// add adds the pulse to tones, which start at time from, and reports whether any
// of it fell there. The second polarisation is a quarter turn ahead on the sky.
func (s *sweep) add(tones []tone, from int64, p pulse) bool {
	first := int64(math.Ceil(s.start + p.late))
	at, end := max(from, first), min(from+int64(len(tones)), max(first+1, int64(math.Ceil(s.end+p.late))))
	if at >= end {
		return false
	}
	table, amplitude := phasors(), s.amplitude
	turned := fixed(math.Copysign(float64(p.pol)/4, s.perMHz))
	for at < end {
		// Pieces are counted from the pulse, so no sample depends on the read.
		skip := (at - first) % s.piece
		phase, step, bend := s.differences(float64(at-skip) - p.late)
		phase += uint64(skip)*step + uint64(skip*(skip-1)/2)*bend + turned
		step += uint64(skip) * bend
		out := tones[at-from:][:min(s.piece-skip, end-at)]
		if s.wideAmplitude == 0 {
			for i := range out {
				out[i] += amplitude * table[phase>>(64-phaseBits)]
				phase, step = phase+step, step+bend
			}
		} else {
			place, move := s.envelopeAt(float64(at-skip) - p.late)
			place += p.envelope + uint64(skip)*move
			for i, shape := 0, envelope(); i < len(out); i++ {
				out[i] += table[phase>>(64-phaseBits)].times(s.wideAmplitude * shape[place>>(64-envelopeBits)])
				phase, step, place = phase+step, step+bend, place+move
			}
		}
		at += int64(len(out))
	}
	return true
}

// differences returns the tone's phase at a time, and its first and second
// differences, at 2^64 to a turn. The phase is the integral of the frequency's
// offset from s.zero.
func (s *sweep) differences(at float64) (phase, step, bend uint64) {
	if s.end-s.start < 1 {
		return 0, 0, 0 // the pulse is one sample already
	}
	x := at - s.origin
	f := math.Sqrt(s.law / x)
	second := -s.perMHz * f / (2 * x)
	return fixed(s.perMHz * x * (2*f - s.zero)), fixed(s.perMHz*(f-s.zero) + second/2), fixed(second)
}

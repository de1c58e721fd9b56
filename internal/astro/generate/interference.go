package generate

import "math"

const (
	// maxInterference bounds the power of the carrier and of the impulses, over the noise's.
	maxInterference = 1000
	// The carrier is in the middle channel, this many cycles a sample from its centre.
	carrierCycles = 0.1234
	// Mains of 50 Hz makes an impulse at each peak.
	mainsPeriod, impulseSeconds = 0.01, 100e-6
)

// amplitudeOf returns that of a tone with some times the noise's power.
func amplitudeOf(power float64) tone {
	return tone(math.Sqrt(2*sigma*sigma*power) * (1 << amplitudeBits))
}

// interfere adds the carrier and the impulses to a stream's tones, which start at a sample.
// It reports whether there were any.
func (p *Pulsar) interfere(tones []tone, stream int, from int64) (some bool) {
	table := phasors()
	if p.carrier > 0 && stream/p.meta.NPol == p.meta.NChan/2 {
		step := uint64(math.Ldexp(carrierCycles, 64))
		for i := range tones {
			tones[i] += p.carrier * table[uint64(from+int64(i))*step>>(64-phaseBits)]
		}
		some = true
	}
	apart, length := int64(math.Ceil(mainsPeriod*p.meta.Rate)), int64(math.Ceil(impulseSeconds*p.meta.Rate))
	end := from + int64(len(tones))
	for start := from/apart*apart + apart/3; p.mains > 0 && start < end; start += apart {
		for at := max(start, from); at < min(start+length, end); at++ { // random phases fill the band
			tones[at-from] += p.mains * table[random(random(uint64(stream+1)*stateStep)+uint64(at)*stateStep)>>(64-phaseBits)]
			some = true
		}
	}
	return some
}

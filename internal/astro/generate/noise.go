package generate

import (
	"math"
	"math/bits"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// sigma is the deviation of each part of the noise. It leaves room in an int8
// for the pulses.
const sigma = 12

// gaussians holds 2^16 equally likely complex int8 samples. Their sizes are the
// quantiles of a complex Gaussian, out to 4.7 sigma, and their angles turn by the
// golden ratio. Each is followed by its negative, so that the mean is exactly zero.
var gaussians = sync.OnceValue(func() *[1 << 16]uint16 {
	var table [1 << 16]uint16
	for i := range len(table) / 2 {
		size := sigma * math.Sqrt(-2*math.Log((float64(i)+0.5)/float64(len(table)/2)))
		sin, cos := math.Sincos(2 * math.Pi * math.Phi * float64(i))
		re, im := int8(math.Round(size*cos)), int8(math.Round(size*sin))
		copy(signal.As[int8](table[2*i:]), []int8{re, im, -re, -im})
	}
	return &table
})

// random is the output function of the wyrand generator, whose state is a counter.
func random(state uint64) uint64 {
	hi, lo := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return hi ^ lo
}

const stateStep = 0xa0761d6478bd642f

// dither adds up to half a code either way to each part of some tones. The noise
// is whole codes already, so without this a faint tone would be rounded away.
func dither(tones []tone, seed uint64, stream int, from int64) {
	const parts, halves = (toneUnit - 1) * (1<<32 + 1), toneUnit / 2 * (1<<32 + 1)
	state := random(random(^seed)+uint64(stream+1)*stateStep) + uint64(from)*stateStep
	for i := range tones {
		tones[i] += tone(random(state)&parts) - halves
		state += stateStep
	}
}

// noise fills dst with the complex int8 noise of a stream, from a sample on. Each
// random word picks four samples.
func noise(dst []byte, seed uint64, stream int, from int64) {
	table, out := gaussians(), signal.As[uint16](dst)
	state := random(random(seed+stateStep)+uint64(stream+1)*stateStep) + uint64(from/4)*stateStep
	for skip := int(from % 4); len(out) > 0; skip = 0 {
		for ; skip == 0 && len(out) > 4; out, state = out[4:], state+stateStep {
			r := random(state)
			out[0], out[1], out[2], out[3] = table[uint16(r)], table[uint16(r>>16)], table[uint16(r>>32)], table[r>>48]
		}
		for r := random(state); skip < 4 && len(out) > 0; skip, out = skip+1, out[1:] {
			out[0] = table[uint16(r>>(16*skip))]
		}
		state += stateStep
	}
}

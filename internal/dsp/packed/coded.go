package packed

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A coded block holds its numbers as multiples of a step, as a plain one does, but the step can be far finer
// than its largest number allows. That is because the integers are compressed, as lossless audio is: a linear predictor
// takes out carriers, and a Rice code spends many bits only on the few samples of a pulse. From its lowest bit up, it has:
//
//	order        orderBits
//	coefficients coefficientBits for each real number of as many as the order, zigzagged
//	groups       for each, its Rice parameter k in parameterBits, and then for each zigzagged residual u:
//	             u>>k ones, a zero, and the low k bits of u
//
// Minus its step takes the place of a plain block's scale.

const (
	orderBits, parameterBits = 3, 5
	// groupNumbers is how many residuals share a Rice parameter.
	groupNumbers = 16

	// mostCrest bounds a block's step, at mostCrest times its root mean square over the form's full scale.
	// Half of that step is the bound on the error. A plain block meets it if no number is larger than so many root
	// mean squares, and otherwise a coded one with no predictor does, whatever its numbers.
	mostCrest = 5
	// leastSteps is how many steps the noise's mean size must span in a plain block. Rounding then adds 0.6% to its power.
	leastSteps = 3
)

// fullScale returns the integer that a plain block's largest number becomes.
func (f Form) fullScale() float64 { return float64(int(1)<<(f-1) - 1) }

func isCoded(block []byte) bool { return block[len(block)-1] >= 0x80 }

func stepOf(block []byte) float64 {
	return -float64(math.Float32frombits(binary.LittleEndian.Uint32(block[len(block)-scaleBytes:])))
}

// code writes x over its plain block, if that would break the bound or drown the noise, and reports whether it did.
func (f Form) code(block []byte, x *[numbers]float32, peak float64) bool {
	var energy float64
	for _, v := range x {
		energy += float64(v) * float64(v)
	}
	if energy == 0 || !(energy < math.Inf(1)) { // no step fits what is not finite, and the self-check will refuse it
		return false
	}
	plain, allowed := peak/f.fullScale(), mostCrest*math.Sqrt(energy/numbers)/f.fullScale()
	finest := max(peak/(1<<23), math.SmallestNonzeroFloat32)

	var whole, left [numbers]int32
	quantise(&whole, x, finest)
	fitted, none := fit(x), predictor{}
	fitted.residuals(&left, &whole)
	noise, unpredicted := finest*fitted.level(&left), finest*none.level(&whole)
	if plain <= min(allowed, noise/leastSteps, unpredicted/leastSteps) {
		return false
	}
	// A Rice code takes about 2.3 bits more than the logarithm of the mean size. A wrong guess costs only another try.
	guess := func(level float64) float64 { return max(finest, 2.5*level/f.fullScale()) }
	coarsest := min(plain, allowed)
	return noise < unpredicted/4 && fitted.encode(block, x, guess(noise), coarsest) || none.encode(block, x, guess(unpredicted), coarsest)
}

func quantise(dst *[numbers]int32, x *[numbers]float32, step float64) {
	const round = 3 << 51 // adding it leaves the nearest integer in the low bits
	unit := 1 / step
	for i, v := range x {
		dst[i] = int32(math.Float64bits(float64(v)*unit + round))
	}
}

func zigzag(x int32) uint64   { return uint64(uint32(x<<1 ^ x>>31)) }
func unzigzag(u uint64) int32 { return int32(u>>1) ^ -int32(u&1) }

// groupEnd returns the end of the group that starts at a number. The first samples, which
// have nothing to be predicted from, are a group of their own.
func (p *predictor) groupEnd(from int) int {
	if from < 2*p.order {
		return 2 * p.order
	}
	return from - from%groupNumbers + groupNumbers
}

func zigzagSum(group []int32) (sum uint64) {
	for _, r := range group {
		sum += zigzag(r)
	}
	return sum
}

// level returns the geometric mean, over the predicted groups, of their residuals' mean size.
func (p *predictor) level(residuals *[numbers]int32) float64 {
	product := 1.0
	for from := 2 * p.order; from < numbers; from = p.groupEnd(from) {
		group := residuals[from:p.groupEnd(from)]
		product *= float64(zigzagSum(group)+1) / float64(2*len(group))
	}
	return math.Sqrt(math.Sqrt(math.Sqrt(product))) // there are eight
}

// riceParameter returns the best parameter for a group, and the bits that the group then takes.
func riceParameter(group []int32) (k, size int) {
	least := max(0, bits.Len64(zigzagSum(group)/uint64(len(group)))-2)
	var sizes [3]int
	for _, r := range group {
		ones := int(zigzag(r) >> least)
		sizes[0], sizes[1], sizes[2] = sizes[0]+ones, sizes[1]+ones>>1+1, sizes[2]+ones>>2+2
	}
	for i := range sizes {
		if sizes[i] < sizes[k] {
			k = i
		}
	}
	return least + k, parameterBits + sizes[k] + (least+1)*len(group)
}

// encode writes a coded block with the first step that fits, of some from step up to coarsest. It reports whether any does.
func (p *predictor) encode(block []byte, x *[numbers]float32, step, coarsest float64) bool {
	var whole, left [numbers]int32
	var parameters [numbers/groupNumbers + 1]int
	for {
		stored := max(float32(min(step, coarsest)), math.SmallestNonzeroFloat32)
		quantise(&whole, x, float64(stored))
		p.residuals(&left, &whole)
		excess := orderBits + 2*coefficientBits*p.order - 8*(len(block)-scaleBytes)
		for i, from := 0, 0; from < numbers; i, from = i+1, p.groupEnd(from) {
			k, size := riceParameter(left[from:p.groupEnd(from)])
			parameters[i], excess = k, excess+size
		}
		if excess <= 0 {
			p.write(block, &left, parameters[:])
			binary.LittleEndian.PutUint32(block[len(block)-scaleBytes:], math.Float32bits(-stored))
			return true
		}
		if step >= coarsest {
			return false
		}
		step *= math.Exp2(float64(excess+groupNumbers) / numbers) // twice the step saves at most a bit a number
	}
}

func (p *predictor) write(block []byte, residuals *[numbers]int32, parameters []int) {
	var out bitString
	out.put(uint64(p.order), orderBits)
	for _, c := range p.coefficients[:2*p.order] {
		out.put(zigzag(c), coefficientBits)
	}
	for i, from := 0, 0; from < numbers; i, from = i+1, p.groupEnd(from) {
		k := parameters[i]
		out.put(uint64(k), parameterBits)
		for _, r := range residuals[from:p.groupEnd(from)] {
			ones := int(zigzag(r) >> k)
			for ; ones > 16; ones -= 16 {
				out.put(1<<16-1, 16)
			}
			out.put((zigzag(r)&(1<<k-1))<<(ones+1)|(1<<ones-1), ones+1+k)
		}
	}
	copy(block[:len(block)-scaleBytes], out.bytes())
}

// decode reads a coded block. Any bytes give some numbers, since a loaded dump may hold anything.
func decode(dst *[numbers]float32, block []byte) {
	var in bitString
	copy(in.bytes(), block[:len(block)-scaleBytes])
	p := predictor{order: min(int(in.take(orderBits)), mostOrder)}
	for i := range 2 * p.order {
		p.coefficients[i] = unzigzag(in.take(coefficientBits))
	}
	var whole [numbers]int32
	for from := 0; from < numbers; from = p.groupEnd(from) {
		k := int(in.take(parameterBits))
		for i, end := from, p.groupEnd(from); i < end; i++ {
			ones := in.takeOnes()
			whole[i] = unzigzag(ones<<k | in.take(k))
		}
	}
	p.restore(&whole)
	step := stepOf(block)
	for i, q := range whole {
		dst[i] = float32(float64(q) * step)
	}
}

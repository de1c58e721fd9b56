package transpose

import (
	"math"
	"math/big"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Bluestein's kernel must be exp(s pi i n^2 / L) for |n| < L, and may be anything beyond. The
// transform of that chirp, without ends, is another:
//
//	sqrt(L) exp(s pi i (1/4 - L f^2))
//
// and time n comes from the frequencies near s n / L. So the kernel is defined by this spectrum,
// tapered to nothing just beyond |f| = 1, and aliased. It then needs no transform, and never travels.

// In units of the taper's width, 1 / sqrt(pi L), these are how far beyond |f| = 1 it is a half and
// how far it is nothing, and how far beyond L its kernel reaches, over L. Each leaves under 1e-8.
const taperMiddle, taperEnd, kernelEnd = 6, 10.2, 12

func taperWidth(length int64) float64 { return 1 / math.Sqrt(math.Pi*float64(length)) }

// convolutionSize returns the shortest convolution in which the kernel's ends wrap round harmlessly.
func convolutionSize(length int64) int {
	return int(2*length) + int(kernelEnd*taperWidth(length)*float64(length)) + 1
}

// kernelBins sets dst[j] to bin first + stride*j of the spectrum of a kernel, scaled for the
// unscaled inverse. The convolution has stride*len(dst) samples. spare has at least one number.
func kernelBins(dst, spare []complex64, first, stride int, sign, length int64) {
	size, width := stride*len(dst), taperWidth(length)
	// turn returns -sign L a b / (2 size^2), which takes more than 128 bits to reduce.
	turn := func(a, b int) fft.Turn {
		x, y := big.NewInt(-sign*length), big.NewInt(int64(size))
		x.Mul(x, big.NewInt(int64(a))).Mul(x, big.NewInt(int64(b))).Lsh(x, 63).Div(x, y.Mul(y, y))
		return fft.Turn(x.And(x, y.SetUint64(math.MaxUint64)).Uint64())
	}
	gain, curve := float32(math.Sqrt(float64(length))/float64(size)), turn(2*stride, stride)
	reach := int((1+taperEnd*width)*float64(len(dst))) + 1
	clear(dst)
	for j := -reach; j < reach; {
		at, k := (j%len(dst)+len(dst))%len(dst), first+stride*j
		run := spare[:min(len(spare), sweepRun, reach-j, len(dst)-at)]
		run[0] = 1
		for n := 1; n < len(run); n *= 2 {
			copy(run[n:], run[:n])
		}
		for i, tapers := 0, k < -size || k+stride*(len(run)-1) > size; tapers && i < len(run); i++ {
			if beyond := max(k+i*stride, -k-i*stride) - size; beyond > 0 {
				run[i] = complex(float32(math.Erfc(float64(beyond)/float64(size)/width-taperMiddle)/2), 0)
			}
		}
		fft.Sweep(run, turn(k, k)+fft.Ratio(sign, 8), turn(2*k+stride, stride), curve, gain)
		sums := dst[at:][:len(run)]
		for i, x := range run {
			sums[i] += x
		}
		j += len(run)
	}
}

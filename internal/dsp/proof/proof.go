// Package proof holds the arithmetic of a job's self-check, for every method.
//
// There are three kinds of check, and each guards a different stretch:
//
//   - A Ledger guards a linear map that is spread over many tasks. Those before
//     it credit a randomly weighted sum, those after it debit the sum that must
//     equal it, and the books must Balance before the job commits.
//   - A Row guards the transforms within one task, and fails at once.
//   - Seal and Store guard bytes that are only copied, exactly.
//
// WithAmplitudes adds the check that the input is within float32's range.
//
// No check compares bits that two tasks computed: two attempts at one task may
// run on processors that round differently, and both may be used.
package proof

import (
	"math"
	"math/cmplx"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const (
	// Tolerance is how far two sums may differ, as a fraction of their scale.
	// Rounding gives about 3e-7, and under 7e-6 if all its errors go one way.
	Tolerance = 1e-5

	// underflow is added to every tolerance. It is what can gather in a sum of
	// numbers too small for a float32 to hold their digits.
	underflow = 1e-33

	// maxEnergy leaves a transform room to grow its input without overflow.
	maxEnergy = 1e56
)

// Agree reports whether a and b differ only by rounding. For a sum with random
// weights of modulus 1, the scale is the L2 norm of what was summed. For a sum
// that could gather all the rounding in one place, such as one bin of a
// transform, it is the largest value that the sum could have.
func Agree(a, b complex128, scale float64) bool {
	return cmplx.Abs(a-b) <= Tolerance*scale+underflow && !math.IsInf(scale, 0)
}

// Finite returns an errs.Invalid error unless samples with this sum of squares
// can be transformed.
func Finite(energy float64) error {
	if energy < maxEnergy {
		return nil
	}
	return errs.Invalid.Errorf("the job's input holds NaN, infinity, or values so large that a transform would overflow float32: replace or rescale them, and ingest it again")
}

// Rand returns random numbers that depend only on a seed and some labels.
func Rand(seed uint64, labels ...int) *rand.Rand {
	return rand.New(rand.NewPCG(mix(seed, labels), seed)) //nolint:gosec // The check is against accidents.
}

// mix hashes labels into a seed, with the finaliser of SplitMix64.
func mix(seed uint64, labels []int) uint64 {
	for _, label := range labels {
		seed += 0x9e3779b97f4a7c15 * (uint64(label) + 1)
		seed = (seed ^ seed>>30) * 0xbf58476d1ce4e5b9
		seed = (seed ^ seed>>27) * 0x94d049bb133111eb
		seed ^= seed >> 31
	}
	return seed
}

package fft

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkRun compares a change to runs of many lengths with a factor for each place.
func checkRun(t *testing.T, change func(run []complex64), factor func(i int) complex128) {
	t.Helper()
	const guard = 7
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{0, 1, Lanes - 1, Lanes, 1000, leafVecs * Lanes, 3*leafVecs*Lanes + 5} {
		before := append(make([]complex64, n), guard)
		for i := range n {
			before[i] = complex64(Turn(random.Uint64()).Phasor())
		}
		run := slices.Clone(before)
		change(run[:n])
		for i := range n {
			if want := complex128(before[i]) * factor(i); !(cmplx.Abs(complex128(run[i])-want) < 5e-7*cmplx.Abs(want)) {
				t.Fatalf("number %d of %d is %v, want %v", i, n, run[i], want)
			}
		}
		if run[n] != guard {
			t.Fatalf("a run of %d was written past its end", n)
		}
	}
}

func TestSweep(t *testing.T) {
	start, slope, curve := Ratio(3, 7), Ratio(-5, 11), Ratio(1, 100003)
	checkRun(t, func(run []complex64) { Sweep(run, start, slope, curve, 0.25) }, func(i int) complex128 {
		return (start + slope.Times(int64(i)) + curve.Times(int64(i*(i-1)/2))).Phasor() / 4
	})
}

func TestChirpAppliesInNaturalOrder(t *testing.T) {
	c := Chirp{A: 12345.6, B: 0.3, Phase: 0.1, Delay: -0.4, Shift: 777, Length: 20011, First: 4000, Stride: 1, Gain: 2}
	checkRun(t, c.Apply, func(i int) complex128 {
		u := float64(c.First+int64(i)) / float64(c.Length)
		u -= math.Round(u)
		return cmplx.Rect(2, 2*math.Pi*(c.A*u*u/(1+c.B*u)+c.Phase+(c.Delay+float64(c.Shift))*u))
	})
}

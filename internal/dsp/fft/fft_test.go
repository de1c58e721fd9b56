package fft

import (
	"fmt"
	"math"
	"math/big"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/cmplxs"
	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Relative L2 errors allowed.
const (
	transformTolerance = 3e-7
	phasorTolerance    = 1e-7
	filterTolerance    = 5e-7
)

var codings = []signal.Coding{signal.ComplexInt8, signal.Complex64, signal.Int8, signal.Float32}

// noise returns n samples in a coding, and their values.
func noise(c signal.Coding, n int) ([]byte, []complex128) {
	random := rand.New(rand.NewPCG(uint64(n), 1))
	raw := make([]byte, c.Bytes(int64(n)))
	values := make([]float32, n*int(c.Values()))
	for i := range values {
		if c.Bits == 8 {
			raw[i] = byte(random.Uint32())
		} else {
			signal.As[float32](raw)[i] = float32(random.NormFloat64())
		}
	}
	c.Decode(values, raw, 0)
	if c.Complex {
		return raw, widen(signal.As[complex64](values))
	}
	x := make([]complex128, n)
	for i, v := range values {
		x[i] = complex(float64(v), 0)
	}
	return raw, x
}

func widen(x []complex64) []complex128 {
	out := make([]complex128, len(x))
	for i, v := range x {
		out[i] = complex128(v)
	}
	return out
}

func near(t *testing.T, what string, got, want []complex128, tolerance float64) {
	t.Helper()
	if e := cmplxs.Distance(got, want, 2) / cmplxs.Norm(want, 2); !(e <= tolerance) {
		t.Fatalf("%s: relative error %.2g, want at most %.2g", what, e, tolerance)
	}
}

// guarded returns n Vecs of NaN, and fails the test if their neighbours change.
func guarded(t *testing.T, n int) []Vec {
	all := make([]Vec, n+2)
	for i := range n * Lanes {
		all[1+i/Lanes].Set(i%Lanes, complex64(cmplx.NaN()))
	}
	t.Cleanup(func() {
		if all[0] != (Vec{}) || all[n+1] != (Vec{}) {
			t.Errorf("a kernel wrote outside a panel of %d rows", n)
		}
	})
	return all[1 : n+1 : n+1]
}

func lengths(limit int, more ...int) []int {
	for n := 1; n <= limit; n++ {
		if Smooth(int64(n)) {
			more = append(more, n)
		}
	}
	return more
}

func column(p []Vec, lane int, place func(int) int) []complex128 {
	out := make([]complex128, len(p))
	for i := range out {
		out[i] = complex128(p[place(i)].At(lane))
	}
	return out
}

func same(i int) int { return i }

func TestLoadAndStoreKeepValuesAndStayInsideTheWidth(t *testing.T) {
	const rows, stride = 3, 53
	for _, c := range codings {
		for width := 1; width <= 50; width++ {
			raw, x := noise(c, (rows-1)*stride+width)
			p := guarded(t, rows*CeilDiv(width, Lanes))
			Load(p, raw, c, stride, width)
			got, padded := make([]complex64, rows*stride), make([]complex64, len(p)*Lanes)
			Store(got, p, stride, width)
			for i, v := range got {
				if inside := i%stride < width; inside && complex128(v) != x[i] || !inside && v != 0 {
					t.Fatalf("%+v, width %d: sample %d came back as %v", c, width, i, v)
				}
			}
			Store(padded, p, len(padded)/rows, len(padded)/rows)
			if tail := padded[width : len(padded)/rows]; slices.ContainsFunc(tail, func(v complex64) bool { return v != 0 }) {
				t.Fatalf("%+v, width %d: spare lanes hold %v", c, width, tail)
			}
		}
	}
}

func TestColumnsMatchGonum(t *testing.T) {
	for _, n := range lengths(600, 2048, 3600, 4096) {
		c, p, oracle := NewColumns(n), guarded(t, n), fourier.NewCmplxFFT(n)
		raw, _ := noise(signal.Complex64, n*Lanes)
		Load(p, raw, signal.Complex64, Lanes, Lanes)
		x := slices.Clone(p)
		c.Forward(p)
		spectrum := slices.Clone(p)
		c.Inverse(p)
		for _, l := range []int{0, 7, 8, 15} {
			near(t, fmt.Sprint("forward ", n), column(spectrum, l, c.Pos), oracle.Coefficients(nil, column(x, l, same)), transformTolerance)
			near(t, fmt.Sprint("inverse ", n), column(p, l, same), oracle.Sequence(nil, column(spectrum, l, c.Pos)), transformTolerance)
		}
	}
}

func TestTwiddleIsAccurateForHugeLengths(t *testing.T) {
	const n = 3 << 12
	c := NewColumns(n)
	for _, total := range []int64{n * 16, n * 625 << 10, n << 23} {
		for _, sign := range []float64{-1, 1} {
			p, first := guarded(t, n), total/n-Lanes
			for i := range p {
				p[i] = ones[0]
			}
			c.Twiddle(p, first, total, sign > 0)
			for _, l := range []int{0, 5, 15} {
				want := make([]complex128, n)
				for k := range want {
					want[k] = cmplx.Rect(1, sign*2*math.Pi*float64(int64(k)*(first+int64(l)))/float64(total))
				}
				near(t, fmt.Sprint("total ", total), column(p, l, c.Pos), want, phasorTolerance)
			}
		}
	}
}

func TestRowMatchesGonum(t *testing.T) {
	for i, n := range lengths(2000, 1<<14, 19683, 15625, 360000, 1<<18) {
		c := codings[i%len(codings)]
		r, oracle := NewRow(n), fourier.NewCmplxFFT(n)
		raw, x := noise(c, n)
		spec, ordered := guarded(t, RowSize(n)), make([]complex64, n)
		step := Ratio(int64(n/3), int64(n))
		probe, sum, energy := r.NewProbe(step), complex128(0), 0.0
		r.Forward(spec, raw, c, func(p Piece) {
			p.Store(ordered)
			part, power := p.Sum(probe)
			sum, energy = sum+part, energy+power
		})
		want := oracle.Coefficients(nil, x)
		near(t, fmt.Sprint("forward ", n), widen(ordered), want, transformTolerance)
		for bin, v := range ordered {
			if vec, lane := r.Locate(bin); spec[vec].At(lane) != v {
				t.Fatalf("length %d: bin %d is not where Locate says", n, bin)
			}
		}
		norm := cmplxs.Norm(want, 2)
		if e := cmplx.Abs(sum-x[n/3]*complex(float64(n), 0)) / norm; !(e < 2e-6) || math.Abs(math.Sqrt(energy)/norm-1) > 1e-6 {
			t.Fatalf("length %d: probe is off by %g; energy %g, want %g", n, e, energy, norm*norm)
		}

		got, other := make([]complex64, n), guarded(t, r.Size())
		r.Inverse(got, other, func(p Piece) {
			p.Load(raw, c)
			p.Times(p.Of(spec), p.Data)
		})
		near(t, fmt.Sprint("inverse ", n), widen(got), oracle.Sequence(nil, cmplxs.MulTo(want, want, x)), filterTolerance)
	}
}

// exactChirp evaluates a Chirp in rational numbers.
func exactChirp(c *Chirp, j int) complex128 {
	k := c.First + c.Stride*int64(j)
	if 2*k >= c.Length {
		k -= c.Length
	}
	exact := func(x float64) *big.Float { return big.NewFloat(x).SetPrec(128) }
	u := exact(float64(k))
	u.Quo(u, exact(float64(c.Length)))
	turns, below := exact(c.A), exact(c.B)
	turns.Mul(turns, u).Quo(turns, below.Mul(below, u).Add(below, exact(1)))
	turns.Add(turns, exact(c.Delay)).Add(turns, exact(float64(c.Shift))).Mul(turns, u).Add(turns, exact(c.Phase))
	whole, _ := turns.Int64()
	fraction, _ := turns.Sub(turns, exact(float64(whole))).Float64()
	return cmplx.Rect(float64(c.Gain), 2*math.Pi*fraction)
}

func TestFilterAppliesChirps(t *testing.T) {
	for _, tc := range []struct {
		n     int
		chirp Chirp
	}{
		{1, Chirp{A: 5, Phase: -0.25, Length: 1, Stride: 1, Gain: 1}},
		{375, Chirp{A: -300.7, B: 0.1, Phase: 0.5, Delay: -0.3, Shift: -77, Length: 375, Stride: 1, Gain: 0.01}},
		{4096, Chirp{A: 1e5, B: -0.01, Phase: -1e-20, Shift: 1 << 40, Length: 4096, Stride: 1, Gain: 1}},
		{6000, Chirp{A: -6e8, B: 0.66, Phase: 0.2, Delay: 0.5, Shift: 123456789, Length: 6000 << 21, First: 1<<21 - 1, Stride: 1 << 21, Gain: 3}},
	} {
		r, oracle := NewRow(tc.n), fourier.NewCmplxFFT(tc.n)
		raw, x := noise(signal.Complex64, tc.n)
		want := oracle.Coefficients(nil, x)
		for j := range want {
			want[j] *= exactChirp(&tc.chirp, j)
		}
		r.Filter(signal.As[complex64](raw), raw, signal.Complex64, guarded(t, r.Size()), func(p Piece) { p.Chirp(p.Data, &tc.chirp) })
		near(t, fmt.Sprint("length ", tc.n), widen(signal.As[complex64](raw)), oracle.Sequence(nil, want), filterTolerance)
	}
}

func TestFilterInPlaceMatchesItsHalves(t *testing.T) {
	const n = inPlaceFrom / 8 * 9
	r, chirp := NewRow(n), &Chirp{A: 2e4, B: 0.25, Length: n, Stride: 1, Gain: 1}
	for _, c := range codings[:2] {
		raw, _ := noise(c, n)
		spec, got, want := guarded(t, r.Size()), make([]complex64, n), make([]complex64, n)
		r.Forward(spec, raw, c, func(p Piece) { p.Chirp(p.Data, chirp) })
		r.Build(got, guarded(t, r.Size()), func(p Piece) { copy(p.Data, p.Of(spec)) })
		r.Inverse(want, spec, nil)
		if !slices.Equal(got, want) {
			t.Errorf("%+v: Build differs from Inverse", c)
		}
		clear(got)
		if c.Bits == 32 {
			got = signal.As[complex64](raw)
		}
		r.Filter(got, raw, c, spec, func(p Piece) { p.Chirp(p.Data, chirp) })
		if !slices.Equal(got, want) {
			t.Errorf("%+v: Filter differs from Forward and Inverse", c)
		}
	}
}

func TestToneSums(t *testing.T) {
	step := Ratio(-123456789, 1<<33)
	tone := NewTone(step)
	for _, c := range codings {
		for _, n := range []int{0, 1, 16, 2047, 2048, 100_003} {
			raw, x := noise(c, n)
			var want complex128
			for i, v := range x {
				want += v * cmplx.Rect(1, -2*math.Pi*float64(123456789*int64(i)%(1<<33))/(1<<33))
			}
			if got, _ := tone.Sum(raw, c); !(cmplx.Abs(got-want) <= 1e-6*cmplxs.Norm(x, 2)) {
				t.Errorf("%+v, %d samples: sum %v, want %v", c, n, got, want)
			}
		}
	}
}

func TestInnerMatchesAPlainLoop(t *testing.T) {
	weights, _ := noise(signal.Complex64, 96)
	w := signal.As[float32](weights)
	for _, c := range []signal.Coding{{Bits: 8}, {Bits: 32}} {
		for _, n := range []int{1, 63, 64, 193, 20001} {
			src, x := noise(c, n)
			var want, energy float64
			for i := range x {
				want, energy = want+real(x[i])*float64(w[i%len(w)]), energy+real(x[i])*real(x[i])
			}
			scale := math.Sqrt(energy * wideSquares(w) / float64(len(w)))
			if got, power := Inner(w, src, c); math.Abs(got-want) > 1e-6*scale || math.Abs(power-energy) > 1e-6*energy {
				t.Errorf("%d of %v: got %g and %g, want %g and %g", n, c, got, power, want, energy)
			}
		}
	}
}

func TestDecimatorMatchesAPlainLoop(t *testing.T) {
	for _, taps := range [][2]int{{0, Taps}, {2, 6}, {1, 6}, {6, 8}} {
		testDecimator(t, func(i, tap int) float64 {
			if tap < taps[0] || tap >= taps[1] {
				return 0
			}
			return math.Cos(float64(i*Taps + tap))
		})
	}
}

func testDecimator(t *testing.T, weight func(i, tap int) float64) {
	for i, factor := range []int{16, 48, 64, 4096} {
		d := NewDecimator(factor, weight)
		for _, skip := range []int{0, 5, factor - 1} {
			for _, n := range []int{1, 30, 10_000} {
				raw, x := noise(codings[i], n)
				want := make([]complex128, CeilDiv(skip+n, factor)+Taps-1)
				for j := range n * Taps {
					at, tap := skip+j/Taps, j%Taps
					want[at/factor+tap] += x[j/Taps] * complex(weight(at%factor, tap), 0)
				}
				got := make([]complex64, len(want))
				d.Decimate(got, raw, codings[i], skip)
				near(t, fmt.Sprint(factor, skip, n), widen(got), want, filterTolerance)
			}
		}
	}
}

func TestEnergyOutsideTheRangeOfFloat32(t *testing.T) {
	for _, x := range []float32{0, 1e-30, 3, 1e30} {
		p := make([]Vec, 200)
		p[3].Re[1], p[199].Im[15] = x, x
		if got, want := Energy(p), 2*float64(x)*float64(x); math.Abs(got-want) > 1e-6*want {
			t.Errorf("energy %g, want %g", got, want)
		}
	}
}

func BenchmarkColumns(b *testing.B) {
	for _, n := range []int{64, 256, 1024, 4096, 3600, 1 << 15} {
		c, p := NewColumns(n), make([]Vec, n)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				c.Forward(p)
				c.Inverse(p)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(2*b.N*n*Lanes), "ns/point")
		})
	}
}

func BenchmarkFilter(b *testing.B) {
	for _, bits := range []int{12, 14, 16, 18, 20, 22, 23, 24} {
		b.Run(fmt.Sprint("2^", bits), func(b *testing.B) {
			n := 1 << bits
			r := NewRow(n)
			samples, work := memory.Get(8*n), memory.Get(r.Size()*VecBytes)
			defer samples.Release()
			defer work.Release()
			values, _ := noise(signal.Complex64, n)
			raw, spec := samples.Bytes, Vecs(work.Bytes)
			copy(raw, values)
			clear(spec)
			chirp := &Chirp{A: 1e6, B: 0.1, Length: int64(n), Stride: 1, Gain: 1 / float32(n)}
			for b.Loop() {
				r.Filter(signal.As[complex64](raw), raw, signal.Complex64, spec, func(p Piece) { p.Chirp(p.Data, chirp) })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/point")
		})
	}
}

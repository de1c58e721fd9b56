package fft

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackKeepsTheDigitsOfAnyBlock(t *testing.T) {
	const rows, blocks = 3, 7
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []float64{0, 1e-30, 1, 1e30} {
		for _, spike := range []float64{1, 30, 1e3, 1e9} {
			src, dst := make([]Vec, 4*blocks*rows), make([]Vec, 4*blocks*rows)
			for i := range len(src) * Lanes {
				src[i/Lanes].Set(i%Lanes, complex64(complex(random.NormFloat64()*size/spike, random.NormFloat64()*size/spike)))
			}
			src[random.IntN(4*blocks)*rows+1].Set(random.IntN(Lanes), complex(float32(-size), 0))
			packed, order := slices.Collect(slices.Chunk(make([]byte, rows*(8+blocks*PackedBytes)), 8+blocks*PackedBytes)), []int32{2, 0, 1}
			Pack(packed, 8, src, order)
			Unpack(dst, order, packed, 8)
			var wrong, total float64
			for i := range len(src) * Lanes {
				want, got := complex128(src[i/Lanes].At(i%Lanes)), complex128(dst[i/Lanes].At(i%Lanes))
				wrong, total = math.Hypot(wrong, cmplx.Abs(got-want)), math.Hypot(total, cmplx.Abs(want))
			}
			if !(wrong <= 7e-7*total) {
				t.Errorf("size %g, spike %g: error %g", size, spike, wrong/total)
			}
		}
	}
}

func TestWeightsSum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	phase := func() complex128 { return Turn(random.Uint64()).Phasor() }
	for _, n := range []int{0, 1, Block - 1, Block, 3*Block + 5, 2*sumRun*Block + 70} {
		for _, size := range []float64{1e-25, 1, 1e25} {
			var w Weights
			inner, outer, z := make([]complex128, Block), make([]complex64, CeilDiv(n, Block)), make([]complex64, n)
			for i := range inner {
				inner[i] = phase()
				w.Set(i, inner[i])
			}
			for i := range outer {
				outer[i] = complex64(phase())
			}
			var want complex128
			for i := range z {
				z[i] = complex64(phase() * complex(size, 0))
				want += complex128(z[i]) * complex128(outer[i/Block]) * inner[i%Block]
			}
			sum, energy := w.Sum(z, outer)
			if norm := math.Sqrt(float64(n)) * size; !(cmplx.Abs(sum-want) <= 1e-6*norm && math.Abs(math.Sqrt(energy)-norm) <= 1e-5*norm) {
				t.Errorf("%d samples of size %g: got %v and %g, want %v and %g", n, size, sum, energy, want, norm*norm)
			}
		}
	}
}

func BenchmarkBlocks(b *testing.B) {
	const blocks = 16
	panels, packed := make([]Vec, 4*blocks), [][]byte{make([]byte, blocks*PackedBytes)}
	z, outer, w := make([]complex64, blocks*Block), make([]complex64, blocks), new(Weights)
	for i := range z {
		z[i] = complex(float32(i), 1)
		panels[i/Lanes].Set(i%Lanes, z[i])
	}
	for name, kernel := range map[string]func(){
		"pack":   func() { Pack(packed, 0, panels, []int32{0}) },
		"unpack": func() { Unpack(panels, []int32{0}, packed, 0) },
		"weigh":  func() { w.Sum(z, outer) },
	} {
		b.Run(name, func(b *testing.B) {
			Pack(packed, 0, panels, []int32{0})
			for b.Loop() {
				kernel()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(z)), "ns/sample")
		})
	}
}

package bank

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
)

func TestOtherWidths(t *testing.T)       { ffttest.OtherWidths(t, "") }
func TestOlderProcessors(t *testing.T)   { ffttest.OlderProcessors(t, "Definition") }
func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }

var codings = []signal.Coding{{Bits: 8, Complex: true}, {Bits: 32, Complex: true}, {Bits: 8}, {Bits: 32}}

// noise returns the bytes and the values of n complex samples, or of twice as many real ones.
func noise(c signal.Coding, n int) ([]byte, []float32) {
	r, values, small := rand.New(rand.NewPCG(1, uint64(n))), make([]float32, 2*n), make([]int8, 2*n)
	for i := range values {
		small[i] = int8(r.Uint32())
		values[i] = float32(small[i])
	}
	if c.Bits == 8 {
		return signal.As[byte](small), values
	}
	return signal.As[byte](values), values
}

// dirty returns working space that is full of NaNs.
func dirty(bytes int) []byte {
	b := fft.Aligned[byte](bytes)
	for i := range b {
		b[i] = 0xff
	}
	return b
}

func newSeries(bands, frames int) [][]fft.Vec {
	series := make([][]fft.Vec, bands)
	for s := range series {
		series[s] = fft.Vecs(dirty(8 * frames))
	}
	return series
}

func frame(series []fft.Vec, t int) complex128 {
	return complex128(series[t/fft.Lanes].At(t % fft.Lanes))
}
func turn(turns float64) complex128 { return cmplx.Rect(1, 2*math.Pi*(turns-math.Round(turns))) }

// errorSum gathers a relative L2 error.
type errorSum struct{ wrong, all float64 }

func (e *errorSum) add(got, want complex128) {
	e.wrong += math.Pow(cmplx.Abs(got-want), 2)
	e.all += math.Pow(cmplx.Abs(want), 2)
}

func (e *errorSum) check(t *testing.T, what string, tolerance float64) {
	t.Helper()
	if relative := math.Sqrt(e.wrong / e.all); !(relative <= tolerance) {
		t.Errorf("%s: error %.3g, over %.3g", what, relative, tolerance)
	} else {
		t.Logf("%s: error %.3g", what, relative)
	}
}

// defined returns a frame of a series, by the formulas in Bank's comment.
func defined(b *Bank, c signal.Coding, window, values []float32, s, t int) (sum complex128) {
	x, u := values[2*t*b.Step:], b.Centre(s)
	for n := range b.Len() {
		switch {
		case c.Complex:
			sum += complex128(complex(window[2*n]*x[2*n], window[2*n]*x[2*n+1])) * turn(-u*float64(n))
		case u == -0.5:
			even, odd := float64(window[2*n]*x[2*n]), float64(window[2*n+1]*x[2*n+1])
			sum += complex(even+odd, even-odd)
		default:
			for m := 2 * n; m < 2*n+2; m++ {
				sum += complex(float64(window[m]*x[m]), 0) * turn(-(u+0.5)*float64(m)/2)
			}
		}
	}
	return sum
}

func TestSplitMatchesItsDefinition(t *testing.T) {
	for design, sizes := range map[*Design][]int{Voltages: {80, 240, 1280}, Channels: {64, 320, 512}} {
		for i, bands := range sizes {
			b := New(design, bands)
			window := make([]float32, 2*b.Len())
			for n := range window {
				window[n] = b.Window(float64(n) / 2)
			}
			for _, c := range codings {
				name := fmt.Sprintf("%d sub-bands of %v", bands, c)
				src, values := noise(c, b.Reach())
				splitter, series := b.NewSplitter(c, dirty(b.SplitterBytes())), newSeries(bands, Batch+16)
				splitter.Split(series, 16, src)
				var split, packing errorSum
				for s := 0; s < bands; s += 1 + 3*i*i {
					split.add(frame(series[s], 16+s%Batch), defined(b, c, window, values, s, s%Batch))
				}
				split.check(t, name, 4e-7)

				packed, unpacked := make([][]byte, bands), newSeries(1, Batch)[0]
				for s := range packed {
					packed[s] = make([]byte, 2*PackedBytes)
				}
				splitter.SplitPacked(packed, 1, src)
				for s := range packed {
					if fft.Pack(packed[s:s+1], 0, series[s][1:], []int32{0}); string(packed[s][:PackedBytes]) != string(packed[s][PackedBytes:]) {
						t.Fatalf("%s: series %d is packed otherwise by SplitPacked", name, s)
					}
					fft.UnpackRun(unpacked, packed[s])
					for f := range Batch {
						packing.add(frame(unpacked, f), frame(series[s], 16+f))
					}
				}
				packing.check(t, name+", packed", 2e-7)
			}
		}
	}
}

func TestGainIsTheWindowsTransform(t *testing.T) {
	for _, b := range []*Bank{New(Voltages, 80), New(Channels, 64)} {
		for f := -0.5; f <= 0.5; f += 1.0 / 74 {
			var sum complex128
			for n := range b.Len() {
				t := (float64(n) - float64(b.Len()-1)/2) / float64(b.Step)
				sum += complex(b.window(t)/float64(b.Step), 0) * turn(f*t)
			}
			if got := b.Gain(f); math.Abs(got-real(sum)) > 1e-8 {
				t.Errorf("gain at %g is %.10g, want %.10g", f, got, real(sum))
			}
		}
	}
}

func checkSums(t *testing.T, sums Sums, dst, src []fft.Vec) {
	t.Helper()
	check := func(x []fft.Vec, first complex128, energy float64) {
		t.Helper()
		want := fft.Energy(x)
		if math.Abs(energy-want) > 2e-6*want || cmplx.Abs(first-frame(x, 0)) > 2e-6*math.Sqrt(want/float64(len(x)*fft.Lanes)) {
			t.Errorf("the spectrum gives %g and energy %g, want %g and %g", first, energy, frame(x, 0), want)
		}
	}
	check(src, sums.SrcFirst, sums.SrcEnergy)
	check(dst, sums.DstFirst, sums.DstEnergy)
}

func TestDechirpMatchesGonum(t *testing.T) {
	const centre = -3.2345
	for i, n := range []int{256, 384, 640, 1024, 2048, 5760, 8192, 1 << 15} {
		// The first phase takes the series, and the second the division.
		p := []Phase{{0.3, -700.5, 2000, 4e-3}, {1e6 + 0.1, 20, -900, -0.3}}[i%2]
		c, blocks := NewConvolver(n), newSeries(3, n)
		dst, src, work, shape := blocks[0], blocks[1], blocks[2], c.NewShape(centre, math.Exp)
		raw, _ := noise(signal.Complex64, n)
		copy(src, fft.Vecs(raw))
		checkSums(t, c.Dechirp(dst, src, work, shape, p), dst, src)

		x, plan := make([]complex128, n), fourier.NewCmplxFFT(n)
		for i := range x {
			x[i] = frame(src, i)
		}
		for bin := range plan.Coefficients(x, x) {
			f := float64(bin)/float64(n) - centre
			f -= math.Floor(f + 0.5)
			x[bin] *= complex(math.Exp(f)/float64(n), 0) * turn(p.Constant+p.Slope*f+p.Curve*f*f/(1+p.Skew*f))
		}
		var e errorSum
		for i, want := range plan.Sequence(x, x) {
			e.add(frame(dst, i), want)
		}
		e.check(t, fmt.Sprint(n, " frames"), 4e-7)
		if c.Dechirp(src, src, src, shape, p); !slices.Equal(src, dst) {
			t.Errorf("%d frames: the result differs in place", n)
		}
	}
}

// Tones repeat after one block, so a circular convolution of each series is exact.
func TestSplitDechirpAndJoinGiveTheResponse(t *testing.T) {
	const frames, a, skew, delay = 1024, 3e5, 0.4, 0.3
	b, c := New(Voltages, 160), NewConvolver(frames)
	n := frames * b.Step
	r, x, want := rand.New(rand.NewPCG(2, 3)), make([]complex64, n+b.Reach()), make([]complex128, n)
	for range 12 {
		k := r.IntN(n*98/100) - n*49/100 // clear of the edge series
		u := float64(k) / float64(n)
		response := turn(a*u*u/(1+skew*u) + delay*u)
		for i := range want {
			z := Phasor(float64(k*i%n) / float64(n))
			x[i], want[i] = x[i]+complex64(z), want[i]+z*response
		}
	}
	copy(x[n:], x)
	splitter, series := b.NewSplitter(signal.Complex64, dirty(b.SplitterBytes())), newSeries(b.Bands, frames)
	for f := 0; f < frames; f += Batch {
		splitter.Split(series, f, signal.As[byte](x[f*b.Step:]))
	}
	var shapes [5]*Shape
	for s := range shapes {
		shapes[s] = c.NewShape(b.Centre(s)*float64(b.Step), Weight)
	}
	for s, y := range series {
		shift := int64(b.Phase(s, a, skew, delay, 0).Delay(0)) / fft.Lanes
		before := slices.Clone(y)
		checkSums(t, c.Dechirp(y, y, y, shapes[s%5], b.Phase(s, a, skew, delay, shift*fft.Lanes)), y, before)
		at := int(shift) & (len(y) - 1)
		series[s] = append(y[at:], y[:at]...)
	}
	joiner, got := b.NewJoiner(dirty(b.JoinerBytes())), make([]complex64, n)
	joiner.Join(nil, series, frames-Batch)
	for f := 0; f < frames; f += Batch {
		joiner.Join(got[f*b.Step:], series, f)
	}
	var e errorSum
	for i := range got {
		e.add(complex128(got[i]), want[i])
	}
	e.check(t, "tones", 7e-7)
}

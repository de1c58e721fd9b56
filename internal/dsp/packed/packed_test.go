package packed

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
)

func TestOtherWidths(t *testing.T) { ffttest.OtherWidths(t, "") }

type sink []byte

func (s *sink) Next(n int) ([]byte, error) {
	*s = append(*s, make([]byte, n)...)
	return (*s)[len(*s)-n:], nil
}

// pack writes rows in steps whose lengths come from step.
func pack(t testing.TB, f Form, samples []complex64, streams int, step func() int) []byte {
	var out sink
	w := f.NewWriter(&out, signal.Box{Streams: streams, To: int64(len(samples) / streams)})
	for len(samples) > 0 {
		n := min(len(samples), step())
		if err := w.Write(samples[:n]); err != nil {
			t.Fatal(err)
		}
		samples = samples[n:]
	}
	return out
}

func whole() int { return math.MaxInt }

func noise(random *rand.Rand, n int) []complex64 {
	samples := make([]complex64, n)
	for i := range samples {
		samples[i] = complex64(complex(random.NormFloat64(), random.NormFloat64()))
	}
	return samples
}

func TestAnyStepsGiveOneFormAndAnyRangeReadsBack(t *testing.T) {
	for seed := range uint64(600) {
		f := Forms[seed/200]
		random := rand.New(rand.NewPCG(seed, 1))
		streams, n := 1+random.IntN(3), 1+random.Int64N(1<<random.IntN(13))
		samples := noise(random, streams*int(n))
		stored := pack(t, f, samples, streams, whole)
		if again := pack(t, f, samples, streams, func() int { return random.IntN(300) }); !bytes.Equal(stored, again) || int64(len(stored)) != int64(streams)*f.RowBytes(n) {
			t.Fatalf("seed %d: %d rows of %d gave %d bytes whole, and %d others in steps", seed, streams, n, len(stored), len(again))
		}
		row, all := stored[int64(streams-1)*f.RowBytes(n):], make([]complex64, n)
		f.Unpack(all, row, 0, n)
		if e := relativeError(all, samples[int64(streams-1)*n:]); e > map[Form]float64{Default: 2e-7, 16: 4e-5, 8: 1e-2}[f] {
			t.Fatalf("seed %d: the error is %g", seed, e)
		}
		for range 20 {
			from := random.Int64N(n)
			to := from + 1 + random.Int64N(n-from)
			start, end := f.Span(from, to, n)
			got := make([]complex64, to-from)
			if f.Unpack(got, row[start:end:end], from, n); !slices.Equal(got, all[from:to]) {
				t.Fatalf("seed %d: samples %d to %d of %d differ from the whole row's", seed, from, to, n)
			}
		}
	}
}

func relativeError(got, want []complex64) float64 {
	var difference, norm float64
	for i := range got {
		difference = math.Hypot(difference, cmplx.Abs(complex128(got[i])-complex128(want[i])))
		norm = math.Hypot(norm, cmplx.Abs(complex128(want[i])))
	}
	return difference / norm
}

// The worst block has one number that sets the scale, and all the rest half a step from zero.
func TestTheWorstBlockKeepsTheBoundAtAnyScale(t *testing.T) {
	for exponent := -100; exponent < 127; exponent += 3 {
		peak := float32(math.Ldexp(1.37, exponent))
		samples, got := slices.Repeat([]complex64{complex(peak/(1<<24), -peak/(1<<24))}, Block), make([]complex64, Block)
		samples[exponent&(Block-1)] = complex(0, -peak)
		Default.Unpack(got, pack(t, Default, samples, 1, whole), 0, Block)
		if e := relativeError(got, samples); !(e < 7e-7) {
			t.Errorf("with a peak of %g the error is %g", peak, e)
		}
	}
}

func TestMostRowBytesIsTheGreatestSoFar(t *testing.T) {
	var most int64
	for n := range int64(5 * Block) {
		if most = max(most, Default.RowBytes(n)); Default.MostRowBytes(n) != most {
			t.Fatalf("up to %d samples take at most %d bytes, not %d", n, most, Default.MostRowBytes(n))
		}
	}
}

func TestZerosStayZero(t *testing.T) {
	samples, got := make([]complex64, 2*Block), make([]complex64, 2*Block)
	samples[3] = 1e9
	if Default.Unpack(got, pack(t, Default, samples, 1, whole), 0, 2*Block); slices.ContainsFunc(got[4:], func(x complex64) bool { return x != 0 }) {
		t.Errorf("zeros became %v", got)
	}
}

// Stored rows must mean the same to every later build, on every processor.
func TestTheStoredFormIsFixed(t *testing.T) {
	samples := make([]complex64, 3*Block+5)
	for i := range samples {
		samples[i] = complex(float32(i*i%191-95), float32(i%17-8)/8)
	}
	stored := pack(t, Default, samples, 1, whole)
	Default.Unpack(samples, stored, 0, int64(len(samples)))
	hash := xxh3.Hash128(append(stored, signal.As[byte](samples)...)).Bytes()
	if got := hex.EncodeToString(hash[:]); got != "8fd49d53d9c45cec13be42def989c4a4" {
		t.Errorf("the bytes and what they read as have the hash %s", got)
	}
}

package reference

import (
	"context"
	"errors"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"os"
	"testing"

	"gonum.org/v1/gonum/cmplxs"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func noise(coding signal.Coding, freq, bw float64, nchan, npol int, samples int64) flowtest.Signal {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: coding, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: freq, BWMHz: bw, Rate: math.Abs(bw) * 2e6 / float64(coding.Values()) / float64(nchan),
	}
	s := flowtest.Signal{Meta: m, Data: make([]byte, coding.Bytes(samples)*int64(m.Streams()))}
	_, _ = rand.NewChaCha8([32]byte{byte(samples)}).Read(s.Data)
	if coding.Bits == 32 {
		for i := range len(s.Data) / 4 {
			signal.As[float32](s.Data)[i] = float32(int8(s.Data[4*i]))
		}
	}
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func compute(t *testing.T, args recipe.Args, in flowtest.Signal) (*recipe.Recipe, []complex128) {
	r := must(recipe.Resolve(args, in.Meta, nil))
	return r, must(Compute(t.Context(), r, 0, in.Read, nil))
}

func values(t *testing.T, s flowtest.Signal) []complex128 {
	out := make([]complex128, s.Meta.Samples*int64(s.Meta.Streams()))
	if err := decode(t.Context(), s.Read, s.Meta.Coding, s.Meta.Range(0, s.Meta.Samples), out); err != nil {
		t.Fatal(err)
	}
	return out
}

// store rounds values as a job would store them.
func store(m signal.Meta, values []complex128) flowtest.Signal {
	var out []float32
	for _, v := range values {
		out = append(out, []float32{float32(real(v)), float32(imag(v))}[:m.Coding.Values()]...)
	}
	return flowtest.Signal{Meta: m, Data: signal.As[byte](out)}
}

func relative(got, want []complex128) float64 {
	return cmplxs.Distance(got, want, 2) / cmplxs.Norm(want, 2)
}

func dedisperse(dm float64, edges, reference string) recipe.Args {
	return recipe.Args{Op: recipe.Dedisperse, DMs: []float64{dm}, Edges: edges, Reference: reference}
}

func TestTransformIsTheDFT(t *testing.T) {
	for _, n := range []int64{1, 2, 31, 37, 1000, 1 << 15, 3 * 5 * 7 * 11 * 31, 20011, 2 * 10007} {
		in := noise(signal.ComplexInt8, 0, 1, 1, 1, n)
		x := values(t, in)
		for op, dir := range map[recipe.Op]float64{recipe.FFT: -1, recipe.IFFT: 1} {
			_, got := compute(t, recipe.Args{Op: op}, in)
			for _, k := range []int64{0, 1 % n, n / 3, n / 2, n - 1} {
				var want complex128
				for i, v := range x {
					want += v * cmplx.Rect(1, dir*2*math.Pi*float64(int64(i)*k%n)/float64(n))
				}
				if op == recipe.IFFT {
					got[k] *= complex(float64(n), 0)
				}
				if cmplx.Abs(got[k]-want) > 1e-11*cmplxs.Norm(x, 2) {
					t.Errorf("%s of %d: bin %d is %v, want %v", op, n, k, got[k], want)
				}
				if n <= 2 {
					break
				}
			}
		}
	}
}

// The recipe's chirps and the reference's filter are separate derivations.
func TestFilterAgreesWithChirps(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		m := noise(signal.ComplexInt8, 600.1953125, []float64{400, -400, 1.7}[rng.IntN(3)], []int{7, 1024, 3000}[rng.IntN(3)], 1, 1).Meta
		m.Samples = 1 + rng.Int64N(1<<rng.IntN(34))
		if rng.IntN(3) == 0 {
			m.Dedispersed = &signal.Dedispersion{DM: 56.77, ReferenceMHz: float64(rng.IntN(2)) * 811.1, Constant: recipe.DispersionConstant}
		}
		args := dedisperse(6000*rng.Float64()-3000, recipe.Wrap, []string{"band", "channel", "800.3", "1e9"}[rng.IntN(4)])
		r := must(recipe.Resolve(args, m, nil))
		channel, from := rng.IntN(m.NChan), rng.Int64N(r.Length)
		got := make([]complex128, min(5000, r.Length-from))
		_ = newDispersion(r, 0, channel, 0, r.Length).read(t.Context(), from, got)
		chirp := r.Results[0].Chirps.At(channel)
		for i, h := range got {
			if d := cmplx.Abs(h - chirp.At(from+int64(i), r.Length)); d > 1e-9+2e-15*math.Abs(chirp.A) {
				t.Fatalf("%+v on %+v: channel %d, bin %d differs by %g", args, m, channel, from+int64(i), d)
			}
		}
	}
}

func TestMatchesBasebandTasks(t *testing.T) {
	for name, bw := range map[string]float64{"usb": 16, "lsb": -16} {
		stem := "../../../../shared/samples/synthetic/pulse_" + name
		raw, err := os.ReadFile(stem + ".dada")
		if err != nil {
			t.Skip(err)
		}
		in := noise(signal.ComplexInt8, 1400, bw, 1, 2, 65536)
		for i, v := range signal.As[int16](raw[4096:]) {
			signal.As[int16](in.Data)[i%2*65536+i/2] = v
		}
		r, got := compute(t, dedisperse(10, "", ""), in)
		first, n := r.Results[0].First, int(r.Results[0].Samples)
		if peak := first + int64(cmplxs.MaxAbsIdx(got[:n])); first != 3839 || n != 57792 || peak != 30000 {
			t.Fatalf("%s: %d samples from %d, with the peak at %d", name, n, first, peak)
		}
		want := make([]complex128, 2*n)
		for i, v := range signal.As[complex64](must(os.ReadFile(stem + ".baseband-tasks.c64"))) {
			want[i%2*n+i/2] = complex128(v)
		}
		if e := relative(got, want); e > 3e-7 {
			t.Errorf("%s: off by %g", name, e)
		}
	}
}

func TestDedispersingAgainUndoesTheFirst(t *testing.T) {
	in := noise(signal.ComplexInt8, 400, -8, 4, 1, 1009)
	r, once := compute(t, dedisperse(30, recipe.Wrap, "403"), in)
	_, got := compute(t, dedisperse(7, recipe.Wrap, ""), store(r.Results[0].Meta, once))
	if _, want := compute(t, dedisperse(7, recipe.Wrap, ""), in); relative(got, want) > 1e-7 {
		t.Errorf("off by %g", relative(got, want))
	}
}

func TestRealToneBecomesACentredComplexOne(t *testing.T) {
	const n, bin = 40000, 12345
	in := noise(signal.Float32, 1400, 16, 1, 1, n)
	want := make([]complex128, n/2)
	for i := range n {
		signal.As[float32](in.Data)[i] = float32(math.Cos(2 * math.Pi * bin * float64(i) / n))
		want[i/2] = phasor((bin - n/4) * float64(i/2) / (n / 2))
	}
	if _, got := compute(t, dedisperse(0, recipe.Wrap, ""), in); relative(got, want) > 1e-7 {
		t.Errorf("off by %g", relative(got, want))
	}
}

func TestToneLandsInItsChannel(t *testing.T) {
	for _, bw := range []float64{16, -16} {
		in := noise(signal.Complex64, 1400, bw, 2, 2, 4096)
		clear(in.Data)
		const u = -5.0 / 16 // in input channel 1
		for i := range 4096 {
			signal.As[complex64](in.Data)[2*4096+i] = complex64(phasor(u * float64(i)))
			signal.As[complex64](in.Data)[3*4096+i] = complex64(2i * phasor(u*float64(i)))
		}
		args := dedisperse(0, "", "")
		args.Output, args.Channels, args.Average, args.Products = signal.Filterbank, 16, 512, 4
		r, got := compute(t, args, in)
		want := make([]complex128, 64)
		for c := range 16 {
			if r.Results[0].Meta.ChannelFreq(c) == in.Meta.ChannelFreq(1)+u*in.Meta.ChannelBW() {
				copy(want[4*c:], []complex128{8, 32, 0, complex(bw, 0)}) // 16, with the sideband's sign
			}
		}
		if e := relative(got, want); !(e < 1e-6) {
			t.Errorf("bw %g: got %.2f, want %v", bw, got, want)
		}
	}
}

func TestVerifyInMemoryAndOnDisk(t *testing.T) {
	for _, in := range []flowtest.Signal{noise(signal.ComplexInt8, 1400, 16, 1, 2, 50000), noise(signal.Int8, 1400, -16, 1, 1, 4*10007)} {
		r, want := compute(t, dedisperse(5, recipe.Wrap, ""), in)
		stored := store(r.Results[0].Meta, want)
		j := must(newJob(r, 0, in.Read, nil))
		j.free.Store(0)
		if report := must(j.verify(t.Context(), stored.Read)); report.RelL2 > 4e-8 || report.Err() != nil {
			t.Errorf("on disk: %+v", report)
		}
		signal.As[complex64](stored.Data)[len(want)-1]++
		if report := must(Verify(t.Context(), r, 0, in.Read, nil, stored.Read)); !errors.Is(report.Err(), errs.Corrupt) {
			t.Errorf("one wrong sample: %+v", report)
		}
		signal.As[float32](stored.Data)[0] = float32(math.NaN())
		if _, err := Verify(t.Context(), r, 0, in.Read, nil, stored.Read); !errors.Is(err, errs.Corrupt) {
			t.Errorf("a NaN: %v", err)
		}
		fails := func(context.Context, signal.Box, []byte) error { return errs.Unavailable.Errorf("down") }
		if _, err := Verify(t.Context(), r, 0, fails, nil, stored.Read); !errors.Is(err, errs.Unavailable) {
			t.Errorf("a failed read: %v", err)
		}
	}
}

func TestNarrowResponseIsJudgedAgainstTheInput(t *testing.T) {
	in, h := noise(signal.ComplexInt8, 0, 1, 1, 1, 1000), noise(signal.Float32, 0, 1, 1, 1, 1000)
	h.Meta.Kind = signal.Spectrum
	clear(h.Data)
	signal.As[float32](h.Data)[7] = 3
	r := must(recipe.Resolve(recipe.Args{Op: recipe.Filter}, in.Meta, &h.Meta))
	y := must(Compute(t.Context(), r, 0, in.Read, h.Read))
	y[0]++
	report := must(Verify(t.Context(), r, 0, in.Read, h.Read, store(r.Results[0].Meta, y).Read))
	if want := 1 / (3 * cmplxs.Norm(values(t, in), 2)); math.Abs(report.RelL2/want-1) > 1e-4 {
		t.Errorf("got %g, want %g", report.RelL2, want)
	}
}

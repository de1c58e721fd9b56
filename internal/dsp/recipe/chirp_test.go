package recipe

import (
	"math"
	"math/cmplx"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func voltages(freq, bw float64, nchan int, samples int64) signal.Meta {
	return signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: nchan, NPol: 2,
		FreqMHz: freq, BWMHz: bw, Rate: math.Abs(bw) * 1e6 / float64(nchan), Start: signal.FromMJD(58244, 0),
	}
}

func mustResolve(t testing.TB, args Args, input signal.Meta) *Recipe {
	t.Helper()
	r, err := Resolve(args, input, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// The values were worked out in exact fractions.
func TestChirpCheckValues(t *testing.T) {
	for _, c := range []struct {
		freq, bw, dm, nu float64
		want             complex128
	}{
		{1400, 16, 50, 4, -0.2153799 - 0.9765303i},
		{1400, 16, 50, -4, 0.3247796 - 0.9457897i},
		{1400, -16, 50, 4, 0.3247796 + 0.9457897i},
		{320, 16, 56.77, -7, -0.3308251 - 0.9436921i},
		{600, 400, 56.77, -199, -0.6201758 + 0.7844629i},
	} {
		length := int64(math.Abs(c.bw))
		r := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{c.dm}, Edges: Wrap}, voltages(c.freq, c.bw, 1, length))
		if got := r.Results[0].Chirps.At(0).At((int64(c.nu)+length)%length, length); cmplx.Abs(got-c.want) > 2e-7 {
			t.Errorf("%+v: got %.7f", c, got)
		}
	}
}

func TestTrimmedEdges(t *testing.T) {
	for _, c := range []struct {
		bw, dm     float64
		nchan      int
		reference  string
		head, tail int64
	}{
		{16, 50, 1, Band, 19192, 19523},
		{-16, 50, 1, Band, 19192, 19523},
		{16, -50, 1, Band, 19523, 19192},
		{16, 0, 1, Band, 0, 0},
		{16, 50, 1, "1408", 0, 38714},
		{-16, 50, 4, Band, 4798, 4881},
	} {
		in := voltages(1400, c.bw, c.nchan, 100_000)
		got := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{c.dm}, Reference: c.reference}, in).Results[0]
		if tail := in.Samples - got.First - got.Samples; got.First != c.head || tail != c.tail {
			t.Errorf("%+v: head %d, tail %d", c, got.First, tail)
		}
		if want := in.Start.AddSamples(c.head, in.Rate); got.Meta.Start != want || got.Meta.Samples != got.Samples {
			t.Errorf("%+v: %d samples from %s, want from %s", c, got.Meta.Samples, got.Meta.Start, want)
		}
	}
}

func BenchmarkResolve4096Channels(b *testing.B) {
	for b.Loop() {
		mustResolve(b, Args{Op: Dedisperse, DMs: []float64{500}}, voltages(600, -400, 4096, 1<<24))
	}
}

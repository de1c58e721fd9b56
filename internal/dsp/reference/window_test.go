package reference

import (
	"math"
	"math/cmplx"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The reference and the recipe each work out windows and delays by themselves.
func TestFineChannelsAreTheRecipesSums(t *testing.T) {
	for _, c := range []struct {
		samples          int64
		bw               float64
		channels         int
		edges, reference string
	}{
		{1024, 8, 4, recipe.Wrap, recipe.Band}, {1021, -8, 16, recipe.Wrap, recipe.Channel},
		{1000, 8, 64, recipe.Trim, "1401"}, {900, -8, 32, recipe.Trim, recipe.Channel}, {600, 8, 1024, recipe.Wrap, recipe.Band},
	} {
		in, args := noise(signal.ComplexInt8, 1400, c.bw, 2, 1, c.samples), dedisperse(1, c.edges, c.reference)
		args.Output, args.Channels, args.Average = signal.Filterbank, c.channels, 1
		r, got := compute(t, args, in)
		res, n, x := &r.Results[0], r.Length, values(t, in)
		frame := res.Detection.Frame
		var want []complex128
		for channel := range 2 {
			spectrum := make([]complex128, n)
			copy(spectrum, x[int64(channel)*c.samples:][:c.samples])
			fourier.NewCmplxFFT(int(n)).Coefficients(spectrum, spectrum)
			for fine := range frame {
				chirp, window := res.ChirpOf(channel, fine), res.Detection.Window(fine)
				for at := res.First; at < res.First+res.Samples; at += int64(frame) {
					var mean float64
					for _, quarter := range []float64{0.25, 0.75} {
						var z complex128
						for k, v := range spectrum {
							u := math.Remainder(float64(k)/float64(n), 1)
							if w := window.At(u); w > 0 {
								z += v * chirp.At(int64(k), n) * cmplx.Rect(w/float64(n), 2*math.Pi*u*(float64(at)+quarter*float64(frame)-0.5))
							}
						}
						mean += power(z) / 2
					}
					want = append(want, complex(mean, 0))
				}
			}
		}
		if err := relative(got, want); !(err < 1e-10) {
			t.Errorf("%+v: off by %g", c, err)
		}
	}
}

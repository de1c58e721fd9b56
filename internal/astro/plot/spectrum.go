package plot

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

const spectrumPoints = 2048

// Spectrum draws power against frequency. Of voltages and filterbanks that is the
// band's shape. Of detected power in one channel, and of its transform, it shows
// how that power varies, so that a pulsar stands at its spin frequency.
func Spectrum(ctx context.Context, s Signal) (*Figure, error) {
	measure := s.averageSpectrum
	switch s.Kind {
	case signal.Profile:
		return nil, errs.Invalid.Errorf("%s is a profile, which has no spectrum; leave out --kind", s.Name)
	case signal.Spectrum:
		measure = s.storedSpectrum
	}
	f := &Figure{Title: s.title()}
	power, x, label, err := measure(ctx, f)
	if err != nil {
		return nil, err
	}
	floor := max(slices.Max(known(power))*1e-15, math.SmallestNonzeroFloat32)
	level := max(quantile(power, 0.5), floor)
	for i, v := range power {
		power[i] = 10 * math.Log10(max(v, floor)/level)
	}
	addCurve(f.add(left, bottom, figureWidth-24, 270, label, "Power relative to the median (dB)"), power, x)
	return f, nil
}

// averageSpectrum averages the spectra of frames all along the signal.
func (s Signal) averageSpectrum(ctx context.Context, f *Figure) ([]float64, span, string, error) {
	varying := s.Kind == signal.Filterbank && s.NChan == 1
	points, frames := spectrumPoints, 16.0
	if varying && s.Weights != nil {
		s.Read, s.Gaps = (&weight.Filler{Meta: s.Meta, Samples: s.Read, Weights: s.Weights}).Read, nil
	}
	if varying {
		// A pulsar's harmonics are narrow, so resolution counts for more than averaging.
		s.Kind, s.FreqMHz, s.BWMHz, points, frames = signal.Voltage, 0, 0, 4*spectrumPoints, 1
	}
	// Few long pieces would catch a pulsar's sweep at some frequencies only.
	g := s.newGrid(1024, s.fineChannels(points, float64(s.To-s.From)/frames), points)
	sums, err := s.sums(ctx, g)
	if err != nil {
		return nil, span{}, "", err
	}
	power := make([]float64, g.rows)
	for r := range power {
		power[r] = mean(sums.power[r]) / mean(sums.weights[r])
	}
	x, label := s.band(g)
	if varying && len(power) > 1 {
		power, x.low = power[1:], x.at(1/float64(len(power))) // the mean would dwarf the rest
	}
	f.Caption = fmt.Sprintf("Mean over %s from %v%s", duration(float64(g.to()-g.from)/s.Rate), s.Start.AddSamples(g.from, s.Rate), g.coverage())
	return power, x, label, nil
}

// storedSpectrum averages the bins of a transform, which are in natural order.
func (s Signal) storedSpectrum(ctx context.Context, f *Figure) ([]float64, span, string, error) {
	half := (s.Samples + 1) / 2
	whole, detected := s.To-s.From == s.Samples, s.FromDetected()
	if detected && whole && half > 1 {
		s.From, s.To = 1, half // the rest is the mean, and a mirror image
	}
	if detected || !whole || s.NChan > spectrumPoints/2 || s.Samples < 2 {
		g := s.newGrid(spectrumPoints, 1, 1)
		rows, err := s.power(ctx, g)
		if err != nil {
			return nil, span{}, "", err
		}
		f.Caption = fmt.Sprintf("Bins %d to %d of all channels, %d to a point%s", g.from, g.to(), g.width, g.coverage())
		step := s.Rate / float64(s.Samples)
		return rows[0], span{(float64(g.from) - 0.5) * step, (float64(g.to()) - 0.5) * step}, "Frequency (Hz)", nil
	}
	// Each channel's negative frequencies come before its positive ones. Only those within its
	// width are drawn, which for the transform of real samples are the positive ones.
	bins := max(1, int64(float64(s.Samples/2)/max(1, s.oversampling())))
	starts := []int64{s.Samples - bins, 0}
	if s.FreqMHz != 0 && s.Mirrored() {
		starts = []int64{0}
	}
	// Points hold equal numbers of bins, so a few bins at a channel's edges may be left over.
	most := int64(spectrumPoints / len(starts) / s.NChan)
	width := (bins + most - 1) / most
	drawn := bins / width * width
	channels := make([][]float64, s.NChan)
	for _, from := range starts {
		if from > 0 {
			from += bins - drawn
		}
		s.From, s.To = from, from+drawn
		g := s.newGrid(int(drawn/width), 1, s.NChan)
		rows, err := s.power(ctx, g)
		if err != nil {
			return nil, span{}, "", err
		}
		for c, row := range rows {
			channels[c] = append(channels[c], row...)
		}
		f.Caption = fmt.Sprintf("%d bins, %d to a point%s", s.Samples, g.width, g.coverage())
	}
	// Each point of the curve takes the nearest that was measured.
	covered := float64(drawn) / float64(s.Samples) * 2 * s.oversampling() // of a channel's width
	var power []float64
	for _, measured := range channels {
		points := make([]float64, min(int(math.Round(float64(len(measured))/covered)), 2*spectrumPoints))
		for i := range points {
			at := (float64(i) + 0.5) / float64(len(points)) / covered
			if len(starts) == 2 {
				at -= (1/covered - 1) / 2
			}
			points[i] = measured[max(0, min(int(at*float64(len(measured))), len(measured)-1))]
		}
		if s.BWMHz < 0 {
			slices.Reverse(points)
		}
		power = append(power, points...)
	}
	x, label := s.band(grid{fine: int(s.Samples) / (3 - len(starts))})
	return power, x, label, nil
}

package plot

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestEmptyBinsDrawNoPedestal(t *testing.T) {
	// The second sub-integration has three of its eight bins, and the first lacks one channel's last.
	valid := func(stream int, i int64) float64 {
		if i > 10 || i == 7 && stream == 1 {
			return 0
		}
		return 1
	}
	m := signal.Meta{Kind: signal.Profile, Coding: signal.Float32, Samples: 16, Bins: 8, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 2, Rate: 8, Folded: 1.375}
	s := formula(m, func(stream int, i int64) complex128 { return complex(valid(stream, i)*float64(1+2*stream), 0) })
	weights := formula(m, func(stream int, i int64) complex128 { return complex(100*valid(stream, i), 0) })
	s.Weights = func(ctx context.Context, box signal.Box, dst []float32) error {
		return weights.Read(ctx, box, signal.As[byte](dst))
	}
	byBand, byTime, err := s.fold(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for bin, power := range columnMeans(byBand.means()) {
		if power != 2 || math.IsNaN(byTime[1][bin]) != (bin > 2) {
			t.Errorf("bin %d has power %g in all, and %g in the last sub-integration", bin, power, byTime[1][bin])
		}
	}
}

func TestAGapInVoltagesIsNotDrawnAsADip(t *testing.T) {
	gap := signal.Gap{Streams: 1, From: 150, To: 300}
	s := formula(voltages(1000, 1, 1), func(_ int, i int64) complex128 {
		if i >= gap.From && i < gap.To {
			return 0
		}
		return 2
	})
	s.Gaps = func(context.Context, signal.Box) ([]signal.Gap, error) { return []signal.Gap{gap}, nil }
	rows, err := s.power(t.Context(), s.newGrid(10, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	for column, power := range rows[0] {
		if math.IsNaN(power) != (column == 2) || math.Abs(power-4) > 1e-9 {
			t.Errorf("column %d has power %g", column, power)
		}
	}
}

// weighed gives a signal the weights of a formula.
func weighed(s Signal, weight func(stream int, i int64) float64) Signal {
	weights := formula(s.Meta, func(stream int, i int64) complex128 { return complex(weight(stream, i), 0) })
	s.Weights = func(ctx context.Context, box signal.Box, dst []float32) error {
		return weights.Read(ctx, box, signal.As[byte](dst))
	}
	return s
}

// snrOf returns the signal-to-noise in a figure's caption.
func snrOf(t *testing.T, f *Figure, err error) (snr float64) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(f.Caption, "S/N ")
	if _, err := fmt.Sscanf(rest, "%g", &snr); err != nil {
		t.Fatalf("%q: %v", f.Caption, err)
	}
	return snr
}

func TestASearchFindsNoBurstAtTheEdgeOfAGap(t *testing.T) {
	const channels, steps = 40, 1 << 15 // more than are read together
	for name, weight := range map[string]func(int, int64) float64{
		"little weight": func(_ int, i int64) float64 { return map[bool]float64{true: 0.05, false: 1}[i/2000 == 5] },
		"weak channels": func(stream int, i int64) float64 {
			return map[bool]float64{true: 0, false: 1}[i/2000 == 5 && stream < 30]
		},
	} {
		for _, burst := range []float64{0, 20} {
			m := voltages(steps, channels, 16)
			m.Kind, m.Coding, m.Rate, m.Dedispersed = signal.Filterbank, signal.Float32, 1000, &signal.Dedispersion{DM: 1, Constant: 4149}
			var valid float64
			for stream := range channels {
				valid += weight(stream, 11_000)
			}
			s := weighed(formula(m, func(stream int, i int64) complex128 {
				w, height := weight(stream, i), 0.0
				if w == 0 {
					return 0
				} else if i == 11_000 {
					height = burst / math.Sqrt(valid)
				}
				return complex(float64(100+stream)*(1+0.01*(height+gauss(stream, i)/math.Sqrt(w))), 0)
			}), weight)
			other := s
			other.Dedispersed = &signal.Dedispersion{DM: 2, Constant: 4149}
			f, err := Search(t.Context(), "trial", []Signal{s, other})
			if snr := snrOf(t, f, err); math.Abs(snr-max(burst, 4)) > 2+burst/10 || burst > 0 && !strings.Contains(f.Caption, "% of it in a gap, at 1970-01-01T00:00:11.0005Z") {
				t.Errorf("with %s, and a burst of S/N %g: %s", name, burst, f.Caption)
			}
		}
	}
}

func TestNearlyEmptyBinsAreNoPulse(t *testing.T) {
	// Some bins have little of either channel, and some little of one.
	weight := func(stream int, i int64) float64 {
		return map[bool]float64{true: 0.5, false: 50}[i/50 == 3 || i/50 == 5 && stream == 1]
	}
	m := signal.Meta{Kind: signal.Profile, Coding: signal.Float32, Samples: 512, Bins: 512, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 2, Rate: 512, Folded: 1}
	for _, pulse := range []float64{0, 30} {
		f, err := Profile(t.Context(), weighed(formula(m, func(stream int, i int64) complex128 {
			return complex(100+map[int64]float64{400: pulse / 10}[i]+gauss(stream, i)/math.Sqrt(weight(stream, i)), 0)
		}), weight))
		if snr := snrOf(t, f, err); math.Abs(snr-max(pulse, 3)) > 2+pulse/10 {
			t.Errorf("with a pulse of S/N %g: %s", pulse, f.Caption)
		}
	}
}

func TestAGapThatSweepsAcrossABandpassIsNoBurst(t *testing.T) {
	// The gap's edges take 900 steps to cross the one channel, whose power slopes from 0.8 to 1.2.
	valid := func(i int64) (low, high float64) {
		if i < 6000 {
			return max(0, min(float64(i-4000)/900, 1)), 1
		}
		return 0, min(float64(i-6000)/900, 1)
	}
	weight := func(_ int, i int64) float64 { low, high := valid(i); return high - low }
	for _, burst := range []float64{0, 20} {
		m := voltages(1<<14, 1, 16)
		m.Kind, m.Coding, m.Rate, m.Dedispersed = signal.Filterbank, signal.Float32, 62500, &signal.Dedispersion{DM: 300, Constant: 4149}
		s := weighed(formula(m, func(_ int, i int64) complex128 {
			low, high := valid(i)
			if low == high {
				return 0
			}
			return complex((0.8+0.2*(low+high))*(1+0.04*(map[int64]float64{4300: burst}[i]+gauss(0, i))/math.Sqrt(high-low)), 0)
		}), weight)
		other := s
		other.Dedispersed = &signal.Dedispersion{DM: 301, Constant: 4149}
		f, err := Search(t.Context(), "trial", []Signal{s, other})
		if snr := snrOf(t, f, err); math.Abs(snr-max(burst, 4)) > 2+burst/10 {
			t.Errorf("with a burst of S/N %g: %s", burst, f.Caption)
		}
	}
}

func TestAShortSweepOfVoltagesAcrossABandpassIsNoBurst(t *testing.T) {
	// The noise's power slopes from 0.5 to 1.5 across the band, which a gap's edges cross in 16 steps.
	const samples, columns, bands = 1 << 20, 1 << 8, 1 << 8
	m := voltages(samples, 1, 16)
	m.Dedispersed = &signal.Dedispersion{DM: 85, Constant: 1 / 2.41e-4}
	gap := signal.Gap{Streams: 1, From: 400_000, To: 500_000, Inherited: true, Swept: true}
	delay := func(mhz float64) float64 { return m.Dedispersed.Constant * m.Dedispersed.DM / (mhz * mhz) }
	x, fft := make([]complex128, samples), fourier.NewCmplxFFT(bands)
	for from := 0; from < samples; from += bands {
		frame := x[from:][:bands]
		for k := range frame {
			u := fft.Freq(k)
			arrived := int64(from) + bands/2 + int64(m.Rate*(delay(m.FreqMHz+u*m.BWMHz)-delay(m.FreqMHz)))
			if arrived < gap.From || arrived >= gap.To {
				frame[k] = complex(gauss(0, int64(from+k)), gauss(1, int64(from+k))) * complex(math.Sqrt(1+u), 0)
			}
		}
		fft.Sequence(frame, frame)
	}
	s := formula(m, func(_ int, i int64) complex128 { return x[i] })
	s.Gaps = func(context.Context, signal.Box) ([]signal.Gap, error) { return []signal.Gap{gap}, nil }
	highest := func(g grid) float64 {
		e, err := s.excess(t.Context(), g)
		if err != nil {
			t.Fatal(err)
		}
		best := bestBoxcar(e.values, widestPulse(len(e.values)))
		return noiseOf(e.values).series(e.values).snr(best.first, best.count)
	}
	if split, whole := highest(s.newSearchGrid(columns)), highest(s.newGrid(columns, 1, 1)); split > 5 || whole < 15 {
		t.Errorf("the highest S/N is %.1f in a search's bands, and %.1f in the whole band", split, whole)
	}
	// A long sweep is levelled instead, and without gaps there is nothing to level.
	long := s.newSearchGrid(4 * columns)
	if s.Gaps = nil; long.fine != 1 || s.newSearchGrid(columns).fine != 1 {
		t.Errorf("a long sweep has %d bands, and a signal without gaps %d", long.fine, s.newSearchGrid(columns).fine)
	}
}

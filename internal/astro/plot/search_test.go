package plot

import (
	"errors"
	"math"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// gauss is unit noise that depends only on its arguments.
func gauss(stream int, i int64) float64 {
	return rand.New(rand.NewPCG(uint64(stream), uint64(i))).NormFloat64()
}

func TestAPulseIsCentredAndMeasured(t *testing.T) {
	const bins = 1024
	profile := func(height float64, pulses ...[2]int) (values []float64) {
		for i := range bins {
			values = append(values, 100+gauss(0, int64(i)))
			for _, p := range pulses {
				if (i-p[0]+bins)%bins < p[1] {
					values[i] += height
				}
			}
		}
		return values
	}
	for _, c := range []struct {
		values     []float64
		snr        float64
		middle     int
		few, count int // bins shown
	}{
		{profile(10, [2]int{1020, 9}), 30, 0, 25, 100},
		{profile(2, [2]int{100, 400}), 40, 300, bins, bins},
		{profile(10, [2]int{200, 16}, [2]int{700, 6}), 40, 208, 1000, bins},
		{profile(0), 3, 512, bins, bins},
	} {
		p := findPulse(c.values, 0)
		first, count := p.window(c.values, true)
		off := math.Remainder(float64(first+count/2-c.middle), bins)
		if math.Abs(p.snr-c.snr) > 1.5+0.1*c.snr || math.Abs(off) > 1+float64(p.count)/8 || count < c.few || count > c.count {
			t.Errorf("%+v in %d bins from %d: want S/N %g about bin %d, in %d to %d bins", p, count, first, c.snr, c.middle, c.few, c.count)
		}
	}
}

func TestPolarisationIsTheSameHoweverItIsStored(t *testing.T) {
	// Of a total of 100, Q is 30, U is 40 and V is -20.
	for name, c := range map[string]struct {
		bw       float64
		header   map[string]string
		products [4]float64
	}{
		"linear":   {16, nil, [4]float64{65, 35, 20, -10}},
		"lower":    {-16, nil, [4]float64{65, 35, 20, 10}},
		"sky sign": {-16, map[string]string{signal.SkySignKey: "1"}, [4]float64{65, 35, 20, -10}},
		"circular": {16, map[string]string{"FD_POLN": "CIRC"}, [4]float64{40, 60, 15, 20}},
		"Stokes":   {-16, map[string]string{"STATE": "Stokes"}, [4]float64{100, 30, 40, -20}},
	} {
		m := voltages(128, 3, c.bw)
		m.Kind, m.Coding, m.NPol, m.Bins, m.Header = signal.Profile, signal.Float32, 4, 64, c.header
		s := formula(m, func(stream int, i int64) complex128 {
			return complex(float64(50+stream)+0.1*gauss(stream, i)+map[int64]float64{7: c.products[stream%4]}[i%64], 0)
		})
		p, err := s.polarisation(t.Context(), foldedPulse{boxcar: boxcar{first: 7, count: 1}, bins: 64})
		if err != nil {
			t.Fatal(err)
		}
		if got := [4]float64{p.total[7], p.linear[7], p.circular[7], p.angle[7]}; math.Abs(got[0]-1)+math.Abs(got[1]-0.5)+math.Abs(got[2]+0.2) > 0.01 ||
			!(math.Abs(got[3]-26.57) < 0.5) || !math.IsNaN(p.angle[30]) {
			t.Errorf("%s: got %v, and an angle of %g in the noise", name, got, p.angle[30])
		}
	}
}

func TestASearchFindsAPulseAtItsDMAndTimeOnAnyAxes(t *testing.T) {
	var signals []Signal
	for dm := range 5 {
		m := voltages(int64(5000-20*dm), 1, 16)
		m.Kind, m.Coding, m.Rate, m.Dedispersed = signal.Filterbank, signal.Float32, 1000, &signal.Dedispersion{DM: float64(dm * dm), Constant: 4149}
		m.Start = m.Start.AddSamples(int64(10*dm), m.Rate)
		signals = append(signals, formula(m, func(_ int, i int64) complex128 {
			height := 0.0
			if at := i + int64(10*dm); at >= 3000 && at < 3004 {
				height = 10 / (1 + math.Abs(float64(dm-3)))
			}
			return complex(50+height+gauss(dm, i), 0)
		}))
	}
	f, err := Search(t.Context(), "trial", signals)
	if err != nil || !regexp.MustCompile(`S/N (1[89]|2[01])\.\d at DM 9, 4 ms wide, at 1970-01-01T00:00:03.002Z`).MatchString(f.Caption) {
		t.Errorf("got %+v, %v", f, err)
	}
	late := signals[1]
	late.Start = late.Start.AddSeconds(10)
	for _, bad := range [][]Signal{nil, signals[:1], {signals[0], signals[0]}, {signals[0], late}} {
		if _, err := Search(t.Context(), "trial", bad); !errors.Is(err, errs.Invalid) {
			t.Errorf("%d signals that make no search gave %v", len(bad), err)
		}
	}
}

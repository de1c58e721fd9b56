package tempo2

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// A predictor for a sliver of the band, in short segments, stands for tempo2's own phase.
func TestAPredictorFollowsTempo2AcrossTheBandAndTheScan(t *testing.T) {
	t.Parallel()
	const common = pulsar + "TZRSITE @\nTZRFRQ 0\nUNITS TDB\nBINARY ELL1\nTASC 60370.38\n"
	for name, c := range map[string]struct {
		par       string
		low, high float64
	}{
		"a close binary in a low, wide band": {strings.Replace(common, "DM 3", "DM 40", 1) + "A1 0.1\nPB 0.15\n", 40, 80},
		"an orbit shorter than a segment":    {common + "A1 0.05\nPB 0.005\n", 1300, 1500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			predictor, err := predict(t, c.par, scan, c.low, c.high)
			if err != nil {
				t.Fatal(err)
			}
			for _, mhz := range []float64{c.low + 1, (c.low + c.high) / 2} {
				sliver, _, errRun := run(t.Context(), c.par, fmt.Sprintf("gbt 60370.52 60370.5285 %g %g 12 2 100", mhz-0.001, mhz+0.001))
				own, errOwn := polyco.ParsePredictor(sliver, mhz)
				blocks, err := polyco.ParsePredictor(predictor, mhz)
				if err := cmp.Or(errRun, errOwn, err); err != nil {
					t.Fatal(err)
				}
				for _, b := range own {
					_, want := b.Phase(0)
					for _, used := range blocks {
						if _, got := used.Phase(b.Mid.Sub(used.Mid)); math.Abs(b.Mid.Sub(used.Mid)) < used.Span/2 && !(math.Abs(math.Remainder(got-want, 1)) < 1e-4) {
							t.Errorf("at %g MHz and %v the phase is %.5f, want %.5f", mhz, b.Mid, got, want)
						}
					}
				}
			}
		})
	}
}

func TestAPhaseThatNoPredictorFollowsIsRefused(t *testing.T) {
	t.Parallel()
	short := scan
	short.To = short.From
	if _, err := predict(t, pulsar+"TZRSITE gbt\nTZRFRQ 1400\nGLEP_1 60370.5208\nGLPH_1 0.005\n", short, 1399, 1401); err == nil || !strings.Contains(err.Error(), "misses the ephemeris") {
		t.Errorf("a step in phase gave %v", err)
	}
}

func TestAnErrorAfterWhichTempo2CarriesOnIsAnError(t *testing.T) {
	t.Parallel()
	needTempo2(t)
	_, err := Predict(t.Context(), polyco.Attempt{Par: "P1 0.001\n" + pulsar, Pred: "gbt 60370.52 60370.521 1399 1401 12 2 1200", Within: 1})
	if err == nil || !strings.Contains(err.Error(), "Error: Tempo2 used frequencies") {
		t.Errorf("got %v", err)
	}
}

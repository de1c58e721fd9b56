package tempo2

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const timed = pulsar + "TZRSITE @\nTZRFRQ 0\nUNITS TDB\n"

func wantSamePhases(t *testing.T, par, plain string) {
	t.Helper()
	first, last := phases(t, par)
	wantFirst, wantLast := phases(t, plain)
	if !(math.Abs(math.Remainder(first-wantFirst, 1)) < 1e-4 && math.Abs(math.Remainder(last-wantLast, 1)) < 1e-4) {
		t.Errorf("the phases are %.5f and %.5f, want %.5f and %.5f", first, last, wantFirst, wantLast)
	}
}

// The scan is from MJD 60370.5208 to 60370.5278.
func TestAScanAtTheEdgeOfADMXRangeHasOneDM(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ranges, plain string }{
		"a range round one arrival": {"DMX_1 0.02\nDMXR1_1 60370.52429\nDMXR2_1 60370.52431\n", "DMX_1 0.02\nDMXR1_1 60370\nDMXR2_1 60371\n"},
		"two that meet, and nearly agree": {
			"DMX_1 -0.0105\nDMXR1_1 60360\nDMXR2_1 60370.522\nDMX_2 -0.01\nDMXR1_2 60370.522\nDMXR2_2 60380\n", "DMX_2 -0.01\nDMXR1_2 60370\nDMXR2_2 60371\n",
		},
		"mostly in one that is 0":   {"DMX_1 0\nDMXR1_1 60360\nDMXR2_1 60370.5275\nDMX_2 0.0005\nDMXR1_2 60370.5275\nDMXR2_2 60372\n", ""},
		"one that ends just before": {"DMX_1 0.02\nDMXR1_1 60360\nDMXR2_1 60370.5205\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantSamePhases(t, timed+c.ranges, timed+c.plain)
		})
	}
}

func TestAScanThatIsGivenTwoDMsIsRefused(t *testing.T) {
	t.Parallel()
	const ranges = "DMX_1 0\nDMXR1_1 60360\nDMXR2_1 60370.522\nDMX_2 0.001\nDMXR1_2 60370.522\nDMXR2_2 60380\n"
	if _, err := predict(t, timed+ranges, scan, 149, 151); err == nil || !strings.Contains(err.Error(), "DMX_0001 to that of DMX_0002") {
		t.Errorf("got %v", err)
	}
}

// The arrival is in the scan, but after the range that most of the scan is in.
func TestAMovedEdgeLeavesPhaseZeroWhereItWas(t *testing.T) {
	t.Parallel()
	par := strings.Replace(pulsar, "TZRMJD 55000.1", "TZRMJD 60370.527", 1) + "TZRSITE gbt\nTZRFRQ 800\nUNITS TDB\n"
	got, _ := phases(t, par+"DMX_1 0.02\nDMXR1_1 60360\nDMXR2_1 60370.526\n")
	plain, _ := phases(t, par)
	if late := 250 * 0.02 / 2.41e-4 / (1400 * 1400); math.Abs(math.Remainder(plain-got-late, 1)) > 1e-4 {
		t.Errorf("the range delays the scan's start by %.5f of a turn, want %.5f", plain-got, late)
	}
}

func TestAFoldTakesTheDMOfItsOwnNight(t *testing.T) {
	t.Parallel()
	m := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, NChan: 1, NPol: 1, Samples: 1 << 26, Rate: 16e6, FreqMHz: 350, BWMHz: -16,
		Start: scan.From, Header: map[string]string{"TELESCOPE": "gbt"},
	}
	for terms, want := range map[string]float64{
		"": 3, "DMX_1 0.02\nDMXR1_1 60360\nDMXR2_1 60380\n": 3.02, "DMX_1 0.02\nDMXR1_1 60300\nDMXR2_1 60320\n": 3,
		"DM1 -0.01\nDMEPOCH 59640\n": 2.98,
	} {
		predictor, err := predict(t, timed+terms, scan, 342, 358)
		if err != nil {
			t.Fatal(err)
		}
		args := recipe.Args{Op: recipe.Dedisperse, Par: timed + terms, Predictor: predictor}
		r, err := recipe.Resolve(args, m, nil)
		if err != nil {
			t.Fatal(err)
		}
		// The Earth's motion changes the DM by up to a part in 10,000.
		if got := r.Results[0].Meta.Dedispersed.DM; math.Abs(got-want) > 4e-4 || terms == "" && got != want {
			t.Errorf("with %q the DM is %v, want %v", terms, got, want)
		}
		if name := r.Name(0, "", "scan", "", nil); !slices.Contains(args.ProfileNames("", "scan", "", nil), name) {
			t.Errorf("with %q the result is called %s", terms, name)
		}
	}
}

// The second position and motion are the first's, turned about the equinox by the obliquity.
func TestAMotionInTheOtherFrameIsTheSameMotion(t *testing.T) {
	t.Parallel()
	const equatorial, ecliptic = "RAJ 10:12:33.4\nDECJ 53:07:02.3\n", "ELONG 133.36098632\nELAT 38.75527668\n"
	const byEquator, byEcliptic = "PMRA 30\nPMDEC -40\n", "PMELONG 44.915953\nPMELAT -21.967184\n"
	rest := strings.Replace(timed, "RAJ 18:00:02.2\nDECJ -24:00:37.7\n", "", 1)
	wantSamePhases(t, byEcliptic+equatorial+rest, equatorial+byEquator+rest)
	wantSamePhases(t, ecliptic+byEquator+rest, ecliptic+byEcliptic+rest)
}

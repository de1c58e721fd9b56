package tempo2

import (
	"math"
	"strings"
	"testing"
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
		"two that meet": {
			"DMX_1 0.02\nDMXR1_1 60360\nDMXR2_1 60370.522\nDMX_2 -0.01\nDMXR1_2 60370.522\nDMXR2_2 60380\n", "DMX_2 -0.01\nDMXR1_2 60370\nDMXR2_2 60371\n",
		},
		"mostly in one that is 0":   {"DMX_1 0\nDMXR1_1 60360\nDMXR2_1 60370.5275\nDMX_2 0.02\nDMXR1_2 60370.5275\nDMXR2_2 60372\n", ""},
		"one that ends just before": {"DMX_1 0.02\nDMXR1_1 60360\nDMXR2_1 60370.5205\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantSamePhases(t, timed+c.ranges, timed+c.plain)
		})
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

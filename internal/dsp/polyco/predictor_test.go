package polyco

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const predictor = `ChebyModelSet 1 segments
ChebyModel BEGIN
PSRNAME J0900-4500
SITENAME pks
TIME_RANGE 59000.5 59000.53125
FREQ_RANGE 1432 1368
DISPERSION_CONSTANT -14000000
NCOEFF_TIME 4
NCOEFF_FREQ 4
COEFFS -400000000001.000004 0.5 0.25
 0.125
COEFFS 1728000 0.5 0
 0
COEFFS 3 0 0
 0
COEFFS 5e-1 0 0
 1
ChebyModel END
`

func TestAPredictorIsItsChebyshevSeries(t *testing.T) {
	const mhz, y = 1384, 0.5
	blocks, err := ParsePredictor(predictor, mhz)
	if err != nil {
		t.Fatal(err)
	}
	b := blocks[0]
	if b.Mid != signal.FromMJD(59000, 44550) || b.Span != 2700 || Predictor(blocks) != predictor {
		t.Fatalf("got %+v", b)
	}
	term := func(n, x float64) float64 { return math.Cos(n * math.Acos(x)) }
	for x := -1.0; x <= 1; x += 0.0625 {
		want := -0.250001 + (0.5*y+0.25*term(2, y)+0.125*term(3, y))/2 + (864000+0.5*y)*x + 1.5*term(2, x) + (0.25+term(3, y))*term(3, x) - 14e6/(mhz*mhz)
		whole, fraction := b.Phase(1350 * x)
		if got := float64(whole+1e11) + fraction; math.Abs(got-want) > 1e-9 {
			t.Errorf("at %g the phase is %.10f, want %.10f", x, got, want)
		}
		at, period := b.NearestTurn(1350 * x)
		if _, next := b.Phase(at + period); math.Abs(math.Remainder(next, 1)) > 1e-9 || math.Abs(at-1350*x) > 0.501*period {
			t.Errorf("near %g s, a turn of %g s begins at %g", 1350*x, period, at)
		}
	}
}

func TestBadPredictors(t *testing.T) {
	for _, change := range [][2]string{
		{predictor, ""}, {predictor, example}, {"1 seg", "2 seg"}, {"END\n", "END\nmore"}, {"ChebyModel END\n", ""}, {"1432", "1380"}, {"1432", "1368"},
		{"59000.53125", "59000.5"}, {"59000.5 59000.53125", "57753.99 57754.01"}, {"TIME 4", "TIME 99"}, {"FREQ 4", "FREQ 3"}, {"1728000", "-1728000"}, {"5e-1", "NaN"},
	} {
		if _, err := ParsePredictor(strings.Replace(predictor, change[0], change[1], 1), 1400); !errors.Is(err, errs.Invalid) {
			t.Errorf("with %.30q: %v", change[1], err)
		}
	}
}

func TestEphemerides(t *testing.T) {
	e, _ := ParseEphemeris("# DM 1\nC DM 2\r\nf0 11.1 1\nDM\t6.79D+01 1 0.1\nDM1 3\n")
	if dm, err := e.DM(); dm != 67.9 {
		t.Errorf("the DM is %g, %v", dm, err)
	}
	for _, text := range []string{"", example, predictor, "F0 1\nDM inf\n", "F0 641,92\nDM 1\n"} {
		if _, err := ParseEphemeris(text); !errors.Is(err, errs.Invalid) {
			t.Errorf("%.30q: %v", text, err)
		}
	}
}

func TestLinesThatEndInCarriageReturnsAreRefusedAsSuch(t *testing.T) {
	for _, text := range []string{"PSRJ J0900-4500\rF0 1\rDM 2\r", "F0 1\rDM 2\r\n"} {
		if _, err := ParseEphemeris(text); !errors.Is(err, errs.Invalid) || !strings.Contains(fmt.Sprint(err), "carriage returns") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

// requests returns the arguments of tempo2 for the first attempt at a lone pulsar's predictor.
func requests(t *testing.T, site string, from, to signal.Time) ([]string, error) {
	t.Helper()
	attempts, err := understood(t, lonePulsar).Attempts(site, Scan{From: from, To: to, Tolerance: 1e-3}, 1368, 1432)
	if err != nil {
		return nil, err
	}
	return attempts[0].Runs(), nil
}

func TestNoSegmentOfAPredictorIsEmpty(t *testing.T) {
	from := signal.FromMJD(60000, 120)
	runs, err := requests(t, "gbt", from, from.AddSeconds(840)) // which with its margins is one step
	if err != nil || runs[0] != "gbt 60000.000000 60000.012477 1368 1432 12 2 1200" {
		t.Errorf("got %q, %v", runs, err)
	}
}

func TestRequestsNameOneSiteThatTempo2Knows(t *testing.T) {
	at := signal.FromMJD(60000, 0)
	for site, want := range map[string]string{"Murriyang": "parkes ", "jbroach": "jbroach ", "k": "fast ", "DE601": "DE601 ", "": "", "x 1 2": "", "-f": ""} {
		if got, err := requests(t, site, at, at); !strings.HasPrefix(strings.Join(got, ""), want) || (err != nil) != (want == "") {
			t.Errorf("for %q: %q, %v", site, got, err)
		}
	}
}

func TestNoRequestSpansALeapSecond(t *testing.T) {
	const midnight = 57754 // which the leap second of 2016 came before
	for _, c := range []struct {
		from, to float64 // seconds after that
		runs     int
	}{{60, 61, 1}, {0, 1, 1}, {-30, -5, 1}, {-5000, -100, 1}, {-3000, 3000, 2}, {-0.5, 0.5, 2}} {
		from, to := signal.FromMJD(midnight, c.from), signal.FromMJD(midnight, c.to)
		requests, err := requests(t, "gbt", from, to)
		if err != nil || len(requests) != c.runs {
			t.Fatalf("%+v: %q, %v", c, requests, err)
		}
		var days []float64
		for _, request := range requests {
			var first, last float64
			if _, err := fmt.Sscanf(request, "gbt %f %f", &first, &last); err != nil || first < midnight && last >= midnight {
				t.Errorf("%+v: %q spans the leap second (%v)", c, request, err)
			}
			days = append(days, first, last)
		}
		if days[0] > mjdOf(from) || days[len(days)-1] < mjdOf(to) {
			t.Errorf("%+v: %q do not cover it", c, requests)
		}
	}
	if blocks, err := ParsePredictor(predictor+predictor, 1400); len(blocks) != 2 {
		t.Errorf("two predictors gave %d blocks, %v", len(blocks), err)
	}
}

func FuzzParsePredictor(f *testing.F) {
	f.Add(predictor, 0.5)
	f.Fuzz(func(t *testing.T, text string, x float64) {
		blocks, err := ParsePredictor(text, 1400)
		if (err == nil) != (len(blocks) > 0) || err != nil && !errors.Is(err, errs.Invalid) {
			t.Fatalf("%d blocks and %v", len(blocks), err)
		}
		for _, b := range blocks {
			if _, fraction := b.Phase(x * b.Span); math.Abs(x) < 1 && !(fraction >= 0 && fraction < 1) {
				t.Errorf("the fraction is %g", fraction)
			}
		}
		if again, _ := ParsePredictor(Predictor(blocks), 1400); len(again) != len(blocks) {
			t.Errorf("%d blocks read back as %d", len(blocks), len(again))
		}
	})
}

func FuzzParseEphemeris(f *testing.F) {
	f.Add("PSRJ J0900-4500\nF0 640.1 1\nDM 1.25D1\n")
	f.Fuzz(func(t *testing.T, text string) {
		e, err := ParseEphemeris(text)
		if dm, dmErr := e.DM(); err != nil && !errors.Is(err, errs.Invalid) || dmErr == nil && !(math.Abs(dm) < 1e15) {
			t.Fatalf("a DM of %g, and %v", dm, err)
		}
	})
}

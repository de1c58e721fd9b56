package signal

import (
	"math/rand/v2"
	"testing"
)

func parseTime(t *testing.T, text string) (at Time) {
	t.Helper()
	if err := at.UnmarshalText([]byte(text)); err != nil {
		t.Fatal(err)
	}
	return at
}

func TestTimeCountsLeapSeconds(t *testing.T) {
	start := parseTime(t, "2016-12-31T23:59:58.5Z")
	for i, text := range []string{"2016-12-31T23:59:58.5Z", "2016-12-31T23:59:59.5Z", "2016-12-31T23:59:60.5Z", "2017-01-01T00:00:00.5Z"} {
		at := start.AddSamples(int64(i), 1)
		if at.String() != text || at != parseTime(t, text) || at.Sub(start) != float64(i) || FromMJD(at.MJD()) != at {
			t.Errorf("%d s after %v is %v, and %g s later; want %s", i, start, at, at.Sub(start), text)
		}
	}
	// TAI - UTC was 10 s in 1972, and has been 37 s since 2017.
	from, to := parseTime(t, "1972-01-01T00:00:00"), parseTime(t, "2020-01-01T00:00:00")
	if leaps := to.Sub(from) - float64(to.Unix-from.Unix); leaps != 27 || DaySeconds(57753) != 86401 || DaySeconds(57754) != 86400 {
		t.Errorf("%g leap seconds, and days of %d and %d s", leaps, DaySeconds(57753), DaySeconds(57754))
	}
	for _, text := range []string{"2017-12-31T23:59:60Z", "2016-12-31T23:58:60Z", "2016-12-31T23:59:61Z"} {
		if err := new(Time).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%s was taken for a time", text)
		}
	}
}

func TestMovingATimeNearALeapSecondCanBeUndone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		from := Time{Unix: leapMidnights[r.IntN(len(leapMidnights))] - 2}.AddSamples(r.Int64N(32), 8)
		n := r.Int64N(64) - 32
		to := from.AddSamples(n, 8)
		if to.Sub(from) != float64(n)/8 || to.AddSamples(-n, 8) != from || parseTime(t, to.String()) != to || n > 0 && to.UTC().Before(from.UTC()) {
			t.Fatalf("%d eighths of a second after %v is %v", n, from, to)
		}
	}
}

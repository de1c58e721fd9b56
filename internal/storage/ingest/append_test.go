package ingest

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// scan has a rate at which a second is not a whole number of samples.
func scan() signal.Meta {
	return signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1000, NChan: 1, NPol: 1, Rate: 835937.5, Start: signal.FromMJD(60370, 0),
		Header: map[string]string{"SOURCE": "B1937+21", "TELESCOPE": "Parkes", "RA": "19:39:38.5", "DEC": "21:34:59", "FD_POLN": "LIN"}}
}

// appendTo returns the number that the first of some new samples would get.
func appendTo(stored, added signal.Meta) (int64, error) {
	var base, next version.Record
	base.Meta, base.Ingest, next.Ingest = stored, new(version.Ingest), new(version.Ingest)
	err := follow(&next, &base, api.IngestRequest{Meta: added}, nil)
	return next.Ingest.Base, err
}

func TestAnAppendKeepsItsSamplesTimesOrIsRefused(t *testing.T) {
	const refused, end = -1, 1000 / 835937.5
	for seconds, want := range map[float64]int64{
		2: 1671875, 2 + 1e-9: 1671875, end: 1000, end - 5e-10: 1000,
		1: refused, 2 + 2e-8: refused, end - 1e-7: refused, end + 1e-7: refused,
	} {
		added := scan()
		added.Start = added.Start.AddSeconds(seconds)
		got, err := appendTo(scan(), added)
		if want == refused && (!errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "--start")) || want != refused && got != want {
			t.Errorf("a scan %.10f s later begins at sample %d, %v", seconds, got, err)
		}
	}
}

func TestAnAppendKeepsItsSourceOrIsRefused(t *testing.T) {
	for _, c := range []struct {
		key, value string
		refused    bool
	}{
		{"SOURCE", "J1939+2134", false}, {"SOURCE", "", false}, {"SOURCE", "unknown", false}, {"TELESCOPE", "PKS", false}, {"RA", "294.9105", false},
		{"SOURCE", "J1909-3744", true}, {"SOURCE", "B1937+21_R", true}, {"TELESCOPE", "GBT", true}, {"RA", "19:49:38.5", true}, {"DEC", "21:44:59", true},
		{"FD_POLN", "CIRC", true}, {"STATE", "Stokes", true},
	} {
		added := scan()
		added.Start, added.Header[c.key] = signal.Time{}, c.value
		if _, err := appendTo(scan(), added); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "--header "+c.key+"=") {
			t.Errorf("with %s %q: %v", c.key, c.value, err)
		}
	}
}

// An earlier release stored zeros for what a DADA header left out of a dedispersion.
func TestADedispersionThatWasStoredWithOnlyItsDM(t *testing.T) {
	stored := scan()
	stored.FreqMHz, stored.Dedispersed = 1400, &signal.Dedispersion{DM: 71}
	for d, want := range map[signal.Dedispersion]struct{ restores, follows bool }{
		{DM: 71, Constant: recipe.DispersionConstant}:                     {true, true},
		{DM: 71, Constant: recipe.DispersionConstant, ReferenceMHz: 1400}: {true, false},
		{DM: 71, Constant: 4148.808}:                                      {true, false},
		{DM: 72, Constant: recipe.DispersionConstant}:                     {false, false},
	} {
		source := scan()
		source.FreqMHz, source.Dedispersed, source.Start = 1400, &d, signal.Time{}
		if _, err := appendTo(stored, source); mayRestore(stored, source) != want.restores || (err == nil) != want.follows {
			t.Errorf("%+v: restores %v, and its append gives %v", d, mayRestore(stored, source), err)
		}
	}
}

func TestOnlyAReferenceThatWasLeftOutRestoresAsTheBandsCentre(t *testing.T) {
	const centre = 1400
	for _, c := range []struct {
		was, is  float64
		restores bool
	}{{0, centre, true}, {0, 1392, false}, {1408, 1408, true}, {1408, centre, false}} {
		for _, constant := range []float64{0, recipe.DispersionConstant} {
			stored, source := scan(), scan()
			stored.FreqMHz, source.FreqMHz = centre, centre
			stored.Dedispersed = &signal.Dedispersion{DM: 71, Constant: constant, ReferenceMHz: c.was}
			source.Dedispersed = &signal.Dedispersion{DM: 71, Constant: recipe.DispersionConstant, ReferenceMHz: c.is}
			if mayRestore(stored, source) != c.restores {
				t.Errorf("%+v, stored with the constant %g, is the other way", c, constant)
			}
		}
	}
}

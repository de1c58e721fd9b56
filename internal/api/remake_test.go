package api

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAResultIsRemadeOnlyAsItWasMade(t *testing.T) {
	made := &Provenance{Release: Release, Input: signal.Ref{Name: "raw", Version: 3}, InputChecksum: "a", Response: signal.Ref{Name: "h", Version: 1}, ResponseChecksum: "b"}
	made.Request.DMs, made.Request.Key = []float64{5, 20, 30}, "once"
	made.InputDigest = HiddenDigest(made.Request.Args, &Signal{}, &Signal{})
	s := Signal{Name: "x", Version: 1, Made: made, Created: time.Unix(100, 0), Expires: time.Unix(160, 0)}
	checksums := map[string]string{"raw": "a", "h": "b"}
	describe := func(ref signal.Ref) (Signal, error) { return Signal{Checksum: checksums[ref.Name]}, nil }
	expect := func(dms ...float64) {
		t.Helper()
		r, err := s.RemakeRequest(describe)
		if err != nil || !slices.Equal(r.DMs, dms) || r.Input != "raw@3" || r.Response != "h@1" || r.Into != "x" || r.Key != "" || r.Keep != 0 {
			t.Errorf("the request is %+v, %v", r, err)
		}
	}
	expect(5, 20, 30) // as for a search, whose one result has them all
	made.Release, made.Result = "", 1
	expect(20)
	for _, checksums = range []map[string]string{{"raw": "c", "h": "b"}, {"raw": "a", "h": "c"}} {
		if _, err := s.RemakeRequest(describe); !errors.Is(err, errs.Conflict) {
			t.Errorf("with the checksums %v, the error is %v", checksums, err)
		}
	}
}

func TestAProfileIsRemadeWithItsEphemeris(t *testing.T) {
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 1 << 16, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6,
		Start: signal.FromMJD(60370, 43200), Header: map[string]string{"SOURCE": "B1919+21"}}
	r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, Par: "PSR B1919+21\nF0 44\nDM 0\nRM 33\n",
		Polyco: "1919+21 1-Mar-24 120000.00 60370.5 0.0 0.0 -7.0\n1000.25 44.0 t 60 1 1400\n0.0\n"}, input, nil)
	if err != nil {
		t.Fatal(err)
	}
	s := Signal{Name: "x", Meta: r.Results[0].Meta, Made: &Provenance{Release: Release, Input: signal.Ref{Name: "raw", Version: 1}, Request: JobRequest{Args: r.Args}}}
	again, err := s.RemakeRequest(func(signal.Ref) (Signal, error) { return Signal{Meta: input}, nil })
	if err != nil || !reflect.DeepEqual(again.Args, r.Args) {
		t.Errorf("it is remade with\n%+v (%v), and was made with\n%+v", again.Args, err, r.Args)
	}
}

func TestAPaddedResultOfRelease020IsRemadeWithItsJobsPadding(t *testing.T) {
	input := Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 1 << 16, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}}
	made := &Provenance{Input: signal.Ref{Name: "raw", Version: 1}}
	made.Request.Args = recipe.Args{Op: recipe.Dedisperse, DMs: []float64{2, 300}, Edges: recipe.Pad}
	whole, err := recipe.Resolve(made.Args(), input.Meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	s := Signal{Meta: whole.Results[0].Meta, Made: made}
	if r, err := s.RemakeRequest(func(signal.Ref) (Signal, error) { return input, nil }); err != nil || r.Length != whole.Length || len(r.DMs) != 1 {
		t.Errorf("the request is %+v, %v; want one DM and the length %d", r, err, whole.Length)
	}
}

package api

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAResultIsRemadeOnlyAsItWasMade(t *testing.T) {
	made := &Provenance{Release: Release, Input: signal.Ref{Name: "raw", Version: 3}, InputChecksum: "a", Response: signal.Ref{Name: "h", Version: 1}, ResponseChecksum: "b"}
	made.Request.DMs, made.Request.Key = []float64{5, 20, 30}, "once"
	s := Signal{Name: "x", Version: 1, Made: made, Created: time.Unix(100, 0), Expires: time.Unix(160, 0)}
	checksums := map[string]string{"raw": "a", "h": "b"}
	describe := func(ref signal.Ref) (Signal, error) { return Signal{Checksum: checksums[ref.Name]}, nil }
	expect := func(dms ...float64) {
		t.Helper()
		r, err := s.RemakeRequest(describe)
		if err != nil || !slices.Equal(r.DMs, dms) || r.Input != "raw@3" || r.Response != "h@1" || r.Into != "x" || r.Key != "" || r.Keep != 60 {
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

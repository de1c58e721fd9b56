package api

import (
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestOutsidersSeeOnlyAResultsShapeAndBand(t *testing.T) {
	public := signal.Meta{Kind: signal.Profile, Samples: 64, NChan: 2, NPol: 4, Bins: 32, FreqMHz: 1400, BWMHz: 16}
	result := Signal{Meta: public, Made: &Provenance{}}
	result.Rate, result.Folded, result.Start.Unix = 32/0.0057, 0.01, 5
	result.Header, result.Dedispersed = map[string]string{"RM_REMOVED": "12345"}, &signal.Dedispersion{DM: 30}
	if seen := result.ForOutsiders().Meta; !reflect.DeepEqual(seen, public) {
		t.Errorf("they see %+v", seen)
	}
}

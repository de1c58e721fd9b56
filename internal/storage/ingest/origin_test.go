package ingest

import (
	"cmp"
	"maps"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func headed(settings string) signal.Meta {
	m := signal.Meta{Header: map[string]string{}}
	for setting := range strings.FieldsSeq(settings) {
		key, value, _ := strings.Cut(setting, "=")
		m.Header[key] = value
	}
	return m
}

func TestAJoinGoesByWhatKeysMeanAndLendsNone(t *testing.T) {
	const refused = "refused"
	for _, c := range [][3]string{
		{"FD_POLN=LIN", "BASIS=Circular", refused},
		{"FD_POLN=CIRC", "", refused},
		{"FD_HAND=-1", "", refused},
		{"RM_REMOVED=100", "", refused},
		{"FD_SANG=-45", "FD_SANG=45", refused},
		{"FD_SANG=45", "", "FD_SANG=45"},
		{"FD_POLN=LIN", "FD_POLN=RL", ""},
		{"FD_POLN=LIN", "", ""},
		{"FD_POLN=LIN", "FD_POLN=LINEAR", "FD_POLN=LIN"},
		{"FD_POLN=LIN", "BASIS=Linear", "FD_POLN=LIN BASIS=Linear"},
		{"FD_HAND=+1 FD_SANG=-45", "FD_HAND=1 FD_SANG=-45.0", "FD_HAND=+1 FD_SANG=-45"},
		{"RM_REMOVED=0 OBSERVER=Ann", "", "RM_REMOVED=0 OBSERVER=Ann"},
	} {
		a, b := api.Signal{Meta: headed(c[0])}, api.Signal{Meta: headed(c[1])}
		got, err := sharedHeader([]api.Signal{a, b})
		_, reversed := sharedHeader([]api.Signal{b, a})
		if (err != nil) != (c[2] == refused) || (err == nil) != (reversed == nil) || err == nil && !maps.Equal(got, headed(c[2]).Header) {
			t.Errorf("%q and %q give %v, %v, and reversed %v; want %q", c[0], c[1], got, err, reversed, c[2])
		}
	}
}

func TestAnAppendMayLackAKeyButNotChangeWhatItMeans(t *testing.T) {
	for _, c := range [][3]string{
		{"FD_POLN=CIRC FD_HAND=-1", "", ""},
		{"FD_POLN=LIN FD_HAND=1", "BASIS=Linear FD_HAND=+1", ""},
		{"FD_POLN=LIN", "BASIS=Circular", "BASIS"},
		{"FD_POLN=LIN", "FD_POLN=RL", "FD_POLN"},
		{"", "RM_REMOVED=100", "RM_REMOVED"},
		{"RM_REMOVED=100", "", "RM_REMOVED"},
	} {
		if got := cmp.Or(otherOrigin(headed(c[0]), headed(c[1])), unremoved(headed(c[0]), api.IngestRequest{Meta: headed(c[1]), FromFile: true})); got != c[2] {
			t.Errorf("%q after %q differs in %q, want %q", c[1], c[0], got, c[2])
		}
	}
}

package trust_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func TestACallerLeavesItsCatalogOnlyForALaterRestore(t *testing.T) {
	own := trust.Origin{Founding: 7, Restored: 5}
	for caller, admitted := range map[string]bool{"": true, "7-0": true, "7-5": true, "7-9": true, "8-4": true, "8-5": false, "8-9": false, "0-5": false} {
		if err := own.Admit(caller); (err == nil) != admitted {
			t.Errorf("a caller of %q got %v", caller, err)
		}
	}
}

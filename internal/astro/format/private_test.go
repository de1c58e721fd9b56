package format

import (
	"maps"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestAProjectMayBeNamedUnset(t *testing.T) {
	f := fields{values: map[string]string{api.ProjectKey: "Unset", "OBS_ID": "unset"}}
	if kept := f.descriptive(nil); !maps.Equal(kept, map[string]string{api.ProjectKey: "Unset"}) {
		t.Errorf("the header keeps %q", kept)
	}
}

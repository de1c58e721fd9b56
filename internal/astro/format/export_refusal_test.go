package format

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestPowerThatNoJobCouldHaveMadeIsNotExportedAsSuch(t *testing.T) {
	refused := func(e Export, name string) {
		t.Helper()
		if _, err := e.Write(t.Context(), filepath.Join(t.TempDir(), name)); !errors.Is(err, errs.Invalid) {
			t.Errorf("%s of %+v: got %v, want a refusal", name, e.Meta.Coding, err)
		}
	}
	for _, coding := range []signal.Coding{signal.Complex64, signal.Int8} {
		for _, name := range []string{"x.fil", "x.sf", "x.dat"} {
			e := detected(signal.Filterbank, 2, 64)
			e.Meta.Coding = coding
			refused(e, name)
		}
	}
	e, _ := folded(t, nil, recipe.Args{Period: 1})
	e.Meta.Bins = 0
	refused(e, "x.ar")
}

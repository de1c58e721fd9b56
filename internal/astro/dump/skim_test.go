package dump

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestASkimFindsEveryCut(t *testing.T) {
	for size := range int64(len(sample)) {
		if _, err := Skim(bytes.NewReader(sample), size); !errors.Is(err, errs.Invalid) {
			t.Errorf("%d of %d bytes gave %v", size, len(sample), err)
		}
	}
	if head, err := Skim(bytes.NewReader(sample), int64(len(sample))); err != nil || head.Signal.Name != "x" {
		t.Errorf("the whole gave %+v: %v", head, err)
	}
}

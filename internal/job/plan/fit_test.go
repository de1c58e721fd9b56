package plan

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// In a partial cut, the admitter may grant nodes that the submitting node can't see.
func TestAGrantOfNodesOutOfSightSaysToTryAgain(t *testing.T) {
	s, err := New(evenJob.on(machines(16), Transpose))
	if err != nil {
		t.Fatal(err)
	}
	alternatives, err := s.Alternatives(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.Fit(alternatives, 0, []int{99}); !errors.Is(err, errs.Unavailable) {
		t.Errorf("got %v", err)
	}
}

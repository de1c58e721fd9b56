package main

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestStatusCountsOneVersionInTheSingular(t *testing.T) {
	var h api.StorageHealth
	var text strings.Builder
	for range 2 {
		h.Weakened, h.Unsealed.Versions = h.Weakened+1, h.Unsealed.Versions+1
		describeMargins(&text, &h)
	}
	for _, want := range []string{"1 version lacks some of its files", "in 1 version of a recording.", "2 versions lack some of their files", "in 2 versions of recordings."} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("there is no %q in:\n%s", want, &text)
		}
	}
}

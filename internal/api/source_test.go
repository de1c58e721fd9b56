package api

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestASourceStaysText(t *testing.T) {
	of := func(source string) *Signal {
		return &Signal{Name: "scan", Meta: signal.Meta{Header: map[string]string{"SOURCE": source}}}
	}
	for source, want := range map[string]string{"B1937+21": "B1937+21/scan", " Crab $(x) *.. ": "Crab $(x) *../scan"} {
		if got, err := ExpandInto("{source}/{}", of(source)); got != want || err != nil {
			t.Errorf("%q gave %q: %v", source, got, err)
		}
	}
	for _, source := range []string{"", "unknown", ".", "..", " ..", "../x", "/etc/x", "a/b", `a\b`, "{}", "{pulsar}", "a\nb", "a\x00"} {
		if got, err := ExpandSource("par/{source}/x", of(source)); !errors.Is(err, errs.Invalid) {
			t.Errorf("%q gave %q: %v", source, got, err)
		}
	}
}

package main

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
)

func TestAnEmbargoWithNoOwnerSaysSo(t *testing.T) {
	var text strings.Builder
	describeAccess(&text, []client.Embargo{{Signal: "raw:1f", Access: client.Access{Project: "P"}}})
	if !strings.HasSuffix(text.String(), "on an unknown owner's raw:1f\n") {
		t.Errorf("it is described as %q", text.String())
	}
}

package main

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// Package unmetered works only if it is initialised before etcd's packages.
func TestStartingRegistersNoMetricsOfLibraries(t *testing.T) {
	families, err := prometheus.DefaultGatherer.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if name := family.GetName(); !strings.HasPrefix(name, "go_") && !strings.HasPrefix(name, "process_") {
			t.Errorf("%s was registered, which slows the start of every command", name)
		}
	}
}

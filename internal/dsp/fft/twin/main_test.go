package main

import (
	"bytes"
	"os"
	"testing"
)

func TestTwinsAreCurrent(t *testing.T) {
	files, err := twins("..")
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d kernel files: %v", len(files), err)
	}
	for path, want := range files {
		if got, _ := os.ReadFile(path); !bytes.Equal(got, want) {
			t.Errorf("%s is stale: run go generate ./internal/dsp/fft", path)
		}
	}
}

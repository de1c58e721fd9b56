package fft_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
)

func TestOtherWidths(t *testing.T)       { ffttest.OtherWidths(t, "") }
func TestOlderProcessors(t *testing.T)   { ffttest.OlderProcessors(t, "InPlace|RowMatches") }
func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }

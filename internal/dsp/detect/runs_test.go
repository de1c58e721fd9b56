package detect

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
)

func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }

package detect

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
)

func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }

func TestOtherWidths(t *testing.T) { ffttest.OtherWidths(t, "Reference|Gap|Self|Parts|Weights") }

// Equal terms round the same way, as those of a steady tone do.
func TestTheLongestRunOfEqualPowersKeepsItsDigits(t *testing.T) {
	for i := range 200 {
		power, sums := float32(1+float64(i)/201), make([][4]float32, 1)
		p := Planes{Frames: mostRun, Products: 4, Values: slices.Repeat([]float32{power}, 4*PlaneLength(mostRun))}
		if p.sumRuns(sums, 0, []int32{mostRun}); math.Abs(float64(sums[0][3]/mostRun/power)-1) > 2e-6 {
			t.Fatalf("%d powers of %.9g have a mean of %.9g", mostRun, power, sums[0][3]/mostRun)
		}
	}
}

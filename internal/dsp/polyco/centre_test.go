package polyco

import (
	"math"
	"testing"
)

func TestACentredPredictorGivesTheSamePhases(t *testing.T) {
	const text = "ChebyModelSet 1 segments\nChebyModel BEGIN\nPSRNAME J0900-4500\nSITENAME pks\nTIME_RANGE 60370.49 60370.51\nFREQ_RANGE 1800 200\n" +
		"DISPERSION_CONSTANT -9e6\nNCOEFF_TIME 2\nNCOEFF_FREQ 4\nCOEFFS 1234567890123.123456789 0.7 -2D-1\n 0.03\n# a comment\nCOEFFS 76032 0.01 0.02\n0.005\nChebyModel END\n"
	at := func(text string, mhz float64) Block {
		blocks, err := ParsePredictor(text, mhz)
		if err != nil {
			t.Fatal(err)
		}
		return blocks[0]
	}
	for _, centre := range []float64{300, 1000, 1700} {
		b := at(text, centre)
		centred := Predictor([]Block{{Text: b.CentredOn(centre)}})
		for _, mhz := range []float64{centre - 90, centre, centre + 50} {
			old, moved := at(text, mhz), at(centred, mhz)
			whole, fraction := old.Phase(500)
			newWhole, newFraction := moved.Phase(500)
			if out := float64(newWhole-whole) + newFraction - fraction; math.Abs(out) > 1e-9 || moved.band[0]+moved.band[1] != 2*centre {
				t.Errorf("centred on %g MHz, it is for %v, and out by %g turns at %g", centre, moved.band, out, mhz)
			}
		}
	}
}

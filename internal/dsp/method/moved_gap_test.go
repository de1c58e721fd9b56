package method_test

import (
	"errors"
	"math"
	"math/cmplx"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

func TestAGapThatAResponseDelaysGivesNoWrongWeights(t *testing.T) {
	const samples, delay = 1 << 14, 1000
	gap := signal.Gap{Streams: 1, From: 5000, To: 5500}
	in, turns := scan(1, samples, gap), make([]complex64, samples)
	for bin := range turns {
		turns[bin] = complex64(cmplx.Rect(1, -2*math.Pi*float64(bin)*delay/samples))
	}
	response := flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: samples, NChan: 1, NPol: 1}, Data: signal.As[byte](turns)}
	r, err := recipe.Resolve(recipe.Args{Op: recipe.Filter}, in.Meta, &response.Meta)
	if err == nil {
		err = r.SetGaps(in.readGaps)
	}
	if err != nil {
		t.Fatal(err)
	}
	made := step{r, []flowtest.Signal{in.Signal, response}}.run(t)
	filled := (gap.From + gap.To) / 2
	empty := filled + delay
	if x := signal.As[complex64](made.Data); cmplx.Abs(complex128(x[empty])) > 1e-4 || cmplx.Abs(complex128(x[filled])) < 1e-2 {
		t.Fatalf("the gap did not move: there is %v in its old place and %v in its new", x[filled], x[empty])
	}
	if err := weight.Apply(t.Context(), made.Meta, made.readGaps, made.Meta.Range(empty, empty+1), []float32{1}); !errors.Is(err, errs.Invalid) {
		t.Errorf("the weight of an empty sample was given, with %v", err)
	}
}

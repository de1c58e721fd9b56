package search_test

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

func TestASearchBearsACarrierBesideManyDropouts(t *testing.T) {
	r := record(1, 2, bursts...)
	values := signal.As[int8](r.Data)
	for i := range len(values) / 2 {
		sin, cos := math.Sincos(0.2 * math.Pi * float64(i)) // at 400.2 MHz, with six times the noise's power
		for part, v := range []float64{35 * cos, 35 * sin} {
			if values[2*i+part] = int8(max(-127, min(float64(values[2*i+part])+math.Round(v), 127))); i%640 < 16 {
				values[2*i+part] = 0
			}
		}
	}
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange, a.ZapBand, a.ZapBy = "0:100:1", "400.19:400.21", recipe.ByFilter }))
	out := r.run(t, job, usualShape)
	check(t, r.verify(t, job, out.Results[0]))
	if left, rows := zap.Report(job, out.Proofs)[0], rowsOf(t, out.Results[0]); left.Share > 0.05 || len(rows) != len(bursts) {
		t.Errorf("of %d bursts it lists %+v, and leaves out %v", len(bursts), rows, left)
	}
}

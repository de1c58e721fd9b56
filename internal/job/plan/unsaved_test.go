package plan

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

func TestALongJobIsNotLeftToATransposeHoweverQuick(t *testing.T) {
	for cpu, want := range map[float64]string{100: method.Transpose, 100_000: method.Subbands} {
		j := job{log2: 28, width: 2, cpu: cpu, detected: true, place: even}
		r := j.on(machines(8), "")
		r.Stages = func(name string, shape flow.Shape) ([]flow.Stage, error) {
			j := j
			if name == method.Subbands {
				j.cpu *= 20
			}
			return j.stages(name, shape)
		}
		if c := choose(t, r); c.Method != want {
			t.Errorf("a job of %.0f s is by %s, not %s", c.Seconds, c.Method, want)
		}
	}
}

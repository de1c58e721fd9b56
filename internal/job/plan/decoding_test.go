package plan

import (
	"slices"
	"testing"
)

func TestDecodingIsPricedOnce(t *testing.T) {
	wireOf := func(c Choice) (bytes int64) {
		for _, stage := range c.Stages {
			bytes += stage.Predicted.WireBytes
		}
		return bytes
	}
	for _, method := range []string{Transpose, Blocks} {
		r := evenJob.on(machines(16), method)
		r.Placement, r.SecondCopy = Stay, Sent
		whole := choose(t, r)
		var extra int64
		for k := range r.Pieces {
			if p := &r.Pieces[k]; k%4 == 0 {
				for source := range 9 { // the first is the decoder itself
					p.Sources = append(p.Sources, (p.Nodes[0]+source)%16)
				}
				extra += 8 * p.Bytes
			}
		}
		degraded := choose(t, r)
		more := float64(wireOf(degraded)-wireOf(whole)) / float64(extra)
		if degraded.Seconds < 1.05*whole.Seconds || more < 0.9 || more > 1.1 || !slices.Equal(degraded.Nodes, whole.Nodes) {
			t.Errorf("%s: %.2f s against %.2f, with %.2f times the bytes of the sources", method, degraded.Seconds, whole.Seconds, more)
		}
	}
}

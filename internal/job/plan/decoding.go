package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// solvePass is what decoding costs a core for each byte of its sources, as if it were bytes through a socket.
const solvePass = 0.1

// decoding is what it takes to make those pieces of an input whose homes are out. Slices are in bytes by node, and nil if there are none.
type decoding struct{ made, received, sent []float64 }

func newDecoding(c *cluster, pieces []Piece) (d decoding) {
	for _, p := range pieces {
		decoder, up := c.index[p.Nodes[0]]
		if len(p.Sources) == 0 || !up {
			continue
		}
		if d.made == nil {
			d = decoding{make([]float64, len(c.nodes)), make([]float64, len(c.nodes)), make([]float64, len(c.nodes))}
		}
		d.made[decoder] += float64(p.Bytes)
		for _, id := range p.Sources {
			if source, up := c.index[id]; up && source != decoder {
				d.received[decoder] += float64(p.Bytes)
				d.sent[source] += float64(p.Bytes)
			}
		}
	}
	return d
}

// decodingIn returns that which falls in a stage. Decoders cache what they make, so only the first to read the input pays.
func (plan *layoutPlan) decodingIn(s int) decoding {
	if s != slices.IndexFunc(plan.stages, func(st flow.Stage) bool { return st.ReadBytes > 0 }) {
		return decoding{}
	}
	return plan.input.decoding
}

// addTo adds a node's part to what it does for others.
func (d *decoding) addTo(w *work, i int) {
	if d.made != nil {
		w.read, w.written = w.read+d.sent[i], w.written+d.made[i]
		w.sent, w.received, w.overhead = w.sent+d.sent[i], w.received+d.received[i], w.overhead+solvePass*d.received[i]
	}
}

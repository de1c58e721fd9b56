package transpose

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

const (
	// packSeconds is the time to pack or unpack a sample, with its seal and its sum.
	packSeconds = 0.8e-9
	// columnSeconds is the time for each sample and each doubling of a column.
	columnSeconds = 0.09e-9
)

// exchange carries some series, each a matrix, between the tasks that hold its
// panels and those that hold its bands. The column transforms are part of it: a
// step sends or receives a panel of x, and the other end sees rows of z, the
// twiddled transforms of the columns.
//
// A tile holds the packed blocks of one panel and one band, series by series and
// row by row. If streams are whole then z is x, and it stays in the task.
type exchange struct {
	*matrix
	id     int // the stage that sends it, unless streams are whole
	series int
	coding signal.Coding // of the panels that are sent
}

// newExchange returns an exchange for the next step to send.
func (p *program) newExchange(m *matrix, series int, c signal.Coding) *exchange {
	return &exchange{m, len(p.phases) + 1, series, c}
}

func (x *exchange) tileBytes(panel, band int) int { return x.series * x.height(band) * x.packed(panel) }

// end is one task's end of an exchange.
type end struct {
	*task
	x            *exchange
	first, count int // of its columns
	peers        int
	tileBytes    func(peer int) int
	bytes        int // of all its tiles
}

func (t *task) panelEnd(x *exchange) end {
	first, width := x.panels.span(t.part)
	if !t.whole {
		t.spend(x.series*x.rows*width, packSeconds+columnSeconds*math.Log2(float64(x.rows)))
	}
	return end{t, x, first, width, x.bands.parts(), func(band int) int { return x.tileBytes(t.part, band) },
		x.series * x.carried * x.packed(t.part)}
}

func (t *task) bandEnd(x *exchange) end {
	rows := x.height(t.part)
	if !t.whole {
		t.spend(x.series*rows*x.panels.total, packSeconds)
	}
	return end{t, x, 0, x.panels.total, x.panels.parts(), func(panel int) int { return x.tileBytes(panel, t.part) },
		x.series * rows * fft.CeilDiv(x.panels.total, fft.Block) * fft.PackedBytes}
}

func (e end) outbox() [][]byte {
	return e.keep(e.peers, e.bytes, func() []int {
		sizes := make([]int, e.peers)
		for peer := range sizes {
			sizes[peer] = e.tileBytes(peer)
		}
		return sizes
	})
}

func (e end) inbox() *inbox {
	return e.need(flow.Need{Stage: e.x.id, From: e.group * e.peers, To: (e.group + 1) * e.peers, Tile: e.part}, e.bytes)
}

// ready returns an error if the work should stop, or a tile has been emptied.
func (e end) ready(in *inbox) error {
	for peer, tile := range in.tiles {
		if len(tile) != e.tileBytes(peer) {
			return proof.Failed("a tile is missing")
		}
	}
	return e.ctx.Err()
}

// enter credits (with sign 1) or debits (-1) a sum over part of a series. Each
// series has its own account, or a strong one would hide damage to a weak one.
func (e end) enter(sign complex128, series int, sum complex128, energy float64) {
	e.ledger.Credit(uint64(e.unit)<<32|uint64(series)<<8|uint64(e.x.id), sign*sum, energy)
}

// hold returns the memory in which a whole series passes from step to step.
func (t *task) hold(x *exchange) func(series int) []byte {
	each := int(x.coding.Bytes(int64(x.panels.total)))
	if _, ok := t.held[x]; !ok {
		if t.held == nil {
			t.held = map[*exchange][]byte{}
		}
		t.held[x] = t.scratch(x.series * each)
	}
	memory := t.held[x]
	return func(series int) []byte { return nth(memory, series, each) }
}

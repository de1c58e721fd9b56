package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// batchSamples is how much of a panel is transformed at a time, in the level-2 cache.
const batchSamples = 1 << 15

// batches returns a function that visits the panel a few blocks of columns at a
// time, with working space for them that stays in cache.
func (e end) batches() func(visit func(work []fft.Vec, at, columns int)) {
	rows := e.x.rows
	most := fft.Block * min(max(1, batchSamples/(rows*fft.Block)), fft.CeilDiv(e.count, fft.Block))
	work := e.vecs(most / fft.Lanes * rows)
	return func(visit func([]fft.Vec, int, int)) {
		for at := 0; at < e.count && e.ctx.Err() == nil; at += most {
			columns := min(most, e.count-at)
			visit(work[:fft.CeilDiv(columns, fft.Block)*fft.Block/fft.Lanes*rows], at, columns)
		}
	}
}

// sendPanels returns a function that sends the task's panel of one series, which
// fill must write row by row.
func (t *task) sendPanels(x *exchange) func(series int, fill func(panel []byte) error) error {
	if t.whole {
		held := t.hold(x)
		return func(series int, fill func([]byte) error) error { return fill(held(series)) }
	}
	e, rows, size := t.panelEnd(x), x.rows, int(x.coding.Bytes(1))
	tiles, panel, batches := e.outbox(), t.scratch(rows*e.count*size), e.batches()
	return func(series int, fill func([]byte) error) error {
		if err := fill(panel); err != nil {
			return err
		}
		plan, w, total := x.columns(), x.weights(), 0.0
		segments := e.segments(tiles, series)
		batches(func(work []fft.Vec, at, columns int) {
			used := fft.CeilDiv(columns, fft.Lanes)
			fft.Load(work[:used*rows], panel[at*size:], x.coding, e.count, columns)
			clear(work[used*rows:])
			for i := range used {
				strip, column := nth(work, i, rows), e.first+at+i*fft.Lanes
				sum, energy := w.strip(strip, column)
				e.enter(1, series, sum, energy)
				total += energy
				plan.Forward(strip)
				plan.Twiddle(strip, int64(column), w.size, false)
			}
			fft.Pack(segments, at/fft.Block*fft.PackedBytes, work, x.order())
		})
		if err := t.ctx.Err(); err != nil {
			return err
		}
		// This bounds the spectrum of any row that the panels can add up to.
		return proof.Finite(total * float64(x.panels.parts()) * float64(x.panels.total))
	}
}

// segments returns a panel's rows of one series.
func (e end) segments(tiles [][]byte, series int) [][]byte {
	segments := make([][]byte, e.x.carried)
	for row := range segments {
		band, index := e.x.place(row)
		segments[row] = nth(tiles[band], series*e.x.height(band)+index, e.x.packed(e.part))
	}
	return segments
}

// panelReceiver gives a task its panel of each series.
type panelReceiver struct {
	// get returns a series' panel, row by row. It is valid until its slot is used again.
	get func(series, slot int) ([]complex64, error)
	// settle must be called once for each panel, before it is changed. The ledger
	// covers whatever happened to it up to then.
	settle func(series int, panel []complex64)
}

func (t *task) receivePanels(x *exchange, slots int) panelReceiver {
	if t.whole {
		held := t.hold(x)
		return panelReceiver{
			func(series, _ int) ([]complex64, error) { return signal.As[complex64](held(series)), nil },
			func(int, []complex64) {},
		}
	}
	e, rows := t.panelEnd(x), x.rows
	in, panels, batches := e.inbox(), t.numbers(slots*rows*e.count), e.batches()
	get := func(series, slot int) ([]complex64, error) {
		if err := e.ready(in); err != nil {
			return nil, err
		}
		plan, panel, segments := x.columns(), nth(panels, slot, rows*e.count), e.segments(in.tiles, series)
		batches(func(work []fft.Vec, at, columns int) {
			fft.Unpack(work, x.order(), segments, at/fft.Block*fft.PackedBytes)
			used := fft.CeilDiv(columns, fft.Lanes)
			for i := range used {
				plan.Twiddle(nth(work, i, rows), int64(e.first+at+i*fft.Lanes), x.weights().size, true)
				plan.Inverse(nth(work, i, rows))
			}
			fft.Store(panel[at:], work[:used*rows], e.count, columns)
		})
		return panel, t.ctx.Err()
	}
	return panelReceiver{get, func(series int, panel []complex64) {
		sum, energy := x.weights().panel(panel, e.first)
		e.enter(-1, series, sum, energy)
	}}
}

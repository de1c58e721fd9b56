package transpose

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/fft"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
	"github.com/kestrel-ridge/chirpdb/internal/transform/proof"
)

var batchSamples = 1 << 15

const (
	// packSeconds is the time to pack or unpack a sample, with its seal and its sum.
	packSeconds = 0.6e-9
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

// packed returns the bytes of one row of a panel.
func (x *exchange) packed(panel int) int {
	_, width := x.panels.span(panel)
	return ceilDiv(width, fft.Block) * fft.PackedBytes
}

// segment returns one row of one series, in the tile of its band.
func (x *exchange) segment(tile []byte, panel, series, row int) []byte {
	first, rows := x.bands.span(row / x.bands.width)
	return nth(tile, series*rows+row-first, x.packed(panel))
}

func (x *exchange) tileBytes(panel, band int) int {
	_, rows := x.bands.span(band)
	return x.series * rows * x.packed(panel)
}

// end is one task's end of an exchange.
type end struct {
	*task
	x            *exchange
	first, count int // of its columns or rows
	peers        int
	tileBytes    func(peer int) int
	bytes        int // of all its tiles
}

func (t *task) panelEnd(x *exchange) end {
	first, width := x.panels.span(t.part)
	if !t.whole {
		t.spend(x.series*x.bands.total*width, packSeconds+columnSeconds*math.Log2(float64(x.bands.total)))
	}
	return end{t, x, first, width, x.bands.parts(), func(band int) int { return x.tileBytes(t.part, band) },
		x.series * x.bands.total * x.packed(t.part)}
}

func (t *task) bandEnd(x *exchange) end {
	first, rows := x.bands.span(t.part)
	if !t.whole {
		t.spend(x.series*rows*x.panels.total, packSeconds)
	}
	return end{t, x, first, rows, x.panels.parts(), func(panel int) int { return x.tileBytes(panel, t.part) },
		x.series * rows * ceilDiv(x.panels.total, fft.Block) * fft.PackedBytes}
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

// batches returns a function that visits the panel a few blocks of columns at a
// time, with working space for them that stays in cache.
func (e end) batches() func(visit func(work []fft.Vec, at, columns int)) {
	rows := e.x.bands.total
	most := fft.Block * min(max(1, batchSamples/(rows*fft.Block)), ceilDiv(e.count, fft.Block))
	work := e.vecs(most / fft.Lanes * rows)
	return func(visit func([]fft.Vec, int, int)) {
		for at := 0; at < e.count && e.ctx.Err() == nil; at += most {
			columns := min(most, e.count-at)
			visit(work[:ceilDiv(columns, fft.Block)*fft.Block/fft.Lanes*rows], at, columns)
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
	e, rows, size := t.panelEnd(x), x.bands.total, int(x.coding.Bytes(1))
	tiles, panel, batches := e.outbox(), t.scratch(rows*e.count*size), e.batches()
	return func(series int, fill func([]byte) error) error {
		if err := fill(panel); err != nil {
			return err
		}
		plan, w, total := x.columns(), x.weights(), 0.0
		segments := e.segments(tiles, series)
		batches(func(work []fft.Vec, at, columns int) {
			used := ceilDiv(columns, fft.Lanes)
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
	segments := make([][]byte, e.x.bands.total)
	for row := range segments {
		segments[row] = e.x.segment(tiles[row/e.x.bands.width], e.part, series, row)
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
	e, rows := t.panelEnd(x), x.bands.total
	in, panels, batches := e.inbox(), t.numbers(slots*rows*e.count), e.batches()
	get := func(series, slot int) ([]complex64, error) {
		if err := e.ready(in); err != nil {
			return nil, err
		}
		plan, panel, segments := x.columns(), nth(panels, slot, rows*e.count), e.segments(in.tiles, series)
		batches(func(work []fft.Vec, at, columns int) {
			fft.Unpack(work, x.order(), segments, at/fft.Block*fft.PackedBytes)
			used := ceilDiv(columns, fft.Lanes)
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

// chunkColumns is how much of a row is packed or unpacked at a time, by way of
// the level-1 cache.
const chunkColumns = 16 * fft.Block

// chunks returns a function that visits one row of a series a chunk at a time,
// with working space for the chunk.
func (e end) chunks() func(tiles [][]byte, series, row int, visit func(work []fft.Vec, packed []byte, at, columns int)) {
	work := e.vecs(chunkColumns / fft.Lanes)
	return func(tiles [][]byte, series, row int, visit func([]fft.Vec, []byte, int, int)) {
		for panel, tile := range tiles {
			first, width := e.x.panels.span(panel)
			segment := e.x.segment(tile, panel, series, row)
			for at := 0; at < width; at += chunkColumns {
				columns := min(chunkColumns, width-at)
				visit(work[:ceilDiv(columns, fft.Block)*fft.Block/fft.Lanes], segment[at/fft.Block*fft.PackedBytes:], first+at, columns)
			}
		}
	}
}

// receiveRows returns a function that gives one row of the task's band. The row
// is valid until the next call.
func (t *task) receiveRows(x *exchange) func(series, row int) ([]byte, signal.Coding, error) {
	if t.whole {
		held := t.hold(x)
		return func(series, _ int) ([]byte, signal.Coding, error) { return held(series), x.coding, nil }
	}
	e := t.bandEnd(x)
	in, z, chunks := e.inbox(), t.rowBuffer(x.panels.total), e.chunks()
	scratch := t.numbers(ceilDiv(x.panels.total, fft.Block))
	return func(series, row int) ([]byte, signal.Coding, error) {
		if err := e.ready(in); err != nil {
			return nil, signal.Coding{}, err
		}
		chunks(in.tiles, series, row, func(work []fft.Vec, packed []byte, at, columns int) {
			fft.Unpack(work, []int32{0}, [][]byte{packed}, 0)
			fft.Store(z[at:], work[:ceilDiv(columns, fft.Lanes)], 0, columns)
		})
		sum, energy := x.weights().row(z, row, scratch)
		e.enter(-1, series, sum, energy)
		return signal.As[byte](z), signal.Complex64, nil
	}
}

// sendRows returns a function that sends one row of the task's band, which fill
// must write. It may be given the memory of the row last received.
func (t *task) sendRows(x *exchange) func(series, row int, fill func(z []complex64) error) error {
	if t.whole {
		held := t.hold(x)
		return func(series, _ int, fill func([]complex64) error) error {
			return fill(signal.As[complex64](held(series)))
		}
	}
	e := t.bandEnd(x)
	tiles, z, chunks := e.outbox(), t.rowBuffer(x.panels.total), e.chunks()
	scratch := t.numbers(ceilDiv(x.panels.total, fft.Block))
	return func(series, row int, fill func([]complex64) error) error {
		if err := fill(z); err != nil {
			return err
		}
		sum, energy := x.weights().row(z, row, scratch)
		e.enter(1, series, sum, energy)
		chunks(tiles, series, row, func(work []fft.Vec, packed []byte, at, columns int) {
			used := ceilDiv(columns, fft.Lanes)
			fft.Load(work[:used], signal.As[byte](z[at:]), signal.Complex64, 0, columns)
			clear(work[used:])
			fft.Pack([][]byte{packed}, 0, work, []int32{0})
		})
		return t.ctx.Err()
	}
}

// rowBuffer returns memory for a row. Rows come in and go out through the same
// memory, which leaves more of the cache for their spectra.
func (t *task) rowBuffer(n int) []complex64 {
	if n > t.rowLen {
		t.row, t.rowLen = t.numbers(n), n
	}
	return t.row[:min(n, len(t.row))]
}

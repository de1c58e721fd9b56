package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// chunkColumns is how much of a row is packed or unpacked at a time, by way of
// the level-1 cache.
const chunkColumns = 16 * fft.Block

// chunks returns a function that visits one row of a series a chunk at a time,
// with working space for the chunk.
func (e end) chunks() func(tiles [][]byte, series, row int, visit func(work []fft.Vec, packed []byte, at, columns int)) {
	work := e.vecs(chunkColumns / fft.Lanes)
	return func(tiles [][]byte, series, row int, visit func([]fft.Vec, []byte, int, int)) {
		_, index := e.x.place(row)
		index += series * e.x.height(e.part)
		for panel, tile := range tiles {
			first, width := e.x.panels.span(panel)
			segment := nth(tile, index, e.x.packed(panel))
			for at := 0; at < width; at += chunkColumns {
				columns := min(chunkColumns, width-at)
				visit(work[:fft.CeilDiv(columns, fft.Block)*fft.Block/fft.Lanes], segment[at/fft.Block*fft.PackedBytes:], first+at, columns)
			}
		}
	}
}

// A rowReceiver gives one row of the task's band, which is valid until another
// is received or sent.
type rowReceiver func(series, row int) ([]byte, signal.Coding, error)

func (t *task) receiveRows(x *exchange) rowReceiver {
	if t.whole {
		held := t.hold(x)
		return func(series, _ int) ([]byte, signal.Coding, error) { return held(series), x.coding, nil }
	}
	e := t.bandEnd(x)
	in, z, chunks := e.inbox(), t.rowBuffer(x.panels.total), e.chunks()
	scratch := t.numbers(fft.CeilDiv(x.panels.total, fft.Block))
	return func(series, row int) ([]byte, signal.Coding, error) {
		if err := e.ready(in); err != nil {
			return nil, signal.Coding{}, err
		}
		chunks(in.tiles, series, row, func(work []fft.Vec, packed []byte, at, columns int) {
			fft.Unpack(work, []int32{0}, [][]byte{packed}, 0)
			fft.Store(z[at:], work[:fft.CeilDiv(columns, fft.Lanes)], 0, columns)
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
	scratch := t.numbers(fft.CeilDiv(x.panels.total, fft.Block))
	return func(series, row int, fill func([]complex64) error) error {
		if err := fill(z); err != nil {
			return err
		}
		sum, energy := x.weights().row(z, row, scratch)
		e.enter(1, series, sum, energy)
		chunks(tiles, series, row, func(work []fft.Vec, packed []byte, at, columns int) {
			used := fft.CeilDiv(columns, fft.Lanes)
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

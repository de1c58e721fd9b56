package transpose

import (
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// matrix is a shape of transform, with the tables that its tasks share.
type matrix struct {
	panels, bands split
	// Rows from carried on are never sent. Those before it that are past the
	// bands go with their mirror images.
	rows, carried int
	rowLength     int // of the transforms of one row, which are longer than a rough one
	rowSize       int // of their spectra

	row     func() *proof.Row
	columns func() *fft.Columns
	order   func() []int32 // where each bin is in the spectrum of a column
	weights func() *weights
}

func (p *program) newMatrix(panels split, carried int) *matrix {
	m := &matrix{panels: panels, bands: p.bands, rows: p.rows, carried: carried, rowLength: smoothSize(int64(panels.total))}
	m.rowSize = fft.RowSize(m.rowLength)
	m.row = sync.OnceValue(func() *proof.Row { return proof.NewRow(m.rowLength, p.seed) })
	m.columns = sync.OnceValue(func() *fft.Columns { return fft.NewColumns(m.rows) })
	m.order = sync.OnceValue(func() []int32 {
		order := make([]int32, m.rows)
		for bin := range order {
			order[bin] = int32(m.columns().Pos(bin))
		}
		return order
	})
	m.weights = sync.OnceValue(func() *weights { return newWeights(m.rows, carried, panels.total, p.seed) })
	return m
}

// isRough reports whether its rows are: see rough.go.
func (m *matrix) isRough() bool { return m.rowLength != m.panels.total }

// mirrored returns the rows [from, to) of a band whose mirror images go with it.
func (m *matrix) mirrored(band int) (from, to int) {
	first, count := m.bands.span(band)
	from = max(first, m.rows-m.carried+1)
	return from, max(from, min(first+count, m.rows-m.bands.total+1))
}

// height returns how many rows go with a band.
func (m *matrix) height(band int) int {
	_, count := m.bands.span(band)
	from, to := m.mirrored(band)
	return count + to - from
}

// place returns the band that a row goes with, and its number among that band's rows.
func (m *matrix) place(row int) (band, index int) {
	if row < m.bands.total {
		return row / m.bands.width, row % m.bands.width
	}
	band = (m.rows - row) / m.bands.width
	_, count := m.bands.span(band)
	from, _ := m.mirrored(band)
	return band, count + m.rows - row - from
}

// packed returns the bytes of one row of a panel, in a tile.
func (m *matrix) packed(panel int) int {
	_, width := m.panels.span(panel)
	return fft.CeilDiv(width, fft.Block) * fft.PackedBytes
}

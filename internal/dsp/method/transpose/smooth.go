package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Times for each sample of a row, besides its transforms.
const (
	checkSeconds = 0.25e-9 // of one transform
	chirpSeconds = 0.4e-9
	orderSeconds = 2e-9 // to put a spectrum into natural order, or take it out
)

// planSmooth lays out the steps for a matrix of the recipe's own length.
func (p *program) planSmooth() {
	r, m := p.recipe, p.newMatrix(p.panels, p.rows)
	var forward *exchange
	if r.Args.Op == recipe.IFFT {
		p.gatherAs(theSignal, p.bands)
	} else {
		wide := m
		if r.Halved() {
			wide = p.newMatrix(p.panels.times(2), p.bands.total)
		}
		p.gatherAs(theSignal, wide.panels)
		forward = p.newExchange(wide, p.width, r.Input.Coding.Plain())
		p.add("columns", p.panels, func(t *task) func() error { return t.sendInput(forward) })
	}
	if r.Args.Op == recipe.FFT {
		out := p.newOutput(p.bands)
		p.add("rows", p.bands, func(t *task) func() error { return t.finishSpectrum(forward, out) })
		return
	}
	if r.Response != nil {
		p.gatherAs(theResponse, p.bands)
	}
	back := p.newExchange(m, len(r.Results)*p.width, signal.Complex64)
	filter := (*task).filterRows
	if m.isRough() {
		filter = (*task).filterRoughRows
	}
	p.add("rows", p.bands, func(t *task) func() error { return filter(t, forward, back) })
	p.addInverse(back, nil)
}

func (t *task) sendInput(x *exchange) func() error {
	in, send := t.gathered(theSignal), t.sendPanels(x)
	return func() error {
		for stream := range t.width {
			if err := send(stream, func(panel []byte) error { return in.fill(panel, stream) }); err != nil {
				return err
			}
		}
		return nil
	}
}

// spendOnRows declares so many transforms of each row of the task's band.
func (t *task) spendOnRows(m *matrix, transforms int, secondsMore float64) {
	n := m.panels.total
	t.spend(transforms*m.height(t.part)*n, fft.Seconds(n)/float64(n)+checkSeconds+secondsMore)
}

// finishSpectrum does the second half of a forward transform. A band's rows are
// bins at a stride of R, so transposed they are a stripe of the spectrum.
func (t *task) finishSpectrum(x *exchange, out *output) func() error {
	first, rows := x.bands.span(t.part)
	n := x.panels.total
	transform, put, band := t.naturalBins(x), t.deliver(out), t.newBand(rows, n, 8)
	var flipped []byte
	if rows > 1 {
		flipped = t.scratch(8 * rows * n)
	}
	return func() error {
		for i := range rows {
			if err := transform(first+i, signal.As[complex64](band.row(i))); err != nil {
				return err
			}
		}
		return put(0, [][]complex64{signal.As[complex64](band.stripe(flipped))})
	}
}

// naturalBins returns a function that transforms one row of the task's band into natural order.
func (t *task) naturalBins(x *exchange) func(row int, bins []complex64) error {
	if x.isRough() {
		return t.roughBins(x)
	}
	receive, spec := t.receiveRows(x), t.vecs(x.rowSize)
	t.spendOnRows(x.matrix, 1, orderSeconds)
	return func(row int, bins []complex64) error {
		src, coding, err := receive(0, row)
		if err != nil {
			return err
		}
		return x.row().Forward(spec, src, coding, func(piece fft.Piece) { piece.Store(bins) })
	}
}

// storedBand returns a function that gives one row of the task's band of a
// stored spectrum, in natural order. A stream's rows must be asked for in order.
func (t *task) storedBand(input int) (row func(stream, row int) ([]byte, error), coding signal.Coding) {
	in, n := t.gathered(input), t.panels.total
	first, rows := t.bands.span(t.part)
	band := t.newBand(rows, n, in.size)
	t.spend(t.width*rows*n, orderSeconds)
	return func(stream, row int) ([]byte, error) {
		if row == first {
			if t.gather.inputs[input].meta.Samples < t.recipe.Length {
				clear(band.data)
			}
			if err := in.parts(stream, band.put); err != nil {
				return nil, err
			}
		}
		return band.row(row - first), nil
	}, in.coding
}

// A spectrum is one row's spectrum, or the means to make it. It multiplies each
// piece by calling times with it and its numbers, and inverts the product into dst.
type spectrum func(dst []complex64, times func(piece fft.Piece, from []fft.Vec)) error

// spectra returns a function that gives the spectrum of one row of the input,
// which may be used once for each result. x is nil if the input is a spectrum.
func (t *task) spectra(x *exchange, m *matrix) func(stream, row int) (spectrum, error) {
	work := t.vecs(m.rowSize)
	fromBins := func(bins []byte, c signal.Coding) spectrum {
		return func(dst []complex64, times func(fft.Piece, []fft.Vec)) error {
			return m.row().Inverse(dst, work, func(piece fft.Piece) {
				piece.Load(bins, c)
				times(piece, piece.Data)
			})
		}
	}
	if x == nil {
		stored, coding := t.storedBand(theSignal)
		return func(stream, row int) (spectrum, error) {
			bins, err := stored(stream, row)
			return fromBins(bins, coding), err
		}
	}

	receive := t.receiveRows(x)
	t.spendOnRows(x.matrix, t.width, 0)
	if t.recipe.Halved() {
		centred := t.centredBins(x, receive)
		return func(stream, row int) (spectrum, error) {
			bins, err := centred(stream, row)
			return fromBins(signal.As[byte](bins), signal.Complex64), err
		}
	}
	if len(t.recipe.Results) == 1 {
		return func(stream, row int) (spectrum, error) {
			src, coding, err := receive(stream, row)
			return func(dst []complex64, times func(fft.Piece, []fft.Vec)) error {
				return m.row().Filter(dst, src, coding, work, func(piece fft.Piece) { times(piece, piece.Data) })
			}, err
		}
	}
	shared := t.vecs(m.rowSize)
	return func(stream, row int) (spectrum, error) {
		src, coding, err := receive(stream, row)
		if err == nil {
			err = m.row().Forward(shared, src, coding, nil)
		}
		return func(dst []complex64, times func(fft.Piece, []fft.Vec)) error {
			return m.row().Build(dst, work, func(piece fft.Piece) { times(piece, piece.Of(shared)) })
		}, err
	}
}

// centredBins returns a function that gives the bins that stand for one row of a
// Halved input: the first half of the row's own, rotated by half of that. A row
// past the bands must be asked for just after its mirror image.
func (t *task) centredBins(x *exchange, receive rowReceiver) func(stream, row int) ([]complex64, error) {
	n := x.panels.total / 2
	spec, all, centred := t.vecs(x.rowSize), t.numbers(2*n), t.numbers(n)
	t.spend(t.width*x.height(t.part)*2*n, orderSeconds)
	return func(stream, row int) ([]complex64, error) {
		kept := all[:n]
		if row < x.bands.total {
			src, coding, err := receive(stream, row)
			if err == nil {
				err = x.row().Forward(spec, src, coding, func(piece fft.Piece) { piece.Store(all) })
			}
			if err != nil {
				return nil, err
			}
		} else {
			for i, bin := range all[n:] {
				kept[n-1-i] = complex(real(bin), -imag(bin))
			}
		}
		copy(centred[copy(centred, kept[n/2:]):], kept)
		return centred, nil
	}
}

// responses returns a function that gives the stored response for one row, in the
// order of a spectrum. That is nil if the job has no stored response.
func (t *task) responses(m *matrix) func(stream, row int) (func(fft.Piece) []fft.Vec, error) {
	if t.recipe.Response == nil {
		return func(int, int) (func(fft.Piece) []fft.Vec, error) { return nil, nil }
	}
	stored, coding := t.storedBand(theResponse)
	h := t.vecs(m.rowSize)
	return func(stream, row int) (func(fft.Piece) []fft.Vec, error) {
		bins, err := stored(stream, row)
		return func(piece fft.Piece) []fft.Vec {
			piece.Data = h[:len(piece.Data)]
			piece.Load(bins, coding)
			return piece.Data
		}, err
	}
}

// filterRows multiplies the spectrum of each row by each result's response, and
// sends the inverse transforms back.
func (t *task) filterRows(forward, back *exchange) func() error {
	first, rows := t.bands.span(t.part)
	spectra, responses, send := t.spectra(forward, back.matrix), t.responses(back.matrix), t.sendRows(back)
	t.spendOnRows(back.matrix, back.series, chirpSeconds)
	filter := func(stream, row int) error {
		x, err := spectra(stream, row)
		if err != nil {
			return err
		}
		h, err := responses(stream, row)
		for result := 0; result < len(t.recipe.Results) && err == nil; result++ {
			chirp := t.newRowChirp(back.row(), result, stream, row)
			err = send(result*t.width+stream, row, func(z []complex64) error {
				return x(z, func(piece fft.Piece, from []fft.Vec) {
					if h != nil {
						piece.Times(from, h(piece))
						from = piece.Data
					}
					chirp.apply(piece, from)
				})
			})
			if err == nil {
				err = chirp.Err()
			}
		}
		return err
	}
	return func() error {
		for i := range t.width * rows {
			stream, row := i/rows, first+i%rows
			err := filter(stream, row)
			if from, to := back.mirrored(t.part); err == nil && from <= row && row < to {
				err = filter(stream, t.rows-row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

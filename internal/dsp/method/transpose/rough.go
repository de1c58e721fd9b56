package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A length is rough if it has a factor above 5. If it also has enough small ones, those make the rows of its matrix, and only
// each row's transform is Bluestein's (bluestein.go). That stays within a task, so the exchanges are those of a smooth length.

// roughRow transforms rows of a rough length, one at a time.
type roughRow struct {
	*matrix
	z       []complex64 // the row, and then its padding
	spare   []complex64
	work    []fft.Vec
	kernels [2][]fft.Vec // the spectra for the forward transform, and for the inverse
	bins    []complex64  // the first of those in natural order, which only the first convolution needs
	made    bool
}

// newRoughRow declares one that does so many transforms of each row of the task's band.
func (t *task) newRoughRow(m *matrix, transforms int) *roughRow {
	n, rows := m.rowLength, m.height(t.part)
	t.spend(transforms*rows*n, 2*(fft.Seconds(n)/float64(n)+checkSeconds)+sweepSeconds/2)
	t.bill.Seconds += float64(n) * kernelSeconds
	return &roughRow{matrix: m, z: t.numbers(n), spare: t.numbers(min(n, sweepRun)), work: t.vecs(m.rowSize), kernels: [2][]fft.Vec{t.vecs(m.rowSize), t.vecs(m.rowSize)}, bins: t.numbers(n)}
}

func (r *roughRow) samples() []complex64 { return r.z[:r.panels.total] }

// sweep multiplies the row by gain * c[n].
func (r *roughRow) sweep(sign int64, gain float64) {
	sweep(r.samples(), 0, sign, int64(r.panels.total), gain)
}

// convolve does what lies between the two sweeps of a transform.
func (r *roughRow) convolve(sign int64) error {
	if !r.made {
		kernelBins(r.bins, r.spare, 0, 1, -forwardSign, int64(r.panels.total))
	}
	clear(r.z[r.panels.total:])
	err := r.row().Filter(r.z, signal.As[byte](r.z), signal.Complex64, r.work, func(piece fft.Piece) {
		if !r.made {
			factors := piece
			factors.Data = piece.Of(r.kernels[0])
			factors.Load(signal.As[byte](r.bins), signal.Complex64)
			for i, v := range factors.Data {
				for lane := range v.Im {
					v.Im[lane] = -v.Im[lane]
				}
				r.kernels[1][piece.At+i] = v
			}
		}
		piece.Times(piece.Data, piece.Of(r.kernels[(sign-forwardSign)/2]))
	})
	r.made = true
	return err
}

// roughSpectra returns a function that sets a roughRow to X[k] / c[k] for one row of the input. x is nil if the input is a spectrum.
func (t *task) roughSpectra(x *exchange, r *roughRow) func(stream, row int) error {
	if x == nil {
		stored, coding := t.storedBand(theSignal)
		return func(stream, row int) error {
			bins, err := stored(stream, row)
			if err == nil {
				decode(r.samples(), bins, coding, 0, 1)
				r.sweep(inverseSign, 1)
			}
			return err
		}
	}
	receive := t.receiveRows(x)
	return func(stream, row int) error {
		src, coding, err := receive(stream, row)
		if err != nil {
			return err
		}
		decode(r.samples(), src, coding, 0, 1)
		r.sweep(forwardSign, 1)
		return r.convolve(forwardSign)
	}
}

// roughBins is naturalBins for rough rows.
func (t *task) roughBins(x *exchange) func(row int, bins []complex64) error {
	r := t.newRoughRow(x.matrix, 1)
	spectra := t.roughSpectra(x, r)
	return func(row int, bins []complex64) error {
		err := spectra(0, row)
		r.sweep(forwardSign, 1)
		copy(bins, r.samples())
		return err
	}
}

// filterRoughRows is filterRows for them.
func (t *task) filterRoughRows(forward, back *exchange) func() error {
	first, rows := t.bands.span(t.part)
	n, transforms := t.panels.total, back.series
	if forward != nil {
		transforms += t.width
	}
	r := t.newRoughRow(back.matrix, transforms)
	spectra, send, product := t.roughSpectra(forward, r), t.sendRows(back), t.numbers(n)
	respond := func(int, int) error { copy(product, r.z); return nil }
	if t.recipe.Response != nil {
		stored, coding := t.storedBand(theResponse)
		t.spend(t.width*rows*n, responseSeconds/2)
		respond = func(stream, row int) error {
			bins, err := stored(stream, row)
			if err == nil {
				decode(product, bins, coding, 0, 1)
				for k, x := range r.samples() {
					product[k] *= x
				}
			}
			return err
		}
	}
	return func() error {
		for i := range t.width * rows {
			stream, row := i/rows, first+i%rows
			err := spectra(stream, row)
			if err == nil {
				err = respond(stream, row)
			}
			for result := 0; result < len(t.recipe.Results) && err == nil; result++ {
				err = send(result*t.width+stream, row, func(z []complex64) error {
					copy(r.z, product)
					if c := t.chirp(result, stream); c != (recipe.Chirp{}) {
						t.overBins(c, row, t.rows, 1).Apply(r.samples())
					}
					err := r.convolve(inverseSign)
					r.sweep(inverseSign, 1/float64(t.recipe.Length))
					copy(z, r.z)
					return err
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

package transpose

import (
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// With c[n] = exp(s pi i n^2 / L), a transform of any length L and of sign s is
//
//	X[k] = c[k] sum (x[n] c[n]) conj(c[k-n])
//
// which is a convolution, and so a filter of a smooth length a little over 2L. The
// spectrum of its kernel conj(c) has a formula (kernel.go).
//
// A filter needs two such convolutions. Between them the spectrum lies in the
// same panels as the samples did, and the two factors c[k] cancel.
//
// Halved input is transformed as its even and its odd samples, each times (-1)^n
// to centre the band, and the two spectra are added up between the convolutions.

// Signs of transforms.
const (
	forwardSign = -1
	inverseSign = 1
)

// Times for each sample, outside the transforms.
const (
	sweepSeconds    = 1.5e-9
	responseSeconds = 4e-9
	kernelSeconds   = 4e-9
)

func (p *program) planBluestein() {
	r, m := p.recipe, p.newMatrix(p.panels, p.rows)
	sign, parts := int64(forwardSign), 1 // parts is the number of series for each stream
	if r.Args.Op == recipe.IFFT {
		sign = inverseSign
	} else if r.Halved() {
		parts = 2
	}
	p.gatherAs(theSignal, p.panels.times(parts))
	first := p.newExchange(m, p.width*parts, signal.Complex64)
	p.add("columns", p.panels, func(t *task) func() error { return t.sendSwept(first, sign, parts) })
	results, lastSign := p.addConvolution(first, sign), sign

	if r.Args.Op != recipe.FFT && r.Args.Op != recipe.IFFT {
		if r.Response != nil {
			p.gatherAs(theResponse, p.panels)
		}
		spectra, second := results, p.newExchange(m, len(r.Results)*p.width, signal.Complex64)
		p.add("respond", p.panels, func(t *task) func() error { return t.respond(spectra, second, parts) })
		results, lastSign = p.addConvolution(second, inverseSign), inverseSign
	}
	gain := 1.0
	if lastSign == inverseSign {
		gain /= float64(r.Length)
	}
	p.addInverse(results, func(t *task, panel []complex64) {
		t.eachRun(panel, func(run []complex64, n, _ int) { sweep(run, n, lastSign, r.Length, gain) })
	})
}

// eachRun visits the rows of a panel as far as they lie within the recipe's
// length, with the index of each in the series and in the panel. It clears the rest.
func (t *task) eachRun(panel []complex64, visit func(run []complex64, n, at int)) {
	at := 0
	for from, to := range t.panels.stripe(t.part, t.recipe.Length).Runs() {
		visit(panel[at:][:to-from], int(from), at)
		at += int(to - from)
	}
	clear(panel[at:])
}

// sweepRun is the most numbers in a call of fft.Sweep. Then the phases start afresh, before their errors show.
const sweepRun = 1 << 14

// sweep multiplies run[i] by gain * c[n+i].
func sweep(run []complex64, n int, sign, length int64, gain float64) {
	turn := func(a, b int) fft.Turn { // sign a b / (2 length), reduced exactly
		hi, lo := bits.Mul64(uint64(a), uint64(b))
		return fft.Ratio(sign*int64(bits.Rem64(hi, lo, uint64(2*length))), 2*length)
	}
	for at := 0; at < len(run); at += sweepRun {
		k := n + at
		fft.Sweep(run[at:min(at+sweepRun, len(run))], turn(k, k), turn(2*k+1, 1), turn(2, 1), float32(gain))
	}
}

// stripeLen returns how many samples of the task's panel lie within the recipe's length.
func (t *task) stripeLen() int { return int(t.panels.stripe(t.part, t.recipe.Length).Len()) }

// decode fills run with every stride'th sample of src from the first'th on.
func decode(run []complex64, src []byte, c signal.Coding, first, stride int) {
	if c.Complex {
		c.Decode(signal.As[float32](run), src, 2*int64(first))
		return
	}
	for i := range run {
		if at := first + i*stride; c.Bits == 8 {
			run[i] = complex(float32(int8(src[at])), 0)
		} else {
			run[i] = complex(signal.As[float32](src)[at], 0)
		}
	}
}

// sendSwept starts the first convolution.
func (t *task) sendSwept(x *exchange, sign int64, parts int) func() error {
	in, send := t.gathered(theSignal), t.sendPanels(x)
	stripe := t.scratch(parts * t.stripeLen() * in.size)
	t.spend(x.series*t.stripeLen(), sweepSeconds)
	return func() (err error) {
		for i := 0; i < t.width*parts && err == nil; i++ {
			err = send(i, func(panel []byte) error {
				if i%parts == 0 {
					if err := in.fill(stripe, i/parts); err != nil {
						return err
					}
				}
				t.eachRun(signal.As[complex64](panel), func(run []complex64, n, at int) {
					decode(run, stripe, in.coding, at*parts+i%parts, parts)
					for odd := 1 - n%2; parts == 2 && odd < len(run); odd += 2 {
						run[odd] = -run[odd]
					}
					sweep(run, n, sign, t.recipe.Length, 1)
				})
				return nil
			})
		}
		return err
	}
}

// addConvolution appends the step that filters each series by the kernel for a
// transform of some sign, and returns the exchange that it sends.
func (p *program) addConvolution(in *exchange, sign int64) *exchange {
	out := p.newExchange(in.matrix, in.series, signal.Complex64)
	p.add("rows", p.bands, func(t *task) func() error { return t.convolveRows(in, out, sign) })
	return out
}

func (t *task) convolveRows(in, out *exchange, sign int64) func() error {
	first, rows := t.bands.span(t.part)
	n := in.panels.total
	receive, send := t.receiveRows(in), t.sendRows(out)
	kernel, spare, work, h := t.numbers(n), t.numbers(min(n, sweepRun)), t.vecs(in.rowSize), t.vecs(fft.PieceVecs)
	t.spendOnRows(in.matrix, 2*in.series, orderSeconds/4)
	t.bill.Seconds += float64(rows*n) * kernelSeconds
	times := func(piece fft.Piece) {
		factors := piece
		factors.Data = h[:len(piece.Data)]
		factors.Load(signal.As[byte](kernel), signal.Complex64)
		piece.Times(piece.Data, factors.Data)
	}
	made := -1 // the row that kernel holds
	return func() error {
		for i := range rows * in.series {
			row, series := first+i/in.series, i%in.series
			if row != made {
				kernelBins(kernel, spare, row, t.rows, -sign, t.recipe.Length)
				made = row
			}
			src, coding, err := receive(series, row)
			if err == nil {
				err = send(series, row, func(z []complex64) error { return in.row().Filter(z, src, coding, work, times) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// respond ends the first convolution, multiplies by each result's response, and
// starts the second.
func (t *task) respond(in, out *exchange, parts int) func() error {
	spectra, send := t.sweptSpectra(in, parts), t.sendPanels(out)
	t.spend(out.series*t.stripeLen(), responseSeconds)
	return func() error {
		for stream := range t.width {
			spectrum, err := spectra(stream)
			for result := 0; result < len(t.recipe.Results) && err == nil; result++ {
				err = send(result*t.width+stream, func(panel []byte) error {
					c := t.chirp(result, stream)
					t.eachRun(signal.As[complex64](panel), func(run []complex64, k, at int) {
						copy(run, spectrum[at:])
						if c != (recipe.Chirp{}) {
							t.overBins(c, k, 1, 1).Apply(run)
						}
					})
					return nil
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// sweptSpectra returns a function that gives a stream's panel of X[k] / c[k],
// times the stored response if there is one.
func (t *task) sweptSpectra(x *exchange, parts int) func(stream int) ([]complex64, error) {
	receive := t.receivePanels(x, parts)
	var response source
	var stripe []byte
	var h []complex64
	if t.recipe.Response != nil {
		response = t.gathered(theResponse)
		stripe, h = t.scratch(t.stripeLen()*response.size), t.numbers(t.stripeLen())
	}
	return func(stream int) (_ []complex64, err error) {
		var panels [2][]complex64
		for i := range parts {
			if panels[i], err = receive.get(stream*parts+i, i); err != nil {
				return nil, err
			}
			receive.settle(stream*parts+i, panels[i])
		}
		if response.parts != nil {
			if err := response.fill(stripe, stream); err != nil {
				return nil, err
			}
			decode(h, stripe, response.coding, 0, 1)
		}
		t.eachRun(panels[0], func(run []complex64, k, at int) {
			if parts == 2 {
				// Odd samples are half a sample late, and the bin of frequency 0 is length/2.
				odd := panels[1][at:][:len(run)]
				t.overBins(recipe.Chirp{Delay: -0.5, Phase: -0.25}, k, 1, 1).Apply(odd)
				for i, x := range odd {
					run[i] += x
				}
			}
			for i := 0; i < len(run) && h != nil; i++ {
				run[i] *= h[at+i]
			}
		})
		return panels[0], nil
	}
}

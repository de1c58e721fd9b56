package reference

import (
	"context"
	"math"
	"math/bits"
	"sync"

	"gonum.org/v1/gonum/dsp/fourier"
)

// sign is that of a transform's exponent.
type sign float64

const forward, inverse sign = -1, 1

// largestRadix bounds the prime factors left to gonum, whose cost grows with them.
const largestRadix = 31

func phasor(turns float64) complex128 {
	sin, cos := math.Sincos(2 * math.Pi * (turns - math.Round(turns)))
	return complex(cos, sin)
}

// ratio returns a*b/n modulo 1, reduced in integers.
func ratio(a, b, n int64) float64 {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return float64(bits.Rem64(hi, lo, uint64(n))) / float64(n)
}

// short transforms each run of n values in place, unscaled.
func (w *workspace) short(values []complex128, n int64, dir sign) {
	if n == 1 {
		return
	}
	pool, _ := w.plans.LoadOrStore(n, &sync.Pool{New: func() any { return fourier.NewCmplxFFT(int(n)) }})
	plan := pool.(*sync.Pool).Get().(*fourier.CmplxFFT)
	defer pool.(*sync.Pool).Put(plan)
	for ; len(values) > 0; values = values[n:] {
		if dir == forward {
			plan.Coefficients(values[:n], values[:n])
		} else {
			plan.Sequence(values[:n], values[:n])
		}
	}
}

// transform replaces the series with its DFT. The inverse has the 1/n.
func (s *series) transform(ctx context.Context, dir sign) error {
	rest := s.n
	for p := int64(2); p <= largestRadix; p++ {
		for rest%p == 0 {
			rest /= p
		}
	}
	if rest > 1 {
		return s.bluestein(ctx, dir)
	}
	// Cooley-Tukey in place transposes a series. Run backwards, it takes a
	// transposed series and leaves it in order.
	first, second := s.transformColumns, s.transformRows
	if s.transposed {
		first, second = second, first
	}
	if err := first(ctx, dir); err != nil {
		return err
	}
	err := second(ctx, dir)
	s.transposed = !s.transposed
	return err
}

func (s *series) transformColumns(ctx context.Context, dir sign) error {
	return s.w.chunks(ctx, s.n, s.rows, func(_ context.Context, from int64, values []complex128) error {
		if err := s.moveColumns(get, from/s.rows, values); err != nil {
			return err
		}
		s.w.short(values, s.rows, dir)
		return s.moveColumns(put, from/s.rows, values)
	})
}

func (s *series) transformRows(ctx context.Context, dir sign) error {
	return s.w.chunks(ctx, s.n, s.cols, func(_ context.Context, from int64, values []complex128) error {
		if err := s.move(get, from, values); err != nil {
			return err
		}
		if s.transposed {
			s.w.short(values, s.cols, dir)
			s.twiddle(values, from/s.cols, dir)
		} else {
			s.twiddle(values, from/s.cols, dir)
			s.w.short(values, s.cols, dir)
		}
		return s.move(put, from, values)
	})
}

// twiddle multiplies whole rows by exp(dir 2 pi i row column / n), and scales them.
func (s *series) twiddle(values []complex128, row int64, dir sign) {
	const steps = 64 // of the recurrence between exact values
	scale := complex(1, 0)
	if dir == inverse {
		scale = complex(1/float64(s.n), 0)
	}
	for ; len(values) > 0; values, row = values[s.cols:], row+1 {
		step := phasor(float64(dir) * ratio(row, 1, s.n))
		var factor complex128
		for column := range s.cols {
			if column%steps == 0 {
				factor = scale * phasor(float64(dir)*ratio(row, column, s.n))
			}
			values[column] *= factor
			factor *= step
		}
	}
}

// bluestein does a transform of any length.
func (s *series) bluestein(ctx context.Context, dir sign) error {
	sums, err := s.w.chirpZ(ctx, s.read, s.n, s.n, 1, s.n, dir)
	if err != nil {
		return err
	}
	defer sums.close()
	return s.fill(ctx, sums.read)
}

// chirpZ returns a series whose element k, for k under count, is the sum of
// x[j] exp(dir 2 pi i j k step / n) over j under terms. The inverse has 1/n. It is a
// convolution, by way of jk = (j^2 + k^2 - (k-j)^2) / 2. The caller closes it.
func (w *workspace) chirpZ(ctx context.Context, x source, terms, count, step, n int64, dir sign) (*series, error) {
	unit := int64(1) << max(0, bits.Len64(uint64(terms+count))-4)
	m := (terms + count + unit - 1) / unit * unit // 8 to 16 times a power of two
	squares := func(dir sign, scale float64, positive int64) source {
		return func(_ context.Context, from int64, dst []complex128) error {
			for i := range dst {
				j := from + int64(i)
				if j >= positive {
					j = m - j
				}
				dst[i] = complex(scale, 0) * phasor(float64(dir)*ratio(j, j*step, 2*n))
			}
			return nil
		}
	}
	b, err := w.transformed(ctx, m, squares(-dir, 1, count), forward)
	if err != nil {
		return nil, err
	}
	defer b.close()
	a, err := w.transformed(ctx, m, padded(w.times(x, squares(dir, 1, m)), terms), forward)
	if err != nil {
		return nil, err
	}
	scale := 1.0
	if dir == inverse {
		scale /= float64(n)
	}
	if err = a.convolve(ctx, b.read); err == nil {
		err = a.fill(ctx, padded(w.times(a.read, squares(dir, scale, m)), count))
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

// transformed returns the DFT of n elements of a source. The caller closes it.
func (w *workspace) transformed(ctx context.Context, n int64, src source, dir sign) (*series, error) {
	s, err := w.load(ctx, n, src)
	if err != nil {
		return nil, err
	}
	if err := s.transform(ctx, dir); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// convolve multiplies a spectrum by a response, and transforms it back.
func (s *series) convolve(ctx context.Context, response source) error {
	if err := s.fill(ctx, s.w.times(s.read, response)); err != nil {
		return err
	}
	return s.transform(ctx, inverse)
}

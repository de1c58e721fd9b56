package reference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	valueBytes = 16
	// A series is worked on in chunks of about a 64th of it, within these bounds.
	minChunk, maxChunk = 1 << 14, 1 << 21
	// maxRows keeps each row of a chunk of columns a disk page wide.
	maxRows = maxChunk * valueBytes / 4096
)

// workspace holds series in memory while they fit, and in files after that.
type workspace struct {
	free    atomic.Int64 // bytes of memory not yet given to a series
	plans   sync.Map     // length -> *sync.Pool of *fourier.CmplxFFT
	buffers sync.Pool    // of *[]complex128
}

// buffer returns n values of scratch, and a function that gives them back.
func (w *workspace) buffer(n int64) ([]complex128, func()) {
	b, _ := w.buffers.Get().(*[]complex128)
	if b == nil || int64(len(*b)) < n {
		b = new(make([]complex128, n))
	}
	return (*b)[:n], func() { w.buffers.Put(b) }
}

// series is n complex numbers kept as a matrix of rows by cols. Element i is
// at position i, or, when transposed, in row i mod rows and column i / rows.
type series struct {
	w          *workspace
	n          int64
	rows, cols int64
	transposed bool

	memory []complex128 // nil if file is used
	file   *os.File
}

// load makes a series from a source. The caller closes it.
func (w *workspace) load(ctx context.Context, n int64, src source) (*series, error) {
	s := &series{w: w, n: n, rows: 1, cols: n}
	if err := s.allocate(); err != nil {
		return nil, fmt.Errorf("making room for %d MiB of the reference: %w", n*valueBytes>>20, err)
	}
	most := int64(maxRows)
	if s.file != nil {
		// Each row of a chunk of columns is a system call, so rows are as few as
		// keep a whole one within a chunk.
		most = min(most, max(n/maxChunk, 256))
	}
	for rows := int64(2); n > minChunk && rows <= most && rows*rows <= n; rows++ {
		if n%rows == 0 {
			s.rows, s.cols = rows, n/rows
		}
	}
	if err := s.fill(ctx, src); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *series) allocate() (err error) {
	if s.n <= minChunk { // not worth a system call
		s.memory = make([]complex128, s.n)
		return nil
	}
	if s.w.free.Add(-s.n*valueBytes) >= 0 {
		// Mapped, so that closing one huge series frees it before the next is made.
		b, err := unix.Mmap(-1, 0, int(s.n*valueBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		s.memory = signal.As[complex128](b)
		return err
	}
	s.w.free.Add(s.n * valueBytes)
	if s.file, err = os.CreateTemp("", "chirpdb-reference-"); err != nil {
		return err
	}
	if err = os.Remove(s.file.Name()); err == nil {
		err = unix.Fallocate(int(s.file.Fd()), 0, 0, s.n*valueBytes)
	}
	if errors.Is(err, errors.ErrUnsupported) { // as on NFS 3, where a write will report any lack of room
		err = s.file.Truncate(s.n * valueBytes)
	}
	if err != nil {
		s.close()
		return fmt.Errorf("%w in %s; set TMPDIR to a larger disk", err, os.TempDir())
	}
	return nil
}

func (s *series) close() {
	if s.n <= minChunk {
		return
	}
	if s.file != nil {
		_ = s.file.Close() // nothing in it is wanted any more
		return
	}
	_ = unix.Munmap(signal.As[byte](s.memory)) // fails only for memory that isn't mapped
	s.w.free.Add(s.n * valueBytes)
}

// direction says which way values move.
type direction bool

const get, put direction = false, true

// move copies consecutive positions between the matrix and values.
func (s *series) move(d direction, position int64, values []complex128) (err error) {
	switch {
	case s.file == nil && d == get:
		copy(values, s.memory[position:])
	case s.file == nil:
		copy(s.memory[position:], values)
	case d == get:
		_, err = s.file.ReadAt(signal.As[byte](values), position*valueBytes)
	default:
		_, err = s.file.WriteAt(signal.As[byte](values), position*valueBytes)
	}
	return err
}

// moveColumns copies whole columns between the matrix and values, which holds
// them one after another.
func (s *series) moveColumns(d direction, column int64, values []complex128) error {
	if s.rows == 1 {
		return s.move(d, column, values)
	}
	// Several rows at a time, so that whole cache lines of values are used.
	const band = 8
	width := int64(len(values)) / s.rows
	tile := make([]complex128, band*width)
	for top := int64(0); top < s.rows; top += band {
		height := min(band, s.rows-top)
		for c := int64(0); d == put && c < width; c++ {
			for r, v := range values[c*s.rows+top:][:height] {
				tile[int64(r)*width+c] = v
			}
		}
		for r := range height {
			if err := s.move(d, (top+r)*s.cols+column, tile[r*width:][:width]); err != nil {
				return err
			}
		}
		for c := int64(0); d == get && c < width; c++ {
			for r := range height {
				values[c*s.rows+top+r] = tile[r*width+c]
			}
		}
	}
	return nil
}

// read is the series as a source.
func (s *series) read(_ context.Context, from int64, dst []complex128) error {
	if !s.transposed || s.rows == 1 {
		return s.move(get, from, dst)
	}
	if s.file == nil && int64(len(dst)) < 8*s.rows { // too few columns to fill a cache line
		for i, row, column := 0, from%s.rows, from/s.rows; i < len(dst); i++ {
			dst[i] = s.memory[row*s.cols+column]
			if row++; row == s.rows {
				row, column = 0, column+1
			}
		}
		return nil
	}
	skip := from % s.rows
	columns, release := s.w.buffer((skip + int64(len(dst)) + s.rows - 1) / s.rows * s.rows)
	defer release()
	err := s.moveColumns(get, from/s.rows, columns)
	copy(dst, columns[skip:])
	return err
}

// fill replaces every element. The source may read the elements it replaces.
func (s *series) fill(ctx context.Context, src source) error {
	return s.w.chunks(ctx, s.n, s.rows, func(ctx context.Context, from int64, values []complex128) error {
		if err := src(ctx, from, values); err != nil {
			return err
		}
		if s.transposed {
			return s.moveColumns(put, from/s.rows, values)
		}
		return s.move(put, from, values)
	})
}

// chunks cuts [0, n) at multiples of unit, and calls do on all cores with
// scratch as long as each chunk.
func (w *workspace) chunks(ctx context.Context, n, unit int64, do source) error {
	size := max(1, min(max(n/64, minChunk), maxChunk)/unit) * unit
	return parallel(ctx, int((n+size-1)/size), runtime.GOMAXPROCS(0), func(ctx context.Context, i int) error {
		from := int64(i) * size
		values, release := w.buffer(min(size, n-from))
		defer release()
		return do(ctx, from, values)
	})
}

// parallel calls do for 0 to n-1, at most limit at a time, until one fails.
func parallel(ctx context.Context, n, limit int, do func(context.Context, int) error) error {
	if n == 1 { // as for each step of a short stream
		return cmp.Or(ctx.Err(), do(ctx, 0))
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < n && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return do(groupCtx, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

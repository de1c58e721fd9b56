package transpose

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// flipper returns a function that transposes a matrix of samples of this size.
// Its result is valid until the next call, and while the matrix is.
func (t *task) flipper(rows, columns, size int) func(matrix []byte) []byte {
	if rows == 1 || columns == 1 {
		return func(matrix []byte) []byte { return matrix }
	}
	dst := t.scratch(rows * columns * size)
	return func(matrix []byte) []byte {
		switch size {
		case 1:
			flip[uint8](dst, matrix, rows, columns)
		case 2:
			flip[uint16](dst, matrix, rows, columns)
		case 4:
			flip[uint32](dst, matrix, rows, columns)
		default:
			flip[uint64](dst, matrix, rows, columns)
		}
		return dst
	}
}

// flip works in squares, so that it uses whole cache lines on both sides.
func flip[T signal.Number](to, from []byte, rows, columns int) {
	const side = 8
	dst, src := signal.As[T](to), signal.As[T](from)
	square := func(top, left int) {
		for r := top; r < min(top+side, rows); r++ {
			for c, x := range src[r*columns+left : r*columns+min(left+side, columns)] {
				dst[(left+c)*rows+r] = x
			}
		}
	}
	// The short way goes fastest, so few pages are in use at once.
	for long := 0; long < max(rows, columns); long += side {
		for short := 0; short < min(rows, columns); short += side {
			if rows < columns {
				square(short, long)
			} else {
				square(long, short)
			}
		}
	}
}

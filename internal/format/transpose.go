package format

import "github.com/kestrel-ridge/chirpdb/internal/signal"

// grid is a matrix in some bytes. Its offset and strides are in bits.
type grid struct {
	data                []byte
	offset, row, column int64
}

// transpose copies item (r, c) of src to item (c, r) of dst, for rows by columns
// items of some bits. Rows of dst start on a byte and are padded with zero bits.
func transpose(dst, src grid, rows, columns, bits int64) {
	whole := bits == src.column
	switch {
	case whole && bits == 8:
		transposeItems[uint8](dst, src, rows, columns, bits)
	case whole && bits == 16:
		transposeItems[uint16](dst, src, rows, columns, bits)
	case whole && bits == 32:
		transposeItems[uint32](dst, src, rows, columns, bits)
	case whole && bits == 64:
		transposeItems[uint64](dst, src, rows, columns, bits)
	case bits < 8:
		transposeBits(dst, src, rows, columns, bits)
	default:
		for r := range rows {
			for c := range columns {
				copy(dst.data[(c*dst.row+r*dst.column)/8:][:bits/8], src.data[(src.offset+r*src.row+c*src.column)/8:])
			}
		}
	}
}

func transposeItems[T signal.Number](dst, src grid, rows, columns, bits int64) {
	to, from := signal.As[T](dst.data), signal.As[T](src.data[src.offset/8:])
	toRow, fromRow := dst.row/bits, src.row/bits
	for c := range columns {
		row := to[c*toRow:][:rows]
		for r := range row {
			row[r] = from[int64(r)*fromRow+c]
		}
	}
}

func transposeBits(dst, src grid, rows, columns, bits int64) {
	for c := range columns {
		row := dst.data[c*dst.row/8:][:(rows*bits+7)/8]
		clear(row)
		for r := range rows {
			at := src.offset + r*src.row + c*bits
			row[r*bits>>3] |= src.data[at>>3] >> (at & 7) & (1<<bits - 1) << (r * bits & 7)
		}
	}
}

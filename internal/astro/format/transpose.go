package format

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// grid is a matrix in some bytes. Its offset and strides are in bits.
type grid struct {
	data                []byte
	offset, row, column int64
}

// transpose copies item (r, c) of src to item (c, r) of dst, for rows by columns
// items of some bits. Rows of dst start on a byte and are padded with zero bits.
func transpose(dst, src grid, rows, columns, bits int64) {
	whole := bits == src.column
	dense := whole && src.row == columns*bits && src.offset%8 == 0
	switch {
	case dense && columns == 1:
		size := copy(dst.data[:(rows*bits+7)/8], src.data[src.offset/8:])
		dst.data[size-1] &= 0xff >> (-rows * bits & 7)
	case dense && columns == 2 && bits <= 16:
		unzip(dst, src, rows, bits)
	case dense && bits <= 8 && (src.row%16 == 0 || 16%src.row == 0):
		transposeInGroups(dst, src, rows, columns, bits)
	case bits < 8:
		transposeBits(dst, src, rows, columns, bits)
	case whole && bits == 8:
		transposeItems[uint8](dst, src, rows, columns, bits)
	case whole && bits == 16:
		transposeItems[uint16](dst, src, rows, columns, bits)
	case whole && bits == 32:
		transposeItems[uint32](dst, src, rows, columns, bits)
	case whole && bits == 64:
		transposeItems[uint64](dst, src, rows, columns, bits)
	default:
		for r := range rows {
			for c := range columns {
				copy(dst.data[(c*dst.row+r*dst.column)/8:][:bits/8], src.data[(src.offset+r*src.row+c*src.column)/8:])
			}
		}
	}
}

// tileSide is the side of the square in which large matrices are turned. Their
// strides are mostly powers of two, so a column's items would evict each other
// from the cache if they were not first copied close together.
const tileSide = 64

func transposeItems[T signal.Number](dst, src grid, rows, columns, bits int64) {
	to, from := signal.As[T](dst.data), signal.As[T](src.data[src.offset/8:])
	toRow, fromRow := dst.row/bits, src.row/bits
	switch {
	case columns <= 8 && columns <= rows:
		for c := range columns {
			gather(to[c*toRow:][:rows], from[c:], fromRow)
		}
	case rows == 1 && toRow == 1:
		copy(to[:columns], from)
	case rows == 2 && toRow == 2:
		zip(to, from[:columns], from[fromRow:][:columns])
	case rows <= 8:
		for r := range rows {
			scatter(to[r:], from[r*fromRow:][:columns], toRow)
		}
	default:
		var tile [tileSide * tileSide]T
		for c0 := int64(0); c0 < columns; c0 += tileSide {
			for r0 := int64(0); r0 < rows; r0 += tileSide {
				height, width := min(tileSide, rows-r0), min(tileSide, columns-c0)
				for r := range height {
					copy(tile[r*tileSide:][:width], from[(r0+r)*fromRow+c0:])
				}
				for c := range width {
					gather(to[(c0+c)*toRow+r0:][:height], tile[c:], tileSide)
				}
			}
		}
	}
}

func gather[T any](dst, src []T, stride int64) {
	at := int64(0)
	for ; len(dst) >= 4; dst, at = dst[4:], at+4*stride {
		dst[0], dst[1], dst[2], dst[3] = src[at], src[at+stride], src[at+2*stride], src[at+3*stride]
	}
	for i := range dst {
		dst[i] = src[at+int64(i)*stride]
	}
}

func scatter[T any](dst, src []T, stride int64) {
	for i, v := range src {
		dst[int64(i)*stride] = v
	}
}

func zip[T any](dst, even, odd []T) {
	for ; len(even) >= 2 && len(odd) >= 2 && len(dst) >= 4; dst, even, odd = dst[4:], even[2:], odd[2:] {
		dst[0], dst[1], dst[2], dst[3] = even[0], odd[0], even[1], odd[1]
	}
	if len(even) > 0 {
		dst[0], dst[1] = even[0], odd[0]
	}
}

// unzip transposes two columns, 64 bits at a time.
func unzip(dst, src grid, rows, bits int64) {
	words := signal.As[uint64](src.data[src.offset/8:][:rows*bits/32*8])
	even, odd := signal.As[uint32](dst.data)[:len(words)], signal.As[uint32](dst.data[dst.row/8:])[:len(words)]
	for i, w := range words {
		switch bits {
		case 1:
			w = swapMiddle(w, 1, 0x2222222222222222)
			fallthrough
		case 2:
			w = swapMiddle(w, 2, 0x0c0c0c0c0c0c0c0c)
			fallthrough
		case 4:
			w = swapMiddle(w, 4, 0x00f000f000f000f0)
			fallthrough
		case 8:
			w = swapMiddle(w, 8, 0x0000ff000000ff00)
		}
		w = swapMiddle(w, 16, 0x00000000ffff0000)
		even[i], odd[i] = uint32(w), uint32(w>>32)
	}
	done := int64(len(words)) * 32 / bits
	dst.data, src.offset = dst.data[done*bits/8:], src.offset+done*src.row
	if rows -= done; rows == 0 {
		return
	} else if bits == 16 {
		transposeItems[uint16](dst, src, rows, 2, bits)
	} else {
		transposeBits(dst, src, rows, 2, bits)
	}
}

// swapMiddle exchanges the middle two of each four fields of some bits.
func swapMiddle(w uint64, bits uint, second uint64) uint64 {
	t := (w ^ w>>bits) & second
	return w ^ t ^ t<<bits
}

// transposeInGroups takes items of up to a byte apart in stages that each move
// many at once: first pairs of bytes or half rows, then the items within those.
func transposeInGroups(dst, src grid, rows, columns, bits int64) {
	groupBits := min(16, src.row/2)
	groups, members := src.row/groupBits, groupBits/bits
	line := (rows*groupBits + 7) / 8
	scratch := memory.Get(int(groups * line))
	defer scratch.Release()
	src.column = groupBits
	transpose(grid{data: scratch.Bytes, row: 8 * line, column: groupBits}, src, rows, groups, groupBits)
	for group := range columns / members {
		transpose(grid{data: dst.data[group*members*dst.row/8:], row: dst.row, column: bits},
			grid{data: scratch.Bytes[group*line:], row: groupBits, column: bits}, rows, members, bits)
	}
}

// transposeBits moves items of up to a byte one at a time.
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

package transpose

import (
	"strings"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/fft"
)

// variant selects designs for measurement. Set it with the linker's -X flag to
// "float32" for four bytes a number, or "contiguous" for a fourth exchange.
var variant string

var (
	contiguous = strings.Contains(variant, "contiguous")
	wire       = map[bool]wireFormat{false: threeBytes, true: fourBytes}[strings.Contains(variant, "float32")]
)

type wireFormat struct {
	bytes  int // of a block
	pack   func(rows [][]byte, at int, panels []fft.Vec, order []int32)
	unpack func(panels []fft.Vec, order []int32, rows [][]byte, at int)
}

var threeBytes = wireFormat{fft.PackedBytes, fft.Pack, fft.Unpack}

var fourBytes = wireFormat{
	4 * fft.VecBytes,
	func(rows [][]byte, at int, panels []fft.Vec, order []int32) {
		for i, row := range order {
			for p := range len(panels) / len(order) {
				copy(rows[i][at+p*fft.VecBytes:], bytesOf(&panels[p*len(order)+int(row)]))
			}
		}
	},
	func(panels []fft.Vec, order []int32, rows [][]byte, at int) {
		for i, row := range order {
			for p := range len(panels) / len(order) {
				copy(bytesOf(&panels[p*len(order)+int(row)]), rows[i][at+p*fft.VecBytes:])
			}
		}
	},
}

func bytesOf(v *fft.Vec) []byte { return (*[fft.VecBytes]byte)(unsafe.Pointer(v))[:] }

package fft

import (
	"fmt"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// Lanes is the number of columns in a panel, whatever the processor.
	Lanes = 16
	// VecBytes is the size of a Vec.
	VecBytes = 1 << vecShift

	vecShift = 7
	half     = VecBytes / 2 // from a Vec's real parts to its imaginary parts
)

// Vec is one row of a panel.
type Vec struct{ Re, Im [Lanes]float32 }

// At returns the number in a lane.
func (v *Vec) At(lane int) complex64 { return complex(v.Re[lane], v.Im[lane]) }

// Set sets the number in a lane.
func (v *Vec) Set(lane int, x complex64) { v.Re[lane], v.Im[lane] = real(x), imag(x) }

// Vecs views memory as a panel. Kernels are fastest if it is aligned to 64 bytes.
func Vecs(b []byte) []Vec {
	if len(b) < VecBytes {
		return nil
	}
	return unsafe.Slice((*Vec)(address(b)), len(b)/VecBytes)
}

// Bytes undoes Vecs.
func Bytes(p []Vec) []byte { return unsafe.Slice((*byte)(address(p)), len(p)*VecBytes) }

func address[T any](s []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(s)) }

// front returns s[:n]. Unlike that expression, it panics if s is shorter, whatever its capacity.
func front[T any](s []T, n int) []T { return s[:n:len(s)] }

// CeilDiv returns a/b rounded up, for a >= 0 and b > 0.
func CeilDiv[T int | int64](a, b T) T { return (a + b - 1) / b }

// Load unpacks the first width columns of a matrix whose rows start stride
// samples apart. The coding must be plain; real samples get imaginary parts of
// zero. dst is one panel for each Lanes columns, end to end, and its length says
// how many rows there are. Lanes past the width are zeroed.
func Load(dst []Vec, src []byte, c signal.Coding, stride, width int) {
	if len(dst) == 0 {
		return
	}
	size := int(c.Bytes(1))
	g := newGrid(dst, src, size, stride, width)
	unpack := unpacker(c)
	g.inBands(unpack)
	if rest := width % Lanes * size; rest > 0 {
		var padded [VecBytes]byte
		for i := range g.rows {
			copy(padded[:rest], src[i*g.stride+g.panels*Lanes*size:])
			unpack(grid{vecs: &dst[g.panels*g.rows+i], samples: unsafe.Pointer(&padded), rows: 1, panels: 1})
		}
	}
}

// Store undoes Load for complex64 samples. It writes nothing past the width.
func Store(dst []complex64, src []Vec, stride, width int) {
	if len(src) == 0 {
		return
	}
	g := newGrid(src, signal.As[byte](dst), 8, stride, width)
	g.inBands(packComplex64)
	if rest := width % Lanes; rest > 0 {
		var padded [Lanes]complex64
		for i := range g.rows {
			packComplex64(grid{vecs: &src[g.panels*g.rows+i], samples: unsafe.Pointer(&padded), rows: 1, panels: 1})
			copy(dst[i*stride+g.panels*Lanes:], padded[:rest])
		}
	}
}

// grid pairs whole panels with the matrix of samples that they stand for.
type grid struct {
	vecs         *Vec
	samples      unsafe.Pointer
	rows, panels int
	pitch        int // Vecs from one panel to the next
	stride       int // bytes from one row of samples to the next
}

func newGrid(vecs []Vec, samples []byte, size, stride, width int) grid {
	panels := CeilDiv(width, Lanes)
	rows := len(vecs) / panels
	if rows*panels != len(vecs) || stride < 0 || len(samples) < ((rows-1)*stride+width)*size {
		panic(fmt.Sprintf("fft: %d Vecs do not match %d samples of stride %d and width %d", len(vecs), len(samples)/size, stride, width))
	}
	return grid{&vecs[0], address(samples), rows, width / Lanes, rows, stride * size}
}

// inBands gives a kernel four rows at a time. Kernels go panel by panel, so that
// makes four sequential streams, which fetch faster than one or than many.
func (g grid) inBands(kernel func(grid)) {
	rows := 4
	if g.panels <= 1 {
		rows = g.rows
	}
	for top := 0; top < g.rows; top += rows {
		band := g
		band.vecs, band.samples = g.at(top, 0, 0)
		band.rows = min(rows, g.rows-top)
		kernel(band)
	}
}

// at returns a row of a panel, and the address of its Lanes samples of this size.
func (g *grid) at(row, panel, size int) (*Vec, unsafe.Pointer) {
	return (*Vec)(unsafe.Add(unsafe.Pointer(g.vecs), (panel*g.pitch+row)*VecBytes)), unsafe.Add(g.samples, row*g.stride+panel*Lanes*size)
}

func unpacker(c signal.Coding) func(grid) {
	switch {
	case !c.IsPlain():
		panic("fft: samples must be in a plain coding")
	case c.Complex && c.Bits == 8:
		return unpackComplexInt8
	case c.Complex:
		return unpackComplex64
	case c.Bits == 8:
		return unpackInt8
	default:
		return unpackFloat32
	}
}

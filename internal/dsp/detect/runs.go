package detect

import (
	"math"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

//go:generate go run ./gen

// mostRun is the most values whose sum a kernel gives to within 2e-6.
const mostRun = 1024

var runMasks = append(slices.Repeat([]uint32{math.MaxUint32}, fft.Lanes), make([]uint32, fft.Lanes)...)

// Planes holds some consecutive frames of a channel: all of one product, and then of the next.
type Planes struct {
	Frames, Products int
	Values           []float32
}

// PlaneLength returns how many values lie from one plane to the next. Kernels read past the last frame.
func PlaneLength(frames int) int { return frames + fft.Lanes }

func (p *Planes) plane(product int) []float32 {
	return p.Values[product*PlaneLength(p.Frames):][:p.Frames]
}

// addProducts adds frames of four products, from one on, to the first values of a cell each. It
// returns how many it has added, which leaves fewer than 16. The cells must lie within all.
func (p *Planes) addProducts(all []float32, width int, cells []int32, from int) int {
	n := len(cells) / fft.Lanes * fft.Lanes
	addProducts(unsafe.Pointer(&all[0]), unsafe.Pointer(&p.plane(0)[from:][:len(cells)][0]), -4*PlaneLength(p.Frames), 4*width, cells[:n])
	return n
}

// sumRuns sets dst[i] to the sums of the products, from the end before up to ends[i]. The first
// run starts at from, and the ends are in order.
func (p *Planes) sumRuns(dst [][4]float32, from int, ends []int32) {
	kernel, length := sumRuns1, PlaneLength(p.Frames)
	if p.Products == 4 {
		kernel = sumRuns4
	}
	if from < 0 || int(ends[len(ends)-1]) > p.Frames || len(dst) < len(ends) || len(p.Values) < p.Products*length {
		panic("detect: runs outside their planes")
	}
	kernel(unsafe.Pointer(&dst[0]), unsafe.Pointer(&p.Values[0]), -4*length, unsafe.Pointer(&runMasks[fft.Lanes]), from, ends)
}

package bank

import (
	"fmt"
	"sync"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Convolver does circular convolutions of series of one length. The spectrum's order
// depends on the vectors' width, so multipliers are for this machine only.
type Convolver struct {
	length int
	levels []level
	cores  []int32 // the lowest bin of each part that the core kernel transforms
}

// coreVecs is how many Vecs the core kernel transforms at a time.
var coreVecs = len(coreBins) / fft.Lanes

// NewConvolver plans convolutions of n frames, which is 2^a 3^b 5^c times 128, and more than 128.
func NewConvolver(n int) *Convolver {
	if n <= 128 || n%128 != 0 || !fft.Smooth(int64(n)) {
		panic(fmt.Sprintf("bank: cannot convolve %d frames", n))
	}
	c := &Convolver{length: n, levels: newLevels(n / len(coreBins)), cores: make([]int32, n/len(coreBins))}
	for i := range c.cores {
		c.cores[i] = int32(firstBin(c.levels, i))
	}
	for i := range c.levels {
		l := &c.levels[i]
		l.rows *= coreVecs
		twiddles := fft.Aligned[fft.Vec](l.rows * (l.radix - 1))
		for time := range l.rows * fft.Lanes {
			root, w, lane := Phasor(-float64(time)/float64(l.radix*l.rows*fft.Lanes)), complex128(1), time%fft.Lanes
			for k := range l.radix - 1 {
				w *= root
				twiddles[time/fft.Lanes*(l.radix-1)+k].Set(lane, fft.Factor(lane, w))
			}
		}
		l.twiddles = address(twiddles)
	}
	return c
}

// Len returns the number of frames in a block.
func (c *Convolver) Len() int { return c.length }

// Vecs returns the number of Vecs in a block, and in its multipliers.
func (c *Convolver) Vecs() int { return c.length / fft.Lanes }

// eachBin calls f with each place among the multipliers, in order, and its bin.
func (c *Convolver) eachBin(f func(place, bin int)) {
	for i, first := range c.cores {
		for j, bin := range coreBins {
			f(i*len(coreBins)+j, int(first)+bin*len(c.cores))
		}
	}
}

// Dechirp sets dst to src filtered by the response that has a shape and a phase. It makes the
// multipliers as it goes, which is quicker than fetching them from main memory.
//
// Only the first pass reads src, and only the last writes dst. So those two may overlap in
// any way, and either may be the very same as work, which should be in a cache.
func (c *Convolver) Dechirp(dst, src, work []fft.Vec, s *Shape, p Phase) Sums {
	if len(s.gains) != c.length {
		panic("bank: the shape is for another length")
	}
	r := runs.Get().(*run)
	defer runs.Put(r)
	r.shape, r.chirp, r.sums = s, newChirp(p), Sums{}
	n, length := c.Vecs(), float64(c.length)
	r.walk(c.levels, address(front(dst, n)), address(front(src, n)), address(front(work, n)), 0)
	r.flush()
	return Sums{r.sums.SrcFirst / complex(length, 0), r.sums.DstFirst, r.sums.SrcEnergy / length, r.sums.DstEnergy * length}
}

// Sums is what the spectrum says of a convolution's two ends, for the self-check: the first
// frame and the sum of the squared magnitudes, of src and of dst. DstEnergy comes from the
// shape alone, so it checks the multipliers too. Squares are taken in float32,
// so the energies are right only for spectra from about 1e-15 to 1e17.
type Sums struct {
	SrcFirst, DstFirst   complex128
	SrcEnergy, DstEnergy float64
}

var (
	along   = [...]func(dst, src, w unsafe.Pointer, back, n int){2: along2, 3: along3, 4: along4, 5: along5, 8: along8}
	unalong = [...]func(dst, src, w unsafe.Pointer, back, n int){2: unalong2, 3: unalong3, 4: unalong4, 5: unalong5, 8: unalong8}
)

// A run is one convolution.
type run struct {
	shape *Shape
	chirp chirp

	leaf    []fft.Vec // the shape's multipliers for the Vecs in hand
	partial []fft.Vec // the core kernel's three sums, since they were last moved to sums
	cores   int       // how many parts those hold
	sums    Sums
}

var runs = sync.Pool{New: func() any { return &run{leaf: fft.Aligned[fft.Vec](8 * coreVecs), partial: fft.Aligned[fft.Vec](3)} }}

// walk works depth first, so that each part stays in the smallest cache that it fits. The part begins at Vec number at.
func (r *run) walk(levels []level, dst, src, work unsafe.Pointer, at int) {
	l := &levels[0]
	stride := l.rows * fft.VecBytes
	along[l.radix](work, src, l.twiddles, -stride, l.rows)
	if len(levels) == 1 {
		r.multiply(work, at, l.radix)
	} else {
		for k := range l.radix {
			part := unsafe.Add(work, k*stride)
			r.walk(levels[1:], part, part, part, at+k*l.rows)
		}
	}
	if apart := int(uintptr(dst) - uintptr(work)); max(apart, -apart) >= l.radix*stride {
		clear(unsafe.Slice((*byte)(dst), l.radix*stride)) // which takes its cache lines without reading them from memory
	}
	unalong[l.radix](dst, work, l.twiddles, -stride, l.rows)
}

func (r *run) multiply(p unsafe.Pointer, at, cores int) {
	r.shape.multipliers(r.leaf[:cores*coreVecs], at, &r.chirp)
	core(p, address(r.leaf), address(r.shape.gains[at*fft.Lanes:]), address(r.partial), cores)
	if r.cores += cores; r.cores >= 64 { // longer sums would lose digits
		r.flush()
	}
}

func (r *run) flush() {
	for l := range fft.Width() {
		r.sums.SrcFirst += complex128(r.partial[0].At(l))
		r.sums.DstFirst += complex128(r.partial[1].At(l))
		r.sums.SrcEnergy += float64(r.partial[2].Re[l])
		r.sums.DstEnergy += float64(r.partial[2].Im[l])
	}
	clear(r.partial)
	r.cores = 0
}

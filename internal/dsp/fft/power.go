package fft

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// FrameScratch is how many Vecs LoadFrames works in.
const FrameScratch = 4 * Lanes

// LoadFrames makes a panel of Lanes frames that lie end to end in src, one frame
// in each lane. The frames are len(dst) long, a power of two. If that is less
// than Lanes, src must go on for Lanes more samples, which are ignored.
func LoadFrames(dst []Vec, src []complex64, squares *[FrameScratch]Vec) {
	if len(dst) < Lanes {
		Load(squares[:Lanes], signal.As[byte](src), signal.Complex64, len(dst), Lanes)
		transpose((*[Lanes]Vec)(squares[Lanes:]), (*[Lanes]Vec)(squares[:]))
		copy(dst, squares[Lanes:])
		return
	}
	width := min(len(dst), len(squares))
	for from := 0; from < len(dst); from += width {
		Load(squares[:width], signal.As[byte](src[from:]), signal.Complex64, len(dst), width)
		for at := 0; at < width; at += Lanes {
			transpose((*[Lanes]Vec)(dst[from+at:]), (*[Lanes]Vec)(squares[at:]))
		}
	}
}

// Detect replaces the voltages of two polarisations with their power. With cross
// terms, p becomes complex(|p|^2, |q|^2) and q becomes conj(p)*q. Without, the
// real parts of p become |p|^2 + |q|^2, and q is unchanged.
func Detect(p, q []Vec, cross bool) { products(p, front(q, len(p)), cross) }

// SumLanes adds up runs of lanes. Run i ends before lane ends[i], where the next
// begins. Lane j of sums[i] gets its total in row j of the square, and the rest of
// sums is scratch.
func SumLanes(sums, square *[Lanes]Vec, ends []int) {
	transpose(sums, square)
	from := 0
	for i, to := range ends {
		if to > i+1 { // or else the run is one lane, and already in place
			addRows(&sums[i], sums[from:to])
		}
		from = to
	}
}

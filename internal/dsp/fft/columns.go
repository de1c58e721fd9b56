package fft

import (
	"fmt"
	"slices"
	"unsafe"
)

// leafVecs is the most Vecs that several passes can work on within a level-1 cache.
const leafVecs = 256

// Smooth reports whether n is a length that the package can transform.
func Smooth(n int64) bool {
	for _, p := range [...]int64{2, 3, 5} {
		for n > 0 && n%p == 0 {
			n /= p
		}
	}
	return n == 1
}

// Columns transforms the columns of panels of one length, in place.
type Columns struct {
	levels []level // from the longest span down
	leaf   int     // the longest span of at most leafVecs
	bins   []int32 // by position
	places []int32 // positions, by bin
}

// level splits each span of Vecs into radix shorter ones.
type level struct {
	span, radix      int
	forward, inverse pass
}

// butterflies holds the kernel for each radix. It does one pass over the spans in
// some bytes, given the first span's twiddles.
var butterflies = [...]func(base unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer){
	2: radix2, 3: radix3, 4: radix4, 5: radix5, 8: radix8,
}

// pass tells a kernel how to do the butterflies of a level. Neither direction
// reorders anything. Both apply their twiddles after the butterfly, where the
// stores between them stop the compiler from loading them all at once and spilling.
// So a forward twiddle depends on the butterfly's place in its span, and an inverse
// one on which span it is.
type pass struct {
	in int // bytes between a butterfly's inputs
	// These are subtracted from an address to reach the next input, output 1, and
	// each later output.
	back, first, out  int
	twiddles          []complex64 // radix-1 for each row or span
	eachRow, eachSpan int         // bytes by which those advance
	plain             bool        // they are all 1
}

// NewColumns plans transforms of length n, which must be Smooth.
func NewColumns(n int) *Columns {
	if !Smooth(int64(n)) {
		panic(fmt.Sprintf("fft: length %d is not 2^a 3^b 5^c", n))
	}
	c := &Columns{leaf: 1, bins: []int32{0}, places: make([]int32, n)}
	for span := n; span > 1; span /= radixFor(span) {
		c.levels = append(c.levels, level{span: span, radix: radixFor(span)})
		if span <= leafVecs {
			c.leaf = max(c.leaf, span)
		}
	}
	for _, l := range slices.Backward(c.levels) {
		inner := c.bins
		c.bins = make([]int32, l.span)
		for pos := range c.bins {
			c.bins[pos] = int32(pos/len(inner)) + int32(l.radix)*inner[pos%len(inner)]
		}
	}
	for pos, bin := range c.bins {
		c.places[bin] = int32(pos)
	}
	for i := range c.levels {
		c.levels[i].plan(c.bins)
	}
	return c
}

// radixFor returns the radix that splits a span.
func radixFor(span int) int {
	switch {
	case span%5 == 0:
		return 5
	case span%3 == 0:
		return 3
	case span == 16:
		return 4
	}
	return min(span, 8)
}

func (l *level) plan(bins []int32) {
	n, m, each := len(bins), l.span/l.radix, 8*(l.radix-1)
	in := m * VecBytes
	l.forward = pass{in: in, back: -in, first: -in, out: -in, eachRow: each, plain: m == 1}
	for row := range m {
		l.forward.twiddles = appendPowers(l.forward.twiddles, Ratio(-int64(row), int64(l.span)), l.radix-1)
	}
	l.inverse = pass{in: in, back: -in, first: -(l.radix - 1) * in, out: in, eachSpan: each, plain: l.span == n}
	for pos := 0; pos < n; pos += l.span {
		l.inverse.twiddles = appendPowers(l.inverse.twiddles, Ratio(int64(bins[pos])*int64(m), int64(n)), l.radix-1)
		slices.Reverse(l.inverse.twiddles[len(l.inverse.twiddles)-(l.radix-1):])
	}
	// A kernel's pointer steps once past the last span.
	l.inverse.twiddles = append(l.inverse.twiddles, 0)
}

// appendPowers appends the phasors of t, 2t, ... count*t.
func appendPowers(dst []complex64, t Turn, count int) []complex64 {
	root, w := t.Phasor(), complex128(1)
	for range count {
		w *= root
		dst = append(dst, complex64(w))
	}
	return dst
}

// run does a pass over the spans in p, which starts at a position in its panel.
func (l *level) run(s *pass, p []Vec, pos int) {
	butterflies[l.radix](address(p), len(p)*VecBytes, s, unsafe.Add(address(s.twiddles), pos/l.span*s.eachSpan))
}

// Len returns the length of a column.
func (c *Columns) Len() int { return len(c.bins) }

// Bin returns the bin that Forward leaves at a position.
func (c *Columns) Bin(pos int) int { return int(c.bins[pos]) }

// Pos returns the position at which Forward leaves a bin.
func (c *Columns) Pos(bin int) int { return int(c.places[bin]) }

// Forward transforms each column of p from natural order to scrambled order.
func (c *Columns) Forward(p []Vec) { c.transform(p, toSpectrum, nil) }

// Inverse transforms each column of p from scrambled order to natural order.
func (c *Columns) Inverse(p []Vec) { c.transform(p, toSamples, nil) }

// direction says which halves of a round trip to do.
type direction int

const (
	toSpectrum direction = 1 << iota
	toSamples
)

// transform calls visit, if it is not nil, with the position of each leaf of the
// spectrum, while that is in cache.
func (c *Columns) transform(p []Vec, d direction, visit func(pos int)) {
	c.check(p)
	c.walk(p, 0, c.levels, d, visit)
}

func (c *Columns) check(p []Vec) {
	if len(p) != c.Len() {
		panic(fmt.Sprintf("fft: panel of %d rows given to a plan for %d", len(p), c.Len()))
	}
}

// walk works depth first, so that each span stays in the smallest cache it fits.
func (c *Columns) walk(p []Vec, pos int, levels []level, d direction, visit func(pos int)) {
	here := levels
	if len(p) > c.leaf {
		here = levels[:1]
	}
	if d&toSpectrum != 0 {
		for i := range here {
			here[i].run(&here[i].forward, p, pos)
		}
	}
	if len(p) > c.leaf {
		for at, m := 0, len(p)/levels[0].radix; at < len(p); at += m {
			c.walk(p[at:at+m], pos+at, levels[1:], d, visit)
		}
	} else if visit != nil {
		visit(pos)
	}
	if d&toSamples != 0 {
		for i := len(here) - 1; i >= 0; i-- {
			here[i].run(&here[i].inverse, p, pos)
		}
	}
}

// Twiddle multiplies lane l of p[pos] by exp(-2 pi i Bin(pos) (column+l) / total),
// or by its conjugate if inverse is set.
func (c *Columns) Twiddle(p []Vec, column, total int64, inverse bool) {
	c.check(p)
	first, step := Ratio(-column, total), Ratio(-1, total)
	if inverse {
		first, step = -first, -step
	}
	var turns [batch]phases
	for at := 0; at < len(p); at += batch {
		part := p[at:min(at+batch, len(p))]
		ramps(turns[:len(part)], c.bins[at:], first, step)
		rotate(part, part, turns[:], 1)
	}
}

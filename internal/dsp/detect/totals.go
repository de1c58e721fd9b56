package detect

import (
	"math"
	"unsafe"
)

// totals holds the running sums of some consecutive frames, by frame and then product. Entry i sums the frames before i.
// Several pulsars are folded from them, each at a cost that goes with its bins and not with the frames.
type totals struct {
	products int
	sums     []float64
}

// resize makes room for some frames, and returns the entries after the first, which is 0.
func (t *totals) resize(frames, products int) []float64 {
	if t.products = products; len(t.sums) < (frames+1)*products {
		t.sums = make([]float64, (frames+1)*products)
	}
	return t.sums[products:][:frames*products]
}

// ofPlanes sums detected frames.
func (t *totals) ofPlanes(p *Planes) {
	sums := t.resize(p.Frames, p.Products)
	var pp, qq, re, im float64
	if p.Products == 1 {
		for i, v := range p.plane(0)[:len(sums)] {
			pp += float64(v)
			sums[i] = pp
		}
		return
	}
	a, b, c, d := p.plane(0), p.plane(1), p.plane(2), p.plane(3)
	for i := range a {
		pp, qq, re, im = pp+float64(a[i]), qq+float64(b[i]), re+float64(c[i]), im+float64(d[i])
		to := (*[4]float64)(sums[4*i:])
		to[0], to[1], to[2], to[3] = pp, qq, re, im
	}
}

// ofVoltages sums the products of two polarisations. q is empty if there is only one.
func (t *totals) ofVoltages(p, q []complex64, products int) {
	sums := t.resize(len(p), products)
	var pp, qq, re, im float64
	for i, v := range p {
		pr, pi, qr, qi := real(v), imag(v), float32(0), float32(0)
		if i < len(q) {
			qr, qi = real(q[i]), imag(q[i])
		}
		if products == 1 {
			pp += float64(pr*pr + pi*pi + (qr*qr + qi*qi))
			sums[i] = pp
			continue
		}
		pp, qq, re, im = pp+float64(pr*pr+pi*pi), qq+float64(qr*qr+qi*qi), re+float64(pr*qr+pi*qi), im+float64(pr*qi-pi*qr)
		to := (*[4]float64)(sums[4*i:])
		to[0], to[1], to[2], to[3] = pp, qq, re, im
	}
}

// power returns the total power of the frames [from, to).
func (t *totals) power(from, to int) (power float64) {
	for product := range min(t.products, 2) {
		power += t.sums[to*t.products+product] - t.sums[from*t.products+product]
	}
	return power
}

// foldTotals adds the frames [from, to), and their number, to the cells that a cursor gives them.
// cellsFrom returns the cell of an output sample, followed by those of the next bins that the frames reach.
func foldTotals[T float32 | float64](t *totals, cellsFrom func(sample int64) []T, width int, at *cursor, from, to int) {
	for from < to {
		sample, count, bins := at.wholeBins(int64(to-from), math.MaxInt)
		if count == 0 {
			var frames int64
			sample, frames = at.next(int64(to - from))
			count, bins = 1, binLengths{fewer: uint64(frames)}
		}
		if cells := cellsFrom(sample)[:count*width]; t.products == 1 {
			from += addPowers(cells, width, t.sums[from:], bins)
		} else {
			from += addAllProducts(cells, width, t.sums[4*from:], bins)
		}
	}
}

// addPowers adds consecutive bins of some totals to their cells, and returns their frames.
func addPowers[T float32 | float64](cells []T, width int, sums []float64, bins binLengths) (frames int) {
	before := sums[0]
	for i := 1; i < len(cells); i += width {
		var n int
		bins, n = bins.next()
		frames += n
		after := sums[frames]
		cells[i-1] += T(after - before)
		cells[i] += T(n)
		before = after
	}
	return frames
}

// addAllProducts is addPowers for four products.
func addAllProducts[T float32 | float64](cells []T, width int, sums []float64, bins binLengths) (frames int) {
	totals := unsafe.Slice((*[4]float64)(sums), len(sums)/4)
	pp, qq, re, im := sums[0], sums[1], sums[2], sums[3]
	for i := 0; i < len(cells); i += width {
		var n int
		bins, n = bins.next()
		frames += n
		cell, after := (*[5]T)(unsafe.Pointer(&cells[i])), &totals[frames] // a cell is at least that wide
		a, b, c, d := after[0], after[1], after[2], after[3]
		cell[0] += T(a - pp)
		cell[1] += T(b - qq)
		cell[2] += T(c - re)
		cell[3] += T(d - im)
		cell[4] += T(n)
		pp, qq, re, im = a, b, c, d
	}
	return frames
}

// addShared is the rest of Add for the results [first, end), which fold the same frames.
func (s *Sums) addShared(first, end, output int, frame int64, p *Planes, from, to int) (power float64) {
	c := s.c
	s.totals.ofPlanes(p)
	for result := first; result < end; result++ {
		at, origin := cursor{frame: frame, fold: c.fold(result)}, s.channel(result, int64(output)).origin
		if c.wide {
			foldTotals(&s.totals, func(sample int64) []float64 { return s.wide[int(origin+sample)*c.width:] }, c.width, &at, from, to)
		} else {
			foldTotals(&s.totals, func(sample int64) []float32 { return s.narrow[int(origin+sample)*c.width:] }, c.width, &at, from, to)
		}
		s.tally.energy += s.totals.power(from, to)
	}
	return s.totals.power(0, p.Frames)
}

// addShared is the rest of Add for the results [first, end), which fold the same voltages from a frame on.
func (a *Accumulator) addShared(first, end, channel int, frame int64, p, q []complex64) {
	d := a.d
	for len(p) > 0 {
		n := min(len(p), mostRun)
		second := q[:min(n, len(q))]
		a.totals.ofVoltages(p[:n], second, d.Products)
		for result := first; result < end; result++ {
			sums, at := a.sumsOf(result), cursor{frame: frame, fold: d.fold(result)}
			cells := sums.group(int64(channel/d.Group)-a.groups.from, d.width)
			foldTotals(&a.totals, func(sample int64) []float64 { return cells[int(sums.cell(sample))*d.width:] }, d.width, &at, 0, n)
			a.tally.energy += a.totals.power(0, n)
		}
		p, q, frame = p[n:], q[len(second):], frame+int64(n)
	}
}

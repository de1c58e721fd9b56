package fft

var inOrder = [Lanes]int32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// crosser transposes and twiddles to or from a spectrum. It goes through that in
// runs as long as it can, for the sake of the processor's prefetching.
func (r *Row) crosser(spec []Vec, d direction) mover {
	var far farTwiddles
	spare := (*[2 * Lanes]Vec)(spec[r.groups*r.width:])
	return func(work []Vec, from, _ int) {
		for g := range r.groups {
			places := r.outer.places[g*Lanes : min(r.height, (g+1)*Lanes)]
			for i, column := range far.set(r, g, from, len(work)/r.height) {
				there := spec[g*r.width:][column:min(r.width, int(column)+Lanes)]
				crossSquare(work[i*r.height:], places, there, spare, &r.nearTwiddles[g], &far.vecs[i], d)
			}
		}
	}
}

// farTwiddles holds, for some squares of one panel of a spectrum, the factors
// w^(row*column) by which their twiddles differ from the first square's.
type farTwiddles struct {
	vecs    [batch]Vec
	turns   [batch]phases
	columns [batch]int32
}

// set works out the factors of count squares from a column on, and returns their columns.
func (f *farTwiddles) set(r *Row, group, from, count int) []int32 {
	for i := range count {
		f.columns[i] = int32(from + i*Lanes)
	}
	step := Ratio(-1, int64(r.Len()))
	ramps(f.turns[:count], f.columns[:], step.Times(int64(group*Lanes)), step)
	rotate(f.vecs[:count], ones[:], f.turns[:], 1)
	return f.columns[:count]
}

// crossSquare transposes and twiddles between the rows of a panel at some places and
// rows there in the spectrum. If either are too few, it pads them with zeros in spare.
func crossSquare(panel []Vec, places []int32, there []Vec, spare *[2 * Lanes]Vec, near *[Lanes]Vec, far *Vec, d direction) {
	if len(there) < Lanes {
		padded := spare[Lanes:]
		clear(padded[copy(padded, there):])
		crossSquare(panel, places, padded, spare, near, far, d)
		copy(there, padded)
		return
	}
	if len(places) < Lanes {
		clear(spare[len(places):Lanes])
		for i, pos := range places {
			spare[i] = panel[pos]
		}
		crossSquare(spare[:], inOrder[:], there, spare, near, far, d)
		for i, pos := range places {
			panel[pos] = spare[i]
		}
		return
	}
	columns, rows := square{&panel[0], (*[Lanes]int32)(places)}, square{&there[0], &inOrder}
	if d == toSpectrum {
		transposeRows(rows, columns)
		twiddleSquare(there, near, far, 1)
	} else {
		twiddleSquare(there, near, far, -1)
		transposeRows(columns, rows)
	}
}

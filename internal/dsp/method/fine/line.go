package fine

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

//go:generate go run ./gen

// The kernels work on rows: as many consecutive numbers as a vector has lanes, with the
// real parts first. They are given a row's place as minus its offset in bytes.
var (
	lanes    = fft.Width()
	rowBytes = 8 * lanes
)

const (
	firstRadix = 8
	// cachedBytes is the most that several passes work on within a level-1 cache.
	cachedBytes = 24 << 10
	// largeBytes is the size from which a buffer does not stay in the level-2 cache.
	largeBytes = 512 << 10
)

var passes = [...]func(p, twiddles unsafe.Pointer, back, spans int){2: pass2, 3: pass3, 4: pass4, 5: pass5, 6: pass6, 8: pass8}

var lastPasses = [...]func(p, twiddles unsafe.Pointer, spans int){2: lastPass2, 3: lastPass3, 4: lastPass4, 5: lastPass5, 6: lastPass6, 8: lastPass8}

func address[T any](s []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(s)) }

// A line is a plan for forward transforms of one length, by decimation in frequency.
//
// The first pass reads from wherever the numbers are. Further passes split its
// eighths until each is one row. The last step transforms rows across their lanes, a square
// of them at a time, chosen so that each row ends with evenly spaced bins in order. The rows
// themselves are never put in order.
type line struct {
	length int
	first  unsafe.Pointer // the twiddles of the first pass
	pitch  int            // bytes from eighth to eighth, padded to spread them over the caches
	levels []level
	// squares lists the places of each square's rows.
	squares []int
	// places has, for each lanes*spacing bins, those of the spacing rows that hold them.
	places []int
}

// A level splits each span into radix shorter ones, of some bytes.
type level struct {
	radix, bytes int
	twiddles     unsafe.Pointer
}

// lineBytes returns the size of the buffer in which a line works.
func lineBytes(length int) int {
	if 8*length <= cachedBytes {
		return 8 * length
	}
	return 8*length + firstRadix*fft.VecBytes
}

// newLine plans transforms whose rows end with bins that are spacing apart. The length is
// 2^a 3^b 5^c times 256*spacing.
func newLine(length, spacing int) *line {
	rows := length / lanes
	l := &line{length: length, first: twiddles(firstRadix, rows/firstRadix), pitch: lineBytes(length) / firstRadix}
	placeOf := make([]int, firstRadix, rows) // by the lowest bin of a span
	for k := range placeOf {
		placeOf[k] = -k * l.pitch
	}
	span := rows / firstRadix
	for _, radix := range radices(span) {
		span /= radix
		l.levels = append(l.levels, level{radix, span * rowBytes, twiddles(radix, span)})
		for i, n := 0, len(placeOf); len(placeOf) < radix*n; i++ {
			placeOf = append(placeOf, placeOf[i]-span*rowBytes)
		}
	}

	squares := make([][]int, rows/lanes)
	l.places = make([]int, rows)
	for i := range squares {
		for lane := range lanes {
			place := placeOf[(i/spacing*lanes+lane)*spacing+i%spacing]
			squares[i] = append(squares[i], place)
			l.places[squareBins[lane]*len(squares)+i] = place
		}
	}
	// In order of address, the squares are a few runs that the processor can fetch ahead.
	slices.SortFunc(squares, func(a, b []int) int { return cmp.Compare(b[0], a[0]) })
	l.squares = slices.Concat(squares...)
	return l
}

// sections cuts the places into as many runs as there are lanes, and returns each in order of address.
func (l *line) sections() []int {
	length, sectionAt := len(l.places)/lanes, slices.Repeat([]int8{-1}, lineBytes(l.length)/rowBytes) // -1 is padding
	for i, place := range l.places {
		sectionAt[-place/rowBytes] = int8(i / length)
	}
	sorted, filled := make([]int, len(l.places)), make([]int, lanes)
	for row, section := range sectionAt {
		if section >= 0 {
			sorted[int(section)*length+filled[section]] = -row * rowBytes
			filled[section]++
		}
	}
	return sorted
}

// radices returns the fewest radices that make n, and of those the most alike.
func radices(n int) (best []int) {
	switch {
	case n > 4096 && n%8 == 0:
		return append([]int{8}, radices(n/8)...)
	case n == 1:
		return nil
	}
	for radix := len(passes) - 1; radix > 1; radix-- {
		if passes[radix] == nil || n%radix != 0 {
			continue
		}
		list := append([]int{radix}, radices(n/radix)...)
		if best == nil || len(list) < len(best) || len(list) == len(best) && slices.Min(list) > slices.Min(best) {
			best = list
		}
	}
	return best
}

// twiddles returns radix-1 rows of factors for each of the rows that a pass leaves in a span.
func twiddles(radix, rows int) unsafe.Pointer {
	table, n := fft.Aligned[float32](2*lanes*rows*(radix-1)), float64(radix*rows*lanes)
	var byLane [fft.Lanes]complex128
	for lane := range lanes {
		byLane[lane] = bank.Phasor(-float64(lane) / n)
	}
	for row := range rows {
		byRow := bank.Phasor(-float64(row*lanes) / n)
		for lane := range lanes {
			root, w := byRow*byLane[lane], complex128(1)
			for k := range radix - 1 {
				w *= root
				factor, at := fft.Factor(lane, w), 2*lanes*(row*(radix-1)+k)+lane
				table[at], table[at+lanes] = real(factor), imag(factor)
			}
		}
	}
	return address(table)
}

// begin does the first pass from samples, which are complex and plain.
func (l *line) begin(dst unsafe.Pointer, src []byte, c signal.Coding) {
	kernel := fromInt8
	if c.Bits == 32 {
		kernel = fromFloat32
	}
	kernel(dst, l.first, -l.pitch, address(src[:c.Bytes(int64(l.length))]), -int(c.Bytes(int64(l.length/firstRadix))), l.length/lanes/firstRadix)
}

// squaresBytes returns the room that squaresAt needs, with vectors of some width.
func squaresBytes(length, width int) int { return 8 * length / width }

// squaresAt lists the addresses of the squares' rows in a buffer, which the caller must keep alive. Adding
// their places to its start as it goes would take a sixth of the kernel's instructions.
func (l *line) squaresAt(p unsafe.Pointer, room []byte) []unsafe.Pointer {
	rows := signal.As[uint64](room)
	for i, place := range l.squares {
		rows[i] = uint64(uintptr(unsafe.Add(p, -place))) // the collector must not see what room held before
	}
	return unsafe.Slice((*unsafe.Pointer)(address(rows)), len(l.squares))
}

// finish does all but the first pass, in the buffer for which squaresAt gave rows. The first of those is its start.
func (l *line) finish(rows []unsafe.Pointer) {
	p := rows[0]
	if l.pitch == l.length { // it has no padding
		split(l.levels, p, firstRadix)
	} else {
		for k := range firstRadix {
			split(l.levels, unsafe.Add(p, k*l.pitch), 1)
		}
	}
	squares(rows)
}

// split works depth first, so that each span stays in the smallest cache that it fits.
func split(levels []level, p unsafe.Pointer, spans int) {
	for i := range levels {
		l := &levels[i]
		if l.bytes == rowBytes {
			lastPasses[l.radix](p, l.twiddles, spans)
			return
		}
		passes[l.radix](p, l.twiddles, -l.bytes, spans)
		if spans *= l.radix; spans*l.bytes > cachedBytes {
			for k := range spans {
				split(levels[i+1:], unsafe.Add(p, k*l.bytes), 1)
			}
			return
		}
	}
}

// fetchRows brings scattered rows into the cache, far more at a time than a kernel would.
func fetchRows(buffer []byte, places []int) {
	if rowBytes < fft.VecBytes {
		for _, place := range places {
			bank.FetchLine(unsafe.Add(address(buffer), -place))
		}
		return
	}
	for _, place := range places {
		bank.FetchLine(unsafe.Add(address(buffer), -place))
		bank.FetchLine(unsafe.Add(address(buffer), fft.VecBytes/2-place))
	}
}

// at returns a number in a buffer of rows.
func at(buffer []byte, place, lane int) complex128 {
	row := unsafe.Slice((*float32)(address(buffer[-place:][:rowBytes])), 2*lanes)
	return complex(float64(row[lane]), float64(row[lanes+lane]))
}

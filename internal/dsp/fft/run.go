package fft

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// inPanels lets change alter a run a panel at a time. Lane l of panel[i] is
// run[at+i*Lanes+l], and lanes past the end of the run are thrown away.
func inPanels(run []complex64, change func(panel []Vec, at int)) {
	room := panels.Get().(*[leafVecs]Vec)
	defer panels.Put(room)
	for at := 0; at < len(run); at += leafVecs * Lanes {
		part := run[at:min(at+leafVecs*Lanes, len(run))]
		panel := room[:CeilDiv(len(part), Lanes)]
		Load(panel, signal.As[byte](part), signal.Complex64, 0, len(part))
		change(panel, at)
		Store(part, panel, 0, len(part))
	}
}

// Sweep multiplies run[i] by gain exp(2 pi i (start + i slope + i(i-1)/2 curve)).
// The error of curve grows with the square of i: at 2^16 it is 2^-33 turns.
func Sweep(run []complex64, start, slope, curve Turn, gain float32) {
	start += 1 << 31 // so that cutting off the low half rounds
	var turns [batch]phases
	inPanels(run, func(panel []Vec, _ int) {
		now, step := start, slope
		for at := 0; at < len(panel); at += batch {
			part := panel[at:min(at+batch, len(panel))]
			for i := range part {
				for l := range turns[i] {
					turns[i][l] = uint32(now >> 32)
					now, step = now+step, step+curve
				}
			}
			rotate(part, part, turns[:], gain)
		}
		start, slope = now, step
	})
}

// naturalRanks are those of a piece whose bins are in order.
var naturalRanks = func() (ranks [leafVecs]float64) {
	for i := range ranks {
		ranks[i] = float64(i)
	}
	return ranks
}()

// Apply multiplies bins that lie in natural order, from bin First on, by c.
func (c Chirp) Apply(run []complex64) {
	inPanels(run, func(panel []Vec, at int) {
		row := Row{height: len(panel), width: Lanes, pieceRanks: naturalRanks[:]}
		Piece{Data: panel, row: &row, first: at, width: Lanes}.Chirp(panel, &c)
	})
}

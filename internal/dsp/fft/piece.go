package fft

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// PieceVecs is the most Vecs in a Piece.
const PieceVecs = leafVecs

// Piece is a part of a Row's spectrum that fits the level-1 cache. Lanes that
// stand for no bin must stay zero; the methods see to that.
type Piece struct {
	Data []Vec
	At   int // index of Data in its spectrum

	// Lane l < width of Data[i] is bin first + l + step()*row.pieceOrder[i].
	row          *Row
	first, width int
}

func (p Piece) step() int { return p.row.Len() / len(p.Data) }

// Of returns the same piece of another spectrum.
func (p Piece) Of(spec []Vec) []Vec { return front(spec[p.At:], len(p.Data)) }

// Times sets the piece to from * h. from may be the piece's own Data.
func (p Piece) Times(from, h []Vec) {
	multiply(p.Data, front(from, len(p.Data)), front(h, len(p.Data)))
}

// Load fills the piece from a whole spectrum in natural order, in a plain coding.
func (p Piece) Load(src []byte, c signal.Coding) {
	ordered := panels.Get().(*[leafVecs]Vec)
	defer panels.Put(ordered)
	Load(ordered[:len(p.Data)], src[c.Bytes(int64(p.first)):], c, p.step(), p.width)
	for i, rank := range p.row.pieceOrder {
		p.Data[i] = ordered[rank]
	}
}

// Store copies the piece to its places in a whole spectrum in natural order.
func (p Piece) Store(dst []complex64) {
	ordered := panels.Get().(*[leafVecs]Vec)
	defer panels.Put(ordered)
	for i, rank := range p.row.pieceOrder {
		ordered[rank] = p.Data[i]
	}
	Store(dst[p.first:], ordered[:len(p.Data)], p.step(), p.width)
}

// Chirp is a response for a row whose bin j is bin k = First + Stride*j of a
// transform of Length samples. With u = k/Length, less 1 if that is 1/2 or more,
// it is Gain exp(2 pi i turns), where
//
//	turns = A u^2 / (1 + B u) + Phase + (Delay + Shift) u
//
// Turns are reduced in float64, and Shift's part in integers, before anything is
// narrowed to float32.
type Chirp struct {
	A, B, Phase, Delay float64
	Shift, Length      int64
	First, Stride      int64
	Gain               float32
}

// chirpRun is a Chirp in terms of signed bins, for the Vecs of one piece.
type chirpRun struct {
	// These are for the Vec of rank 0, in the order of Float64Place. start is Phase
	// and Shift's part, plus fixedPoint.
	bins, start [Lanes]float64
	// These are added for each further rank.
	rankBins, rankShift          float64
	a, b, delay, length, nyquist float64
}

// fixedPoint, added to some turns, leaves their fraction in the low 32 bits.
const fixedPoint = 3 << 19

// Chirp sets the piece to from times c. from may be the piece's own Data.
func (p Piece) Chirp(from []Vec, c *Chirp) {
	n, rankBins, shift := float64(c.Length), c.Stride*int64(p.step()), Ratio(c.Shift, c.Length)
	run := chirpRun{
		a: c.A / (n * n), b: c.B / n, delay: c.Delay / n, length: n, nyquist: n / 2,
		rankBins: float64(rankBins), rankShift: shift.Times(rankBins).turns(),
	}
	phase, from := c.Phase-math.Round(c.Phase), front(from, len(p.Data))
	for l := range Lanes {
		k := c.First + c.Stride*int64(p.first+min(l, p.width-1))
		run.bins[Float64Place(l)], run.start[Float64Place(l)] = float64(k), phase+shift.Times(k).turns()+fixedPoint
	}
	var turns [batch]phases
	for at := 0; at < len(p.Data); at += batch {
		part := p.Data[at:min(at+batch, len(p.Data))]
		chirpPhases(turns[:len(part)], p.row.pieceRanks[at:], &run)
		rotate(part, from[at:], turns[:], c.Gain)
	}
}

package format

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// batch is samples [from, to) of every stream, being filled row by row.
type batch struct {
	meta     *signal.Meta
	from, to int64
	data     []byte
	rowBytes int64
	gaps     []signal.Gap
}

func newBatch(dst []byte, m *signal.Meta, from, to int64) *batch {
	rowBytes := m.Coding.Bytes(to - from)
	return &batch{meta: m, from: from, to: to, data: dst[:int64(m.Streams())*rowBytes], rowBytes: rowBytes}
}

// at returns the data from a sample of a stream onwards.
func (b *batch) at(stream int, sample int64) []byte {
	return b.data[int64(stream)*b.rowBytes+(sample-b.from)*b.meta.Coding.SampleBits()/8:]
}

// lose records a gap in every stream and clears the bytes wholly within it.
func (b *batch) lose(from, to int64) {
	b.loseIn(signal.Gap{Streams: b.meta.Streams(), From: from, To: to})
}

// loseIn is lose for some streams.
func (b *batch) loseIn(g signal.Gap) {
	g.From, g.To = max(g.From, b.from), min(g.To, b.to)
	if g.From < g.To {
		b.gaps = append(b.gaps, g)
		b.clear(g)
	}
}

// clear clears the bytes wholly within a gap.
func (b *batch) clear(g signal.Gap) {
	first, end := b.meta.Coding.Bytes(g.From-b.from), (g.To-b.from)*b.meta.Coding.SampleBits()/8
	if g.To == b.to {
		end = b.rowBytes
	}
	for i := range g.Streams {
		if !g.Alternate || i%2 == 0 {
			clear(b.at(g.Stream+i, b.from)[first:max(first, end)])
		}
	}
}

// floatExponent has the bits that are all set in a float32 which is NaN or infinite.
const floatExponent = 0x7f800000

// notFinite finds a float that is NaN or infinite.
func (b *batch) notFinite() (stream int, sample int64, found bool) {
	if b.meta.Coding.Bits != 32 {
		return 0, 0, false
	}
	for i, bits := range signal.As[uint32](b.data) {
		if bits&floatExponent == floatExponent {
			at := 4 * int64(i)
			return int(at / b.rowBytes), b.from + at%b.rowBytes/b.meta.Coding.Bytes(1), true
		}
	}
	return 0, 0, false
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

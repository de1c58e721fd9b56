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
	if from, to = max(from, b.from), min(to, b.to); from >= to {
		return
	}
	b.gaps = append(b.gaps, signal.Gap{Streams: b.meta.Streams(), From: from, To: to})
	first, end := b.meta.Coding.Bytes(from-b.from), (to-b.from)*b.meta.Coding.SampleBits()/8
	if to == b.to {
		end = b.rowBytes
	}
	for stream := range b.meta.Streams() {
		clear(b.at(stream, b.from)[first:max(first, end)])
	}
}

// notFinite finds a float that is NaN or infinite.
func (b *batch) notFinite() (stream int, sample int64, found bool) {
	if b.meta.Coding.Bits != 32 {
		return 0, 0, false
	}
	const exponent = 0x7f800000
	for i, bits := range signal.As[uint32](b.data) {
		if bits&exponent == exponent {
			at := 4 * int64(i)
			return int(at / b.rowBytes), b.from + at%b.rowBytes/b.meta.Coding.Bytes(1), true
		}
	}
	return 0, 0, false
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

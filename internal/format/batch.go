package format

import (
	"github.com/kestrel-ridge/chirpdb/internal/memory"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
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

func sampleBits(c signal.Coding) int64 { return int64(c.Bits) * c.Values() }

// at returns the data from a sample of a stream onwards.
func (b *batch) at(stream int, sample int64) []byte {
	return b.data[int64(stream)*b.rowBytes+(sample-b.from)*sampleBits(b.meta.Coding)/8:]
}

// lose records a gap in every stream and clears the bytes wholly within it.
func (b *batch) lose(from, to int64) {
	if from, to = max(from, b.from), min(to, b.to); from >= to {
		return
	}
	b.gaps = append(b.gaps, signal.Gap{Streams: b.meta.Streams(), From: from, To: to})
	first, end := b.meta.Coding.Bytes(from-b.from), (to-b.from)*sampleBits(b.meta.Coding)/8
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

// pieceBytes is how much is read and rearranged at a time: it stays in the
// second-level cache between the two.
const pieceBytes = 256 << 10

// weave says how some streams are interleaved in a run of bytes. From the
// slowest axis to the fastest: time, groups, members, then run samples. A group
// and member belong to stream first + group + member*step.
type weave struct {
	first, step     int
	groups, members int
	run             int64 // 1, or a power of two with samples of whole bytes
	// recode, if set, turns each 8 recorded bytes into the signal's coding.
	recode func(uint64) uint64
}

// byChannel weaves all streams as time, channel, polarisation.
func byChannel(m signal.Meta) weave { return weave{step: 1, groups: 1, members: m.Streams(), run: 1} }

// byPolarisation weaves all streams as time, polarisation, channel.
func byPolarisation(m signal.Meta) weave {
	if m.NChan == 1 {
		return byChannel(m)
	}
	return weave{step: m.NPol, groups: m.NPol, members: m.NChan, run: 1}
}

// fill gives b those of its samples that lie in [origin, end), from bytes whose
// offset 0 holds sample origin.
func (w weave) fill(b *batch, origin, end int64, read func(dst []byte, offset int64) error) error {
	bits := sampleBits(b.meta.Coding)
	stepBits := bits * int64(w.groups*w.members)
	from, to := max(origin, b.from), min(end, b.to)
	if from >= to {
		return nil
	}
	// At least a cache line of each row comes from a piece, or a whole run.
	grain := max(w.run, 512/bits)
	length := min(max(pieceBytes*8/stepBits/grain, 1)*grain, to-from+2*w.run)
	scratch := memory.Get(int(length*stepBits/8 + 16))
	defer scratch.Release()
	for at := from - (from-origin)%w.run; at < to; at += length {
		n := (min(length, to-at) + w.run - 1) / w.run * w.run
		size := (n*stepBits + 7) / 8
		if err := read(scratch.Bytes[:size], (at-origin)*stepBits/8); err != nil {
			return err
		}
		if w.recode != nil {
			recodeWords(scratch.Bytes[:size+7], w.recode)
		}
		w.split(b, scratch.Bytes[:size], at, at+n)
	}
	return nil
}

// split deals samples [from, to), woven in src, to their rows. The first and
// last runs may reach outside the batch.
func (w weave) split(b *batch, src []byte, from, to int64) {
	bits := sampleBits(b.meta.Coding)
	runBits := bits * w.run
	unitBits := runBits * int64(w.groups*w.members)
	deal := func(sample, units, itemBits int64) {
		offset := (sample-from)/w.run*unitBits + (sample-from)%w.run*bits
		for group := range w.groups {
			transpose(
				grid{data: b.at(w.first+group, sample), row: 8 * b.rowBytes * int64(w.step), column: runBits},
				grid{data: src, offset: offset + int64(group*w.members)*runBits, row: unitBits, column: runBits},
				units, int64(w.members), itemBits)
		}
	}
	at, to := max(from, b.from), min(to, b.to)
	if at > from {
		next := min(from+w.run, to)
		deal(at, 1, (next-at)*bits)
		at = next
	}
	if units := (to - at) / w.run; units > 0 {
		deal(at, units, runBits)
		at += units * w.run
	}
	if at < to {
		deal(at, 1, (to-at)*bits)
	}
}

// recodeWords applies a recoding to each whole 8 bytes.
func recodeWords(data []byte, recode func(uint64) uint64) {
	words := signal.As[uint64](data)
	for i, word := range words {
		words[i] = recode(word)
	}
}

// swapFields exchanges each pair of neighbouring fields of some bits.
func swapFields(w uint64, bits uint, low uint64) uint64 { return w&low<<bits | w>>bits&low }

func swapNibbles(w uint64) uint64 { return swapFields(w, 4, 0x0f0f0f0f0f0f0f0f) }

// reversePairs puts the 2-bit values of each byte in the opposite order.
func reversePairs(w uint64) uint64 { return swapFields(swapNibbles(w), 2, 0x3333333333333333) }

func swapBytes16(w uint64) uint64 { return swapFields(w, 8, 0x00ff00ff00ff00ff) }

func swapHalves32(w uint64) uint64 { return swapFields(w, 16, 0x0000ffff0000ffff) }

func swapBytes32(w uint64) uint64 { return swapHalves32(swapBytes16(w)) }

// fromOffsetBinary returns the recoding from offset binary to two's complement.
func fromOffsetBinary(bits int) func(uint64) uint64 {
	signs := ^uint64(0) / (1<<bits - 1) << (bits - 1)
	return func(w uint64) uint64 { return w ^ signs }
}

// twoBitLevels are the values of 2-bit offset-binary codes that keep the most
// of a Gaussian signal.
var twoBitLevels = []float32{-3.316505, -1, 1, 3.316505}

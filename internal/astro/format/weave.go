package format

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// pieceBytes is how much is read and rearranged at a time: it stays in the
// second-level cache between the two.
const pieceBytes = 256 << 10

// weave says how some streams are interleaved in a run of bytes. From the
// slowest axis to the fastest: time, groups, members, then run samples. A group
// and member belong to stream first + group + member*step.
type weave struct {
	first, step     int
	groups, members int
	run             int64    // 1, unless samples are whole bytes
	recode          recoding // nil if the bytes are in the signal's coding already
	// paired says that the runs of each two members are interleaved sample by sample.
	paired bool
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
	bits := b.meta.Coding.SampleBits()
	stepBits := bits * int64(w.groups*w.members)
	from, to := max(origin, b.from), min(end, b.to)
	if from >= to {
		return nil
	}
	// At least a cache line of each row comes from a piece, or a whole run.
	grain := roundUp(512/bits, w.run)
	length := min(max(pieceBytes*8/stepBits/grain, 1)*grain, to-from+2*w.run)
	scratch := memory.Get(int(length*stepBits/8 + 16))
	defer scratch.Release()
	for at := from - (from-origin)%w.run; at < to; at += length {
		n := roundUp(min(length, to-at), w.run)
		size := (n*stepBits + 7) / 8
		if err := read(scratch.Bytes[:size], (at-origin)*stepBits/8); err != nil {
			return err
		}
		if w.recode != nil {
			recodeWords(scratch.Bytes[:size+7], w.recode)
		}
		if w.paired {
			unpair(scratch.Bytes[:size], w.run, bits)
		}
		w.split(b, scratch.Bytes[:size], at, at+n)
	}
	return nil
}

// unpair puts each two interleaved runs one after the other.
func unpair(data []byte, run, bits int64) {
	scratch := memory.Get(int(2 * run * bits / 8))
	defer scratch.Release()
	for pair := range slices.Chunk(data, len(scratch.Bytes)) {
		copy(scratch.Bytes, pair)
		transpose(grid{data: pair, row: run * bits, column: bits}, grid{data: scratch.Bytes, row: 2 * bits, column: bits}, run, 2, bits)
	}
}

// split deals samples [from, to), woven in src, to their rows. The first and
// last runs may reach outside the batch.
func (w weave) split(b *batch, src []byte, from, to int64) {
	bits := b.meta.Coding.SampleBits()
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

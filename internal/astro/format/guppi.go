package format

import (
	"bytes"
	"cmp"
	"math"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// placedBlock is a block whose first sample has a number.
type placedBlock struct {
	*input
	offset, start int64
	holed         bool // lost packets may have left runs of zero bytes
}

// guppiReader reads a series of files of blocks. Blocks are placed by their
// PKTIDX, so that lost ones leave gaps.
type guppiReader struct {
	*Recording
	header       *fields // of the first block
	opening      []byte  // the key of its first card, by which later headers are sought
	recode       recoding
	offsetBinary bool
	survey       *codeSurvey // nil if the coding was stated
	bits         int64       // in a recorded value, which for half floats is less than is stored
	numbered     bool        // blocks have a PKTIDX
	blockBytes   int64
	length       int64 // samples in a block
	advance      int64 // samples from one block to the next: length less the overlap
	packets      int64 // PKTIDX's rise from one block to the next, or 0 without PKTIDX
	origin       int64 // the first block's PKTIDX

	lostFirst *guppiBlock // a block that was cut short before the first whole one

	blocks  []placedBlock // in order; a pipe drops those it is past
	placed  int64
	skipped int64

	// The scan for more blocks stands at offset in files[0].
	files  []*input
	offset int64
}

func openGUPPI(r *Recording) (sampleReader, error) {
	if err := r.overrides.allow("GUPPI", "--layout"); err != nil {
		return nil, err
	}
	g := &guppiReader{Recording: r}
	if err := g.sortFiles(); err != nil {
		return nil, err
	}
	name := g.files[0].name
	var err error
	if g.opening, err = g.files[0].head(int64(len("BLOCSIZE="))); err != nil {
		return nil, err
	}
	first, err := g.next()
	if err != nil {
		return nil, err
	}
	if first == nil {
		return nil, r.inputs[0].errorf("the file holds no whole block of samples, only a header or a fragment; check that it was copied completely")
	}
	second, err := g.next()
	if err != nil {
		return nil, err
	}
	if second != nil && second.input == first.input {
		stray, err := g.leaveOutFirst(*first, *second, name)
		if err != nil {
			return nil, err
		}
		if stray {
			first, second = second, nil
		}
	}
	blocks := []guppiBlock{*first}
	if second != nil {
		blocks = append(blocks, *second)
	}
	return g, g.begin(blocks)
}

// leaveOutFirst leaves out a first block that the second does not follow, unless the third bears the first out.
func (g *guppiReader) leaveOutFirst(first, second guppiBlock, name string) (bool, error) {
	if second.size == first.size && second.packet >= first.packet {
		return false, nil
	}
	third, err := g.peek(1)
	switch {
	case err != nil:
		return false, err
	case second.size != first.size && (len(third) == 0 || third[0].size != first.size):
		g.notef("the first block of %s is left over from another set-up (its BLOCSIZE differs), and is left out", name)
		first.leaveOutBlock()
	case len(third) > 0 && second.packet < third[0].packet && third[0].packet <= first.packet:
		g.leaveOutMisdated(first)
	default:
		return false, nil
	}
	return true, nil
}

// begin describes the recording from its first blocks, and places them.
func (g *guppiReader) begin(blocks []guppiBlock) error {
	first := blocks[0]
	if err := g.describe(first); err != nil {
		return err
	}
	blocks, err := g.settleRise(blocks)
	if err != nil {
		return err
	}
	if lost := g.lostFirst; lost != nil && g.packets > 0 && lost.packet < g.origin && (g.origin-lost.packet)%g.packets == 0 {
		if _, differs := lost.header.differs(g.header, guppiConstants...); !differs {
			g.origin, g.LeadingGap = lost.packet, (g.origin-lost.packet)/g.packets*g.advance
		}
	}
	if g.overrides.Start == "" {
		g.setStart()
	}
	if g.header.err != nil {
		return first.errorf("%w", g.header.err)
	}
	for i, b := range blocks {
		if err := g.place(b, blocks[i+1:]); err != nil {
			return err
		}
	}
	if !g.Pipe {
		if _, err := g.reach(maxSamples); err != nil {
			return err
		}
	}
	return g.chooseCodes(first)
}

// sortFiles orders the files by their first PKTIDX, or else by name.
func (g *guppiReader) sortFiles() error {
	packets := map[*input]int64{}
	for _, in := range g.inputs {
		header, _, err := readGUPPIHeader(in, 0, g.overrides)
		if err != nil {
			return err
		}
		if header != nil {
			packets[in], g.numbered = header.integer("PKTIDX", 0, 0, math.MaxInt64), g.numbered || header.has("PKTIDX")
		}
	}
	g.files = slices.SortedFunc(slices.Values(g.inputs), func(a, b *input) int {
		return cmp.Or(cmp.Compare(packets[a], packets[b]), cmp.Compare(filepath.Base(a.name), filepath.Base(b.name)), cmp.Compare(a.name, b.name))
	})
	for i := 1; i < len(g.files) && !g.numbered; i++ {
		if in, before := g.files[i], g.files[i-1]; filepath.Base(in.name) == filepath.Base(before.name) {
			return in.errorf("without PKTIDX, only names can order the files, and %s has the same; name each file once", before.name)
		}
		g.notef("without PKTIDX, the files were joined in the order of their names, and lost blocks or files cannot be noticed")
	}
	return nil
}

// describe sets the Meta and the blocks' geometry from the first block.
func (g *guppiReader) describe(first guppiBlock) error {
	f := first.header
	g.header, g.blockBytes, g.origin, g.Meta = f, first.size, first.packet, guppiMeta(f, g.overrides)
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	if err := g.overrides.apply(&g.Meta); err != nil {
		return first.errorf("%w", err)
	}
	if err := g.requireBand(); err != nil {
		return err
	}
	g.settleRA(f)
	if width := f.number("CHAN_BW"); width != 0 && g.overrides.BWMHz == 0 && math.Abs(width/g.Meta.ChannelBW()-1) > 1e-3 {
		g.notef("CHAN_BW is %g MHz, but OBSBW/OBSNCHAN is %g; OBSBW was used, as the sample rate bears it out, and --bw overrides it", width, g.Meta.ChannelBW())
	}

	g.bits = f.integer("NBITS", 8, 2, 32)
	bits, stepBits := g.bits*g.Meta.Coding.Values(), g.stepBits()
	g.length = 8 * g.blockBytes / stepBits
	g.advance = g.length - f.integer("OVERLAP", 0, 0, max(g.length-1, 0))
	if g.length*stepBits != 8*g.blockBytes || g.length*bits%8 != 0 || g.advance*bits%8 != 0 {
		f.failf("BLOCSIZE %d and OVERLAP do not divide evenly among %d channels of %d polarisations; correct the header with --header KEY=VALUE",
			g.blockBytes, g.Meta.NChan, g.Meta.NPol)
	}
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	return nil
}

// stepBits returns the recorded size of one sample of every stream.
func (g *guppiReader) stepBits() int64 {
	return g.bits * g.Meta.Coding.Values() * int64(g.Meta.Streams())
}

// reach counts the last block's overlap, which no later block repeats.
func (g *guppiReader) reach(to int64) (int64, error) {
	for len(g.files) > 0 && g.blocks[len(g.blocks)-1].start+g.advance < to {
		b, err := g.next()
		if b != nil && err == nil {
			err = g.place(*b, nil)
		}
		if err != nil {
			return 0, err
		}
	}
	return min(to, g.blocks[len(g.blocks)-1].start+g.length), nil
}

// fill takes samples that two blocks hold from the earlier. Only those that no block holds are a gap.
func (g *guppiReader) fill(b *batch) error {
	first, _ := slices.BinarySearchFunc(g.blocks, b.from+1, func(block placedBlock, at int64) int { return cmp.Compare(block.start+g.length, at) })
	needed, blocks := g.blocks[first], g.blocks[max(first-1, 0):]
	if g.Pipe {
		g.blocks = blocks
		needed.release(needed.offset)
	}
	at := b.from
	for _, block := range blocks {
		if at >= b.to {
			break
		}
		if err := g.fillFrom(b, block, max(at, block.start)); err != nil {
			return err
		}
		at = max(at, block.start+g.length)
	}
	b.lose(0, g.LeadingGap)
	for i := 1; i < len(blocks) && blocks[i-1].start < b.to; i++ {
		b.lose(blocks[i-1].start+g.length, blocks[i].start)
	}
	return nil
}

// fillFrom reads a block from some sample on. Its order is channel, time,
// polarisation; or for PKTFMT SIMPLE, time, channel, polarisation.
func (g *guppiReader) fillFrom(b *batch, block placedBlock, from int64) error {
	to := min(b.to, block.start+g.length)
	if from >= to {
		return nil
	}
	w, parts := byChannel(g.Meta), 1
	if w.recode = g.recode; g.header.values["PKTFMT"] != "SIMPLE" {
		w.members, parts = g.Meta.NPol, g.Meta.NChan
	}
	for part := range parts {
		w.first = part * w.members
		stepBits := g.bits * g.Meta.Coding.Values() * int64(w.members)
		row := block.offset + int64(part)*g.length*stepBits/8
		start := row + (from-block.start)*stepBits/8
		if err := w.fill(b, from, to, func(dst []byte, offset int64) error { return g.readCoded(block, dst, start, offset) }); err != nil {
			return err
		}
		for _, lost := range block.lostWithin(row, row+g.length*stepBits/8) {
			first, end := 8*(lost.From-row)/stepBits, roundUp(8*(lost.To-row), stepBits)/stepBits
			b.loseIn(signal.Gap{Stream: w.first, Streams: w.members, From: max(block.start+first, from), To: block.start + end})
		}
		if !block.holed {
			continue
		}
		err := zeroRuns(block.input, max(start-minZeroRun, row), min(row+((to-block.start)*stepBits+7)/8+minZeroRun, row+g.length*stepBits/8), func(first, end int64) {
			gap := signal.Gap{Stream: w.first, Streams: w.members,
				From: max(block.start+(8*(first-row)+stepBits-1)/stepBits, from), To: min(block.start+8*(end-row)/stepBits, to)}
			if gap.From < gap.To {
				b.gaps = append(b.gaps, gap)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readCoded reads the bytes at an offset from start as if they were in the
// signal's width.
func (g *guppiReader) readCoded(block placedBlock, dst []byte, start, offset int64) error {
	if g.bits == int64(g.Meta.Coding.Bits) {
		return block.read(dst, start+offset)
	}
	halves := memory.Get(len(dst) / 2)
	defer halves.Release()
	err := block.read(halves.Bytes, start+offset/2)
	widenHalves(signal.As[float32](dst), signal.As[uint16](halves.Bytes))
	return err
}

// minZeroRun is how many zero bytes in a row are lost data rather than noise.
const minZeroRun = 64

// zeroRuns reports each such run among bytes [from, to) of an input.
func zeroRuns(in *input, from, to int64, report func(first, end int64)) error {
	scratch := memory.Get(int(to - from))
	defer scratch.Release()
	if err := in.read(scratch.Bytes, from); err != nil {
		return err
	}
	var zeros [minZeroRun]byte
	for rest := scratch.Bytes; ; {
		i := bytes.Index(rest, zeros[:])
		if i < 0 {
			return nil
		}
		first := to - int64(len(rest)-i)
		rest = bytes.TrimLeft(rest[i:], "\x00")
		report(first, to-int64(len(rest)))
	}
}

package format

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
)

// guppiBlock is a header and the whole block of data after it.
type guppiBlock struct {
	*input
	header *fields
	offset int64 // of the data
	size   int64
	packet int64 // PKTIDX
}

// placedBlock is a block whose first sample has a number.
type placedBlock struct {
	*input
	offset, start int64
}

// guppiReader reads a series of files of blocks. Blocks are placed by their
// PKTIDX, so that lost ones leave gaps.
type guppiReader struct {
	*Recording
	header     *fields // of the first block
	recode     recoding
	blockBytes int64
	length     int64 // samples in a block
	advance    int64 // samples from one block to the next: length less the overlap
	packets    int64 // PKTIDX's rise from one block to the next, or 0 without PKTIDX
	origin     int64 // the first block's PKTIDX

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
	if second != nil && second.input == first.input && second.size != first.size {
		g.notef("the first block of %s is left over from another set-up (its BLOCSIZE differs), and is left out", name)
		first, second = second, nil
	}
	if err := g.describe(*first); err != nil {
		return nil, err
	}
	if second != nil {
		err = g.place(*second)
	}
	return g, err
}

// sortFiles orders the files by their first PKTIDX, or else by name.
func (g *guppiReader) sortFiles() error {
	packets, numbered := map[*input]int64{}, false
	for _, in := range g.inputs {
		header, _, err := readGUPPIHeader(in, 0, g.overrides)
		if err != nil {
			return err
		}
		if header != nil {
			packets[in], numbered = header.integer("PKTIDX", 0, 0, math.MaxInt64), numbered || header.has("PKTIDX")
		}
	}
	g.files = slices.SortedFunc(slices.Values(g.inputs), func(a, b *input) int {
		return cmp.Or(cmp.Compare(packets[a], packets[b]), cmp.Compare(filepath.Base(a.name), filepath.Base(b.name)), cmp.Compare(a.name, b.name))
	})
	for i := 1; i < len(g.files) && !numbered; i++ {
		if in, before := g.files[i], g.files[i-1]; filepath.Base(in.name) == filepath.Base(before.name) {
			return in.errorf("without PKTIDX, only names can order the files, and %s has the same; name each file once", before.name)
		}
		g.notef("without PKTIDX, the files were joined in the order of their names, and lost blocks or files cannot be noticed")
	}
	return nil
}

// next returns the next whole block, or nil at the end of the last file.
func (g *guppiReader) next() (*guppiBlock, error) {
	for ; len(g.files) > 0; g.files, g.offset = g.files[1:], 0 {
		in := g.files[0]
		header, size, err := readGUPPIHeader(in, g.offset, g.overrides)
		if err != nil {
			return nil, err
		}
		if header == nil {
			// What is left may be a cut-off header, but not further blocks.
			limit := g.offset + maxGUPPIHeader + g.blockBytes
			if end, err := in.reach(limit); err != nil {
				return nil, err
			} else if end == limit {
				return nil, in.errorf("there is no block header at byte %d, so the file is damaged; ingest the part before it with head -c %[1]d FILE | chirpdb ingest NAME -", g.offset)
			}
		} else {
			b := &guppiBlock{in, header, g.offset + size, header.integer("BLOCSIZE", required, 1, maxGUPPIBlock), header.integer("PKTIDX", 0, 0, 1<<60)}
			if header.err != nil {
				return nil, in.errorf("%w", header.err)
			}
			if end, err := in.reach(b.offset + b.size); err != nil {
				return nil, err
			} else if end == b.offset+b.size {
				return b, g.stepOver(b)
			}
		}
		if in.size > g.offset {
			g.notef("%s ends within a block; its last %d bytes are left out", in.name, in.size-g.offset)
		}
	}
	return nil, nil
}

// stepOver moves the scan past a block. Some recorders pad its data too.
func (g *guppiReader) stepOver(b *guppiBlock) error {
	g.offset = b.offset + b.size
	if b.header.number("DIRECTIO") == 0 || b.size%directIOAlign == 0 {
		return nil
	}
	found, err := isGUPPIAt(b.input, g.offset)
	if !found {
		g.offset = b.offset + roundUp(b.size, directIOAlign)
	}
	return err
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
	if width := f.number("CHAN_BW"); width != 0 && g.overrides.BWMHz == 0 && math.Abs(width/g.Meta.ChannelBW()-1) > 1e-3 {
		g.notef("CHAN_BW is %g MHz, but OBSBW/OBSNCHAN is %g; OBSBW was used, and --bw overrides it", width, g.Meta.ChannelBW())
	}

	bits := g.Meta.Coding.SampleBits()
	stepBits := bits * int64(g.Meta.Streams())
	g.length = 8 * g.blockBytes / stepBits
	g.advance = g.length - f.integer("OVERLAP", 0, 0, max(g.length-1, 0))
	if g.length*stepBits != 8*g.blockBytes || g.length*bits%8 != 0 || g.advance*bits%8 != 0 {
		f.failf("BLOCSIZE %d and OVERLAP do not divide evenly among %d channels of %d polarisations; correct the header with --header KEY=VALUE",
			g.blockBytes, g.Meta.NChan, g.Meta.NPol)
	}
	before := g.countPackets(stepBits)
	if g.overrides.Start == "" {
		if before/g.Meta.Rate > 1e9 || before > 1<<53 {
			f.failf("PKTIDX %d is too far into an observation; give --start TIME", g.origin)
			before = 0
		}
		if !f.has("PKTIDX") {
			g.notef("without PKTIDX, the first block was taken to begin the observation; if it is a later one, give --start TIME")
		}
		g.Meta.Start = guppiEpoch(f).AddSamples(int64(math.Round(before)), g.Meta.Rate)
	}
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	if err := g.chooseCodes(first); err != nil {
		return err
	}
	return g.place(first)
}

// countPackets works out PKTIDX's rise from block to block, and returns how many
// samples of the observation came before the first block.
func (g *guppiReader) countPackets(stepBits int64) float64 {
	f := g.header
	switch {
	case !f.has("PKTIDX"):
		return 0
	case f.has("PIPERBLK"):
		g.packets = f.integer("PIPERBLK", required, 1, 1<<40)
		return float64(max(g.origin-f.integer("PKTSTART", 0, 0, 1<<60), 0)) * float64(g.advance) / float64(g.packets)
	}
	packetBits := 8 * f.integer("PKTSIZE", required, 1, maxGUPPIBlock)
	if g.packets = g.advance * stepBits / packetBits; g.packets*packetBits != g.advance*stepBits {
		f.failf("a block is not a whole number of PKTSIZE %d packets; give PKTIDX's rise from block to block with --header PIPERBLK=N", packetBits/8)
	}
	return float64(g.origin) * float64(packetBits) / float64(stepBits)
}

// place gives a block its samples' numbers.
func (g *guppiReader) place(b guppiBlock) error {
	if key, ok := b.header.differs(g.header, "BLOCSIZE", "OVERLAP", "OBSFREQ", "OBSBW", "OBSNCHAN", "NPOL", "NBITS", "TBIN",
		"PKTFMT", "PKTSIZE", "STT_IMJD", "STT_SMJD", "STT_OFFS"); ok {
		return b.errorf("%s is %q in the block at byte %d, but %q at first; ingest different observations, and different recorders' bands, as separate signals",
			key, b.header.values[key], b.offset, g.header.values[key])
	}
	index := g.placed
	if g.packets != 0 {
		if index = (b.packet - g.origin) / g.packets; b.packet > g.origin && index*g.packets != b.packet-g.origin {
			return b.errorf("PKTIDX %d is not a whole number of blocks (%d packets) after the first, %d; if the rise is another, give --header PIPERBLK=N",
				b.packet, g.packets, g.origin)
		}
	}
	if tooMuchLost(float64(index-g.placed)*float64(b.size), float64((g.placed+1)*b.size)) {
		return b.errorf("PKTIDX jumps to %d, which would make the signal nearly all gap; ingest the parts as separate signals", b.packet)
	}
	if g.placed > 0 {
		if last := g.blocks[len(g.blocks)-1]; index <= last.start/g.advance {
			if g.skipped++; b.input != last.input || g.skipped > g.placed+1 {
				return b.errorf("PKTIDX %d repeats earlier data; name each file once, or give --header PKTIDX= to take blocks in the order that they lie", b.packet)
			}
			g.notef("the block with PKTIDX %d repeats or goes back in time, and is left out", b.packet)
			return nil
		}
	}
	if b.header.number("NDROP") > 0 {
		g.notef("the recorder lost packets within some blocks (NDROP); it does not say where, so they are not among the gaps")
	}
	g.blocks = append(g.blocks, placedBlock{b.input, b.offset, index * g.advance})
	g.placed++
	return nil
}

// reach counts the last block's overlap, which no later block repeats.
func (g *guppiReader) reach(to int64) (int64, error) {
	for len(g.files) > 0 && g.blocks[len(g.blocks)-1].start+g.advance < to {
		b, err := g.next()
		if b != nil && err == nil {
			err = g.place(*b)
		}
		if err != nil {
			return 0, err
		}
	}
	return min(to, g.blocks[len(g.blocks)-1].start+g.length), nil
}

// fill takes samples that two blocks hold from the earlier. A lost block is a gap
// from its first sample on, as other readers have it.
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
	for i := 1; i < len(blocks) && blocks[i-1].start < b.to; i++ {
		b.lose(blocks[i-1].start+g.advance, blocks[i].start)
	}
	return nil
}

// fillFrom reads a block from some sample on. Its order is channel, time,
// polarisation; or for PKTFMT SIMPLE, time, channel, polarisation.
func (g *guppiReader) fillFrom(b *batch, block placedBlock, from int64) error {
	w, parts := byChannel(g.Meta), 1
	if w.recode = g.recode; g.header.values["PKTFMT"] != "SIMPLE" {
		w.members, parts = g.Meta.NPol, g.Meta.NChan
	}
	for part := range parts {
		w.first = part * w.members
		start := block.offset + g.Meta.Coding.Bytes((int64(part)*g.length+from-block.start)*int64(w.members))
		if err := w.fill(b, from, block.start+g.length, func(dst []byte, offset int64) error { return block.read(dst, start+offset) }); err != nil {
			return err
		}
	}
	return nil
}

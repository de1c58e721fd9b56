package format

import "math"

// This file finds the whole blocks in GUPPI files, among damaged ones and junk.

// guppiBlock is a header and the whole block of data after it.
type guppiBlock struct {
	*input
	header *fields
	begin  int64 // of the header
	offset int64 // of the data
	size   int64
	packet int64 // PKTIDX
}

// next returns the next whole block, or nil at the end of the last file.
func (g *guppiReader) next() (b *guppiBlock, err error) {
	for b == nil && err == nil && len(g.files) > 0 {
		in := g.files[0]
		if b, err = g.takeBlock(in); g.offset == in.size {
			g.files, g.offset = g.files[1:], 0
		}
	}
	return b, err
}

// takeBlock moves the scan to the next header or the input's end, and returns
// the whole block that it passed, if any.
func (g *guppiReader) takeBlock(in *input) (*guppiBlock, error) {
	at := g.offset
	b, err := g.readBlock(in, at)
	if err != nil {
		return nil, err
	}
	search, used := at+1, at
	if b != nil {
		if used, err = b.paddedEnd(); err != nil {
			return nil, err
		}
		if found, err := isGUPPIAt(in, used); found || err != nil || used == in.size {
			g.offset = used
			return b, err
		}
		search = b.offset
	}
	if g.offset, err = g.findHeader(in, search, used); err != nil {
		return nil, err
	}
	if b != nil && g.offset < b.offset+b.size {
		g.cutShort(b) // by the next header
		b, used = nil, at
	}
	if g.offset < in.size && !g.numbered {
		if in.spooled && g.header != nil {
			in.leaveOut(used, g.offset)
			return nil, in.breakAt(g.offset, in.errorf("it is damaged at byte %d, and without PKTIDX the later blocks cannot be placed", used))
		}
		return nil, in.errorf("the file is damaged at byte %d, and without PKTIDX the later blocks cannot be placed; ingest the part before it with head -c %[1]d FILE | chirpdb ingest NAME -", used)
	}
	if g.offset > used {
		in.leaveOut(used, g.offset)
		g.notef("bytes %d to %d of %s are not a whole block, and are left out", used, g.offset, in.name)
	}
	return b, nil
}

// readBlock returns the block whose header is at an offset, or nil if no whole one is.
func (g *guppiReader) readBlock(in *input, offset int64) (*guppiBlock, error) {
	header, cards, err := readGUPPIHeader(in, offset, g.overrides)
	if header == nil {
		return nil, err
	}
	size := cards
	if header.number("DIRECTIO") != 0 {
		size = roundUp(size, directIOAlign)
	}
	b := &guppiBlock{in, header, offset, offset + size, header.integer("BLOCSIZE", required, 1, maxGUPPIBlock), header.integer("PKTIDX", 0, 0, 1<<60)}
	switch {
	case in.hasLost(offset, offset+cards):
		return nil, nil
	case in.spooled && g.header != nil && (header.err != nil || b.size > g.blockBytes+maxLostBytes): // it is passed over as junk is
		return nil, nil
	case header.err != nil:
		return nil, in.errorf("%w", header.err)
	}
	if end, err := in.reach(b.offset + b.size); err != nil || end < b.offset+b.size {
		g.cutShort(b)
		return nil, err
	}
	return b, nil
}

// cutShort remembers the earliest block that is not whole. If it comes before all others, the signal begins with its gap.
func (g *guppiReader) cutShort(b *guppiBlock) {
	if g.lostFirst == nil {
		g.lostFirst = b
	}
}

// paddedEnd returns where a block ends. Some recorders pad its data too.
func (b *guppiBlock) paddedEnd() (int64, error) {
	end := b.offset + b.size
	if found, err := isGUPPIAt(b.input, end); found || err != nil || b.header.number("DIRECTIO") == 0 {
		return end, err
	}
	return b.reach(b.offset + roundUp(b.size, directIOAlign))
}

// findHeader returns the place of the next header from an offset on, or the input's size. No block has the bytes from some later offset up to it.
func (g *guppiReader) findHeader(in *input, from, unused int64) (int64, error) {
	if in.spooled {
		at, err := in.find(g.opening, from, max(from, unused))
		if err == nil && at >= unused {
			at, err = in.seek(g.opening, at, math.MaxInt64)
		}
		if at < 0 {
			at = in.size
		}
		return at, err
	}
	limit := in.size
	if in.pipe { // which keeps all that is searched
		limit = max(from, in.size) + g.blockBytes + maxLostBytes
	}
	at, err := in.find(g.opening, from, limit)
	switch {
	case err != nil:
		return 0, err
	case at == limit && in.size > limit:
		return 0, in.errorf("there is no block header from byte %d to %d, so the recording is damaged; save it to a file and ingest that", from, limit)
	case at == limit:
		return in.size, nil
	}
	return at, nil
}

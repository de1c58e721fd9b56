package format

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// This file gives GUPPI blocks their places in time. No lone block moves the reader's clock: one that jumps ahead is believed only if those after it bear it out.

// guppiConstants are the cards that all the blocks of one signal share.
var guppiConstants = strings.Fields(`BLOCSIZE OVERLAP OBSFREQ OBSBW OBSNCHAN NPOL NBITS TBIN DATATYPE ENCODING PKTFMT PKTSIZE
	STT_IMJD STT_SMJD STT_OFFS SRC_NAME TELESCOP`)

// place gives a block its samples' numbers, or leaves it out. It is given any blocks that have been read after it.
func (g *guppiReader) place(b guppiBlock, later []guppiBlock) error {
	index, err := g.indexOf(b)
	if err != nil {
		return g.passFault(b, later, err)
	}
	if g.placed == 0 {
		return g.add(b, index)
	}
	last := g.blocks[len(g.blocks)-1]
	switch previous := last.start / g.advance; {
	case index <= previous:
		return g.passRepeat(b, later, last)
	case index > previous+1:
		misdated, err := g.jumpsAlone(b, later, previous, index)
		if misdated {
			g.leaveOutMisdated(b)
		}
		if misdated || err != nil {
			return err
		}
	}
	return g.add(b, index)
}

// indexOf returns how many blocks come before one in time.
func (g *guppiReader) indexOf(b guppiBlock) (int64, error) {
	if key, ok := b.header.differs(g.header, guppiConstants...); ok {
		return 0, b.errorf("%s is %q in the block at byte %d, but %q at first; ingest different observations, and different recorders' bands, as separate signals",
			key, b.header.values[key], b.offset, g.header.values[key])
	}
	if g.packets == 0 {
		return g.placed, nil
	}
	index := (b.packet - g.origin) / g.packets
	if b.packet > g.origin && index*g.packets != b.packet-g.origin {
		return 0, b.errorf("PKTIDX %d is not a whole number of blocks (%d packets) after the first, %d; if the rise is another, give --header PIPERBLK=N",
			b.packet, g.packets, g.origin)
	}
	return index, nil
}

func (g *guppiReader) add(b guppiBlock, index int64) error {
	err := g.checkLost(float64(index-g.placed)*float64(b.size), b.input, "PKTIDX jumps to %d, which would make the signal nearly all gap", b.packet)
	if err != nil {
		return b.breakAt(b.begin, err)
	}
	dropped := b.header.number("NDROP") > 0
	if dropped {
		g.notef("the recorder lost packets within some blocks (NDROP); only those that left %d zero bytes in a row are among the gaps", minZeroRun)
	}
	holed := dropped || g.header.values["PKTFMT"] == "VDIF" && g.bits != 4
	g.blocks = append(g.blocks, placedBlock{b.input, b.offset, index * g.advance, holed})
	g.placed++
	if g.survey == nil {
		return nil
	}
	return cmp.Or(g.surveyBlocks(g.blocks[len(g.blocks)-1:]), g.checkCodes())
}

// peek returns the next whole blocks, as many as there are, and leaves the scan where it is. A fault ends them, and is met again later.
func (g *guppiReader) peek(n int) (blocks []guppiBlock, _ error) {
	files, offset, lostFirst := g.files, g.offset, g.lostFirst
	defer func() { g.files, g.offset, g.lostFirst = files, offset, lostFirst }()
	for len(blocks) < n {
		b, err := g.next()
		if b == nil || err != nil {
			if isStreamError(err) {
				return nil, err
			}
			break
		}
		blocks = append(blocks, *b)
	}
	return blocks, nil
}

// following returns the n blocks after one, of which some may have been read.
func (g *guppiReader) following(later []guppiBlock, n int) ([]guppiBlock, error) {
	more, err := g.peek(n - len(later))
	blocks := slices.Concat(later, more)
	return blocks[:min(n, len(blocks))], err
}

// witnesses returns how many blocks are looked at, to judge one that is out of order.
func (g *guppiReader) witnesses() int { return int(min(max(maxLostBytes/g.blockBytes, 3), 8)) }

// indicesAfter returns those of the next n blocks of one input, but for any with a fault.
func (g *guppiReader) indicesAfter(b guppiBlock, later []guppiBlock, n int) (indices []int64, next []guppiBlock, _ error) {
	blocks, err := g.following(later, n)
	for _, other := range blocks {
		if index, fault := g.indexOf(other); fault == nil && other.input == b.input {
			indices, next = append(indices, index), append(next, other)
		}
	}
	return indices, next, err
}

// jumpsAlone reports whether, soon after a block that jumps ahead, the blocks go on from before the jump. One that is merely late does not.
func (g *guppiReader) jumpsAlone(b guppiBlock, later []guppiBlock, previous, index int64) (bool, error) {
	indices, next, err := g.indicesAfter(b, later, g.witnesses())
	latest := index
	for i, other := range indices {
		stays := i == 0 || i+1 < len(indices) && other < indices[i+1] && indices[i+1] <= latest && !skips(indices[i:], index, latest)
		if previous < other && other < index+int64(i) && other < latest && stays && (other < index || other == previous+int64(i)+2) {
			return true, nil
		}
		latest = max(latest, other)
	}
	if len(indices) == 0 || indices[0] != index {
		return false, err
	}
	own, err1 := b.peek(b.offset, min(b.size, pieceBytes))
	other, err2 := b.peek(next[0].offset, min(b.size, pieceBytes))
	return !bytes.Equal(own, other), cmp.Or(err1, err2)
}

// skips reports whether some indices step over those from first to last, as they do once late blocks have come.
func skips(indices []int64, first, last int64) bool {
	i := slices.IndexFunc(indices, func(index int64) bool { return index >= first })
	return i >= 0 && indices[i] == last+1
}

func (g *guppiReader) leaveOutMisdated(b guppiBlock) {
	g.notef("the block with PKTIDX %d is ahead of those on both sides, and is left out as misdated", b.packet)
	b.leaveOutBlock()
}

// passRepeat leaves out a block whose time has passed. A spooled pipe breaks if many in a row do so, since its clock has then stepped.
func (g *guppiReader) passRepeat(b guppiBlock, later []guppiBlock, last placedBlock) error {
	for n := 1; b.spooled; n++ {
		indices, _, err := g.indicesAfter(b, later, n)
		if err != nil {
			return err
		}
		if len(indices) < n || indices[n-1] > last.start/g.advance {
			break
		}
		if n == g.witnesses() {
			return b.breakAt(b.begin, b.errorf("PKTIDX goes back to %d, and stays there", b.packet))
		}
	}
	g.skipped++
	if b.input != last.input || g.skipped > g.placed+1 {
		return b.breakAt(b.begin, b.errorf("PKTIDX %d repeats earlier data; name each file once, or give --header PKTIDX= to take blocks in the order that they lie", b.packet))
	}
	g.notef("the block with PKTIDX %d repeats or goes back in time, and is left out", b.packet)
	b.leaveOutBlock()
	return nil
}

// passFault leaves out a spooled block whose header does not fit, if one soon after it does. Otherwise the pipe breaks there.
func (g *guppiReader) passFault(b guppiBlock, later []guppiBlock, fault error) error {
	if !b.spooled || g.packets == 0 {
		return b.breakAt(b.begin, fault)
	}
	for n := 1; n <= mostBadHeaders; n++ {
		next, err := g.following(later, n)
		if err != nil {
			return err
		}
		if len(next) < n {
			break
		}
		if _, other := g.indexOf(next[n-1]); other == nil {
			g.notef("a block is left out, and its time is a gap: %v", fault)
			b.leaveOutBlock()
			return nil
		}
	}
	return b.breakAt(b.begin, fault)
}

func (b *guppiBlock) leaveOutBlock() {
	b.leaveOut(b.begin, b.offset+b.size)
	b.forget(b.offset, b.offset+b.size)
}

package format

import (
	"math"
	"math/big"
	"slices"
)

// This file works out how far PKTIDX rises from one block to the next. PKTSIZE
// alone does not say: programs that cut a recording down to fewer bits or
// channels leave it and PKTIDX as they were.

// How many blocks are looked at, at most. A pipe has to hold them in memory.
const (
	guppiLookAhead     = 64
	guppiPipeLookAhead = 4
)

// claimedRise returns the rise that PKTSIZE implies, or 0 if it implies none.
func (g *guppiReader) claimedRise() int64 {
	packetBits, blockBits := 8*g.header.integer("PKTSIZE", 0, 0, maxGUPPIBlock), g.advance*g.stepBits()
	if packetBits == 0 || blockBits%packetBits != 0 {
		return 0
	}
	return blockBits / packetBits
}

// settleRise sets g.packets from the first blocks. It reads on until their steps
// bear the header out, and returns all that it has read.
func (g *guppiReader) settleRise(blocks []guppiBlock) ([]guppiBlock, error) {
	f, first := g.header, blocks[0]
	if !f.has("PKTIDX") {
		return blocks, nil
	}
	if f.has("PIPERBLK") {
		g.packets = f.integer("PIPERBLK", required, 1, 1<<40)
		return blocks, nil
	}
	claimed, limit := g.claimedRise(), guppiLookAhead
	if g.Pipe {
		limit = guppiPipeLookAhead
	}
	for len(blocks) < limit && !slices.Contains(packetSteps(blocks), claimed) {
		b, err := g.next()
		if err != nil {
			return nil, err
		}
		if b == nil {
			break
		}
		blocks = append(blocks, *b)
	}
	steps := packetSteps(blocks)
	var orLost int64
	switch g.packets, orLost = g.chooseRise(claimed, steps); {
	case orLost != 0:
		return nil, first.errorf("PKTIDX rises by %d or more a block, and the header implies %d; if the file was cut to fewer bits or channels give --header PIPERBLK=%[1]d, and if blocks were lost --header PIPERBLK=%[2]d",
			g.packets, orLost)
	case g.packets == 0 && len(steps) == 0 && (g.overrides.Start != "" || g.origin == g.startPacket()):
		g.packets = 1 // nothing depends on it
	case g.packets == 0:
		return nil, first.errorf("neither PKTSIZE nor the blocks show PKTIDX's rise from block to block; give it with --header PIPERBLK=N")
	case g.packets != claimed:
		g.notef("PKTIDX was taken to rise by %d a block, which is not what PKTSIZE implies; --header PIPERBLK=N overrides it", g.packets)
	}
	return blocks, nil
}

// packetSteps returns the rises in PKTIDX, leaving out blocks that repeat or go back.
func packetSteps(blocks []guppiBlock) (steps []int64) {
	latest := blocks[0].packet
	for _, b := range blocks {
		if b.packet > latest {
			steps, latest = append(steps, b.packet-latest), b.packet
		}
	}
	return steps
}

// chooseRise returns the rise that best explains some steps, or 0. A step is a
// multiple of the rise, and more than it only where blocks were lost. A file that was cut down looks just like
// one that lost blocks regularly, and then orLost is the rise that it has in the second case.
func (g *guppiReader) chooseRise(claimed int64, steps []int64) (rise, orLost int64) {
	fits := func(rise int64) bool {
		return rise > 0 && !slices.ContainsFunc(steps, func(step int64) bool { return step%rise != 0 })
	}
	var least, repeats, common int64
	if len(steps) > 0 {
		least = slices.Min(steps)
	}
	for _, step := range steps {
		if step == least {
			repeats++
		}
		common = new(big.Int).GCD(nil, nil, big.NewInt(common), big.NewInt(step)).Int64()
	}
	counted := (&fields{values: g.header.values}).integer("NPKT", 0, 0, math.MaxInt32)
	eightBit := claimed * 8 / g.bits // if the packets held 8-bit samples
	switch rise = claimed; {
	case claimed > 0 && least == claimed:
	case claimed > 0 && counted%claimed == 0 && g.advance == g.length && fits(counted):
		return counted, 0
	case g.bits < 8 && g.header.values["PKTFMT"] == "1SFA" && fits(eightBit) && (g.bits == 2 || least == eightBit):
		rise = eightBit
	case fits(least) && !fits(claimed) && (repeats > 1 || claimed == 0):
		rise = least
	}
	const deepestCut = 16 * maxChannels // from 32 bits to 2, and to one channel
	if fits(rise) && common > rise && common/rise <= deepestCut {
		return common, rise
	}
	return rise, 0
}

// startPacket returns the PKTIDX at the time that the STT cards give.
func (g *guppiReader) startPacket() int64 { return g.header.integer("PKTSTART", 0, 0, 1<<60) }

// setStart sets the time of the first block.
func (g *guppiReader) setStart() {
	f := g.header
	var blocks float64 // since the observation began
	if g.packets == 0 {
		g.notef("without PKTIDX, the first block was taken to begin the observation; if it is a later one, give --start TIME")
	} else {
		blocks = float64(g.origin-g.startPacket()) / float64(g.packets)
	}
	before := math.Round(blocks * float64(g.advance))
	switch {
	case blocks < -1:
		f.failf("PKTIDX %d is more than a block before PKTSTART; give --start TIME", g.origin)
	case before/g.Meta.Rate > maxSkippedSeconds || before > 1<<53:
		f.failf("PKTIDX %d is too far into an observation; give --start TIME", g.origin)
	default:
		g.startAfter(guppiEpoch(f), int64(before))
	}
}

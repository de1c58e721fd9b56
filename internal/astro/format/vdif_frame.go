package format

import (
	"encoding/binary"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	vdifHeaderSize = 32
	maxVDIFFrame   = 1 << 20
	maxVDIFThreads = 1024
	vdifSync       = 0xacabfeed // word 5 of several extended headers
)

// vdifHeader is a frame's header. A legacy one has only its first four words.
type vdifHeader [8]uint32

func parseVDIF(frame []byte) (h vdifHeader) {
	for i := range min(len(h), len(frame)/4) {
		h[i] = binary.LittleEndian.Uint32(frame[4*i:])
	}
	return h
}

func (h vdifHeader) invalid() bool     { return h[0]>>31 != 0 }
func (h vdifHeader) legacy() bool      { return h[0]>>30&1 != 0 }
func (h vdifHeader) number() int64     { return int64(h[1] & 0xffffff) }
func (h vdifHeader) frameBytes() int64 { return int64(h[2]&0xffffff) * 8 }
func (h vdifHeader) channels() int64   { return 1 << (h[2] >> 24 & 31) }
func (h vdifHeader) station() uint32   { return h[3] & 0xffff }
func (h vdifHeader) thread() int       { return int(h[3] >> 16 & 0x3ff) }

func (h vdifHeader) size() int64 {
	if h.legacy() {
		return vdifHeaderSize / 2
	}
	return vdifHeaderSize
}

// extension returns the extended data version.
func (h vdifHeader) extension() uint32 {
	if h.legacy() {
		return 0
	}
	return h[4] >> 24
}

// vdifShape is the bits of a header that say how its frame holds samples.
type vdifShape [3]uint32

func (h vdifHeader) shape() vdifShape { return vdifShape{h[0] >> 30 & 1, h[2], h[3] >> 26} }

// sameShape reports whether h is valid and holds samples as o does.
func (h vdifHeader) sameShape(o vdifHeader) bool { return !h.invalid() && h.shape() == o.shape() }

// possible reports whether the frame's length leaves a payload, and is within the limit.
func (h vdifHeader) possible() bool {
	return h.frameBytes() > h.size() && h.frameBytes() <= maxVDIFFrame
}

// sameRecorder reports whether two headers have one length, epoch and station.
func (h vdifHeader) sameRecorder(o vdifHeader) bool {
	return h.legacy() == o.legacy() && h[1]>>24 == o[1]>>24 && h.station() == o.station()
}

// neighbours reports whether two headers are of different frames that one
// station recorded at about one time.
func (h vdifHeader) neighbours(o vdifHeader) bool {
	return h.sameRecorder(o) && h[1]>>30 == 0 &&
		max(h.second()-o.second(), o.second()-h.second()) <= vdifFarSeconds &&
		(h.thread() != o.thread() || h.shape() == o.shape() && (h.number() != o.number() || h.second() != o.second()))
}

// coding gives offset-binary codes the values that the baseband package does.
// 16-bit codes must first be turned to two's complement, and 32-bit ones to floats.
func (h vdifHeader) coding() (c signal.Coding, known bool) {
	c = signal.Coding{Bits: int(h[3]>>26&31) + 1, Complex: h[3]>>31 != 0}
	linear := func(zero, scale float32) {
		for code := range 1 << c.Bits {
			c.Levels = append(c.Levels, (float32(code)-zero)/scale)
		}
	}
	switch c.Bits {
	case 1:
		linear(0.5, 0.5)
	case 2:
		c.Levels = twoBitLevels
	case 4:
		linear(8, 2.95)
	case 8:
		linear(127.5, 35.5)
	}
	return c, c.Levels != nil || c.Bits == 16 || c.Bits == 32
}

// channelMHz returns the width of a channel, or 0 if the header has none.
func (h vdifHeader) channelMHz() float64 {
	if version := h.extension(); version != 1 && version != 3 || h[5] != vdifSync {
		return 0
	}
	if h[4]>>23&1 == 0 {
		return float64(h[4]&0x7fffff) / 1000
	}
	return float64(h[4] & 0x7fffff)
}

// sideband returns 1 for upper, -1 for lower, or 0 if the header does not say.
func (h vdifHeader) sideband() float64 {
	if h.extension() != 3 {
		return 0
	}
	return float64(h[7]>>16&1)*2 - 1
}

// vdifEpochs holds the start of each half year since 2000, in elapsed seconds.
var vdifEpochs = func() (epochs [64]int64) {
	for e := range epochs {
		epochs[e] = signal.Time{Unix: time.Date(2000+e/2, time.Month(1+e%2*6), 1, 0, 0, 0, 0, time.UTC).Unix()}.Elapsed()
	}
	return epochs
}()

// second returns the frame's second as elapsed time.
func (h vdifHeader) second() int64 { return vdifEpochs[h[1]>>24&63] + int64(h[0]&0x3fffffff) }

// stamp orders frames in time without knowing how many make a second.
type stamp int64

func makeStamp(second, number int64) stamp { return stamp(second<<24 | number) }
func (s stamp) second() int64              { return int64(s) >> 24 }
func (s stamp) number() int64              { return int64(s) & 0xffffff }

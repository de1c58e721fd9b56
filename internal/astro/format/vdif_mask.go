package format

import "math/bits"

// vdifMask is the validity mask of an EDV 4 frame, which a multiplexer makes from
// several threads. The zero value says that every channel is valid.
type vdifMask struct {
	invalid uint64 // a bit for each of some equal parts of the channels
	parts   int64
}

const maxMaskParts = 64

// mask counts channels that only pad the frame to a power of two as invalid.
func (h vdifHeader) mask() vdifMask {
	length := h[4] >> 16 & 0xff
	if h.extension() != 4 || h[5] != vdifSync || length == 0 || length > maxMaskParts {
		return vdifMask{}
	}
	parts := int64(1) << bits.Len32(length-1)
	valid := (uint64(h[7])<<32 | uint64(h[6])) & (1<<length - 1)
	return vdifMask{^valid & (1<<parts - 1), parts}
}

// lacks reports whether one of a frame's channels is invalid.
func (m vdifMask) lacks(channel, channels int64) bool {
	return m.invalid>>(channel*m.parts/channels)&(1<<max(m.parts/channels, 1)-1) != 0
}

// blank clears the bits of a payload's invalid channels.
func (m vdifMask) blank(payload []byte, channels, sampleBits int64) {
	keep := make([]byte, max(channels*sampleBits/8, 1))
	for bit := range 8 * int64(len(keep)) {
		if !m.lacks(bit/sampleBits%channels, channels) {
			keep[bit/8] |= 1 << (bit % 8)
		}
	}
	for i := range payload {
		payload[i] &= keep[i&(len(keep)-1)]
	}
}

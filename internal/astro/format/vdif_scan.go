package format

import (
	"bytes"
	"slices"
)

// This file finds the usable frames in a run of bytes. A frame is usually where
// the last one ends. After lost bytes or junk, the next header is searched for.

type vdifFrame struct {
	thread  int
	stamp   stamp
	header  []byte
	payload []byte
}

// margin is how many bytes after a chunk are needed to judge its last frame.
func (v *vdifReader) margin() int64 { return 2*v.model.frameBytes() + vdifHeaderSize }

// frames returns the usable frames that begin in the first size bytes of data,
// and how many bytes are in frames of the recording, usable or not.
func (v *vdifReader) frames(data []byte, size int64) (frames []vdifFrame, framed int64) {
	frames = make([]vdifFrame, 0, size/v.model.frameBytes()+1)
	for at := int64(0); at < size; {
		rest := data[at:]
		h := parseVDIF(rest[:min(len(rest), 16)])
		length := h.frameBytes()
		if !v.known(h) || length > int64(len(rest)) || !v.whole(rest, h) {
			at += v.nextHeader(rest)
			continue
		}
		payload := rest[h.size():length]
		if h.sameShape(v.model) && !bytes.HasPrefix(payload, vdifFill) && !bytes.HasSuffix(payload, vdifFill) {
			frames = append(frames, vdifFrame{h.thread(), v.stampOf(h), rest[:h.size()], payload})
		}
		at, framed = at+length, framed+length
	}
	kept := dropMisdated(frames)
	return kept, framed - int64(len(frames)-len(kept))*v.model.frameBytes()
}

// known reports whether h is a header of the recording, even if marked invalid
// or of a thread with another shape.
func (v *vdifReader) known(h vdifHeader) bool {
	return h.shape() == v.model.shape() || h.invalid() && h[2] == v.model[2] && h.possible() ||
		slices.ContainsFunc(v.others, func(o vdifHeader) bool { return h.shape() == o.shape() })
}

// nextHeader returns the offset of the first header with the model's shape that
// begins after data does, or the length of data.
func (v *vdifReader) nextHeader(data []byte) int64 {
	mark := v.model.mark()
	for at := 1; at+vdifMarkOffset < len(data); at++ {
		i := bytes.Index(data[at+vdifMarkOffset:], mark)
		if i < 0 {
			break
		}
		if at += i; parseVDIF(data[at:]).shape() == v.model.shape() {
			return int64(at)
		}
	}
	return int64(len(data))
}

// whole reports whether the frame that begins data has all its own bytes, as
// shown by where the next one begins.
func (v *vdifReader) whole(data []byte, h vdifHeader) bool {
	length := h.frameBytes()
	if after := data[length:]; v.known(parseVDIF(after[:min(len(after), 16)])) {
		return true
	}
	data = data[:min(int64(len(data)), v.margin())]
	at := v.nextHeader(data)
	if at == int64(len(data)) || at%length == 0 {
		return true
	}
	// Bytes between two frames that follow each other were added, as a recorder's
	// block headers are. Otherwise they are what is left of a frame whose header
	// was lost, perhaps with the end of this one.
	const maxAdded = 64
	next := parseVDIF(data[at:])
	from, to := v.stampOf(h), v.stampOf(next)
	few := at-length <= maxAdded
	adjacent := to == from || to == from+1 || few && to == makeStamp(from.second()+1, 0)
	return at > length && adjacent && (v.oneThread || few && next.thread() != h.thread())
}

// dropMisdated removes each frame that is far in time from both its neighbours.
// Taking its damaged stamp at its word would stretch the signal by a long gap.
func dropMisdated(frames []vdifFrame) []vdifFrame {
	if len(frames) < 3 {
		return frames
	}
	far := func(a, b stamp) bool { return max(a.second()-b.second(), b.second()-a.second()) > vdifFarSeconds }
	kept, before := frames[:0], frames[2].stamp
	for i, frame := range frames {
		after := before
		if i+1 < len(frames) {
			after = frames[i+1].stamp
		}
		if !far(frame.stamp, before) || !far(frame.stamp, after) {
			kept, before = append(kept, frame), frame.stamp
		}
	}
	return kept
}

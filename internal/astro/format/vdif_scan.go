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

// vdifFrames is what begins in a run of bytes.
type vdifFrames struct {
	valid []vdifFrame
	// invalid holds the headers of frames that are marked so or hold fill, if they still give a thread and a time.
	invalid []vdifHeader
	// lost counts those frames, and any whose headers are lost too. lostBetween counts the ones between valid frames.
	lost, lostBetween int64
	framed            int64 // bytes in frames of the recording, valid or not
}

// frames returns the frames that begin in the first size bytes of data.
func (v *vdifReader) frames(data []byte, size int64) (found vdifFrames) {
	found.valid = make([]vdifFrame, 0, size/v.model.frameBytes()+1)
	var lostFirst int64 // before any valid frame
	for at := int64(0); at < size; {
		rest := data[at:]
		h := parseVDIF(rest[:min(len(rest), 16)])
		length := h.frameBytes()
		if !v.known(h) || length > int64(len(rest)) || !v.whole(rest, h) {
			skipped := v.nextHeader(rest)
			if bytes.HasPrefix(rest, vdifFill) {
				found.lost += (min(skipped, size-at) + v.model.frameBytes() - 1) / v.model.frameBytes()
			}
			at += skipped
			continue
		}
		payload := rest[h.size():length]
		filled := bytes.HasPrefix(payload, vdifFill) || bytes.HasSuffix(payload, vdifFill)
		switch {
		case h.sameShape(v.model) && !filled:
			if found.valid = append(found.valid, vdifFrame{h.thread(), v.stampOf(h), rest[:h.size()], payload}); len(found.valid) == 1 {
				lostFirst = found.lost
			}
			found.lostBetween = found.lost - lostFirst
		case h.shape() == v.model.shape() && h.sameRecorder(v.model):
			found.invalid = append(found.invalid, h)
			found.lost++
		case h.invalid() || filled:
			found.lost++
		}
		at, found.framed = at+length, found.framed+length
	}
	return found
}

// known reports whether h is a header of the recording, even if marked invalid
// or of a thread with another shape.
func (v *vdifReader) known(h vdifHeader) bool {
	return h.shape() == v.model.shape() || h.invalid() && h.frameBytes() == v.model.frameBytes() && h.possible() ||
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

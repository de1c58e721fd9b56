package format

import (
	"bytes"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file finds the usable frames in a run of bytes. A frame is usually where
// the last one ends. After lost bytes or junk, the next header is searched for.

type vdifFrame struct {
	thread  int
	stamp   stamp
	header  []byte
	payload []byte
	at      int64 // among the bytes that were searched
}

// reachOfTear is how far from a torn frame's start the next header may end.
func (v *vdifReader) reachOfTear() int64 { return 2*v.model.frameBytes() + vdifHeaderSize }

// margin is how many bytes after a chunk are needed to judge its last frame.
func (v *vdifReader) margin() int64 { return v.reachOfTear() + 2*maxPacketHeader }

// vdifFrames is what begins in a run of bytes.
type vdifFrames struct {
	valid []vdifFrame
	// invalid holds the headers of frames that are marked so or hold fill, if they still give a thread and a time.
	invalid []vdifHeader
	// lost counts those frames, and any whose headers are lost too. lostBetween counts the ones between valid frames.
	lost, lostBetween int64
	framed            int64 // bytes in frames of the recording, valid or not
	// junk has the bytes that are neither such frames nor fill, and end is where the last frame ends.
	junk []intake.Stretch
	end  int64
	// others holds the headers of the valid frames that have another shape.
	others []vdifHeader
}

// frames returns the frames that begin in the first size bytes of data.
func (v *vdifReader) frames(data []byte, size int64, spacing *vdifSpacing) (found vdifFrames) {
	found.valid = make([]vdifFrame, 0, size/v.model.frameBytes()+1)
	var lostFirst int64 // before any valid frame
	added := int64(-1)  // bytes between the last frame and this one, if that was whole
	for at := int64(0); at < size; {
		rest := data[at:]
		h := parseVDIF(rest[:min(len(rest), 16)])
		length := h.frameBytes()
		if !v.known(h) || length > int64(len(rest)) {
			added = -1
		} else {
			added = v.addedAfter(rest, h, spacing, added)
		}
		if added < 0 {
			skipped := v.nextHeader(rest)
			if bytes.HasPrefix(rest, vdifFill) {
				found.lost += (min(skipped, size-at) + v.model.frameBytes() - 1) / v.model.frameBytes()
			}
			if junk := rest[:min(skipped, size-at)]; !isFillOrZeros(junk) {
				found.junk = append(found.junk, intake.Stretch{From: at, To: at + int64(len(junk))})
			}
			at += skipped
			continue
		}
		payload := rest[h.size():length]
		filled := bytes.HasPrefix(payload, vdifFill) || bytes.HasSuffix(payload, vdifFill)
		switch {
		case h.sameShape(v.model) && !filled:
			if found.valid = append(found.valid, vdifFrame{h.thread(), v.stampOf(h), rest[:h.size()], payload, at}); len(found.valid) == 1 {
				lostFirst = found.lost
			}
			found.lostBetween = found.lost - lostFirst
		case h.shape() == v.model.shape() && h.sameRecorder(v.model):
			found.invalid = append(found.invalid, h)
			found.lost++
		case h.invalid() || filled:
			found.lost++
		default:
			found.others = append(found.others, h)
		}
		at, found.framed = at+length+added, found.framed+length
		found.end = at
	}
	return found
}

// isFillOrZeros reports whether some bytes only repeat the word of fill, from any of its bytes on, or zero.
func isFillOrZeros(data []byte) bool {
	word := data[:min(len(data), 4)]
	return bytes.Equal(data[len(word):], data[:len(data)-len(word)]) && (bytes.Contains(vdifFill, word) || bytes.Count(word, []byte{0}) == len(word))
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

// addedAfter judges by where the next frame begins whether the one that begins data has all its own bytes. If so, it returns
// how many bytes the recorder added after it, and otherwise -1. It is given its answer for the frame before.
func (v *vdifReader) addedAfter(data []byte, h vdifHeader, spacing *vdifSpacing, before int64) int64 {
	length, least := h.frameBytes(), spacing.least()
	headerAt := func(at int64) bool {
		return at < int64(len(data)) && v.known(parseVDIF(data[at:min(int64(len(data)), at+16)]))
	}
	if headerAt(length + least) {
		return least
	}
	// A hole in a file reads as zeros. One that took the next header may have begun in this frame.
	var hole [16]byte
	if bytes.HasPrefix(data[length-8:], hole[:]) {
		return -1
	}
	at := length
	if !headerAt(at) {
		near := data[:min(int64(len(data)), v.reachOfTear()+2*least)]
		if at = v.nextHeader(near); at == int64(len(near)) {
			return 0 // nothing shows otherwise
		}
	}
	added := at - length
	switch {
	case added < 0:
		return -1
	case added > 0 && at%(length+least) == 0: // a whole frame has lost its header
		return 0
	case spacing.recognises(data[length:at]), added <= maxPacketHeader && (added == before || headerAt(2*at)):
		return added
	case added <= least:
		return -1
	}
	// Strange bytes may be what is left of a frame whose header was lost, with the end of this one.
	// They are not if they are unlike samples, or if the frames keep an order and none is missing from it.
	usual, orderly := spacing.successor[h.thread()]
	if holdsCounters(data[length:at-least], data[:length]) || orderly && usual == spacing.step(v, h, parseVDIF(data[at:])) {
		return added
	}
	return -1
}

package format

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// This file finds where VDIF frames begin, and learns their shape.

// vdifFill is the word that recorders write in place of lost data.
var vdifFill = bytes.Repeat([]byte{0x44, 0x33, 0x22, 0x11}, 2)

// vdifSerialBytes is the size of the packet serial number that some captures
// keep before each frame.
const vdifSerialBytes = 8

func isVDIF(in *input) (bool, error) {
	at, err := firstVDIFFrame(in)
	if at >= 0 || err != nil {
		return at >= 0, err
	}
	fill, err := skipVDIFFill(in)
	return fill > 0 && in.size-fill < int64(len(vdifFill)), err
}

// firstVDIFFrame returns the offset of a frame near the start, or after bytes there that are lost. Otherwise it returns -1.
func firstVDIFFrame(in *input) (int64, error) {
	start, err := skipVDIFFill(in)
	for err == nil {
		at, err := vdifFrameNear(in, start)
		lost := in.lostWithin(start, in.size)
		if at >= 0 || err != nil || len(lost) == 0 {
			return at, err
		}
		start = lost[0].To
	}
	return -1, err
}

// vdifFrameNear returns the offset of a frame at or soon after some byte, or -1. The format
// has no magic, so it takes more to believe in a frame that follows junk.
func vdifFrameNear(in *input, start int64) (int64, error) {
	head, err := in.peek(start, vdifHeaderSize)
	first := parseVDIF(head)
	length := first.frameBytes()
	for frame := int64(1); err == nil && first.possible() && frame <= 8; frame++ {
		if head, err = in.peek(start+frame*length, vdifHeaderSize); parseVDIF(head).frameBytes() == length {
			return afterSerialNumber(in, start)
		}
	}
	if err != nil {
		return -1, err
	}
	data, err := in.peek(start, 5*maxVDIFFrame)
	if err != nil {
		return -1, err
	}
	for at := range min(len(data), 2*maxVDIFFrame) {
		if beginsFrames(data[at:], 3) {
			return start + int64(at), nil
		}
	}
	if first.possible() && int64(len(data))/length == 1 && first[1]>>30 == 0 && first[2]>>29 <= 1 {
		return start, nil // a file of one frame
	}
	return -1, nil
}

// afterSerialNumber moves the offset of what seems a frame past a serial number, if that only made the frame's second pass for its length.
func afterSerialNumber(in *input, at int64) (int64, error) {
	head, err := in.peek(at+vdifSerialBytes, vdifHeaderSize)
	if h := parseVDIF(head); err == nil && h.possible() {
		head, err = in.peek(at+2*vdifSerialBytes+h.frameBytes(), vdifHeaderSize)
		if next := parseVDIF(head); next.shape() == h.shape() && next.neighbours(h) {
			at += vdifSerialBytes
		}
	}
	return at, err
}

// skipVDIFFill returns how many bytes of the fill pattern an input begins with.
func skipVDIFFill(in *input) (at int64, err error) {
	for !in.pipe || at < maxLostBytes {
		data, err := in.peek(at, 64<<10)
		if err != nil || len(data) == 0 {
			return at, err
		}
		for word := range slices.Chunk(data, len(vdifFill)) {
			if !bytes.Equal(word, vdifFill) {
				return at, nil
			}
			at += int64(len(word))
		}
	}
	return at, nil
}

// beginsFrames reports whether data begins with the headers of n frames in a row.
func beginsFrames(data []byte, n int) bool {
	h := parseVDIF(data)
	if !h.possible() || n == 1 {
		return h.possible()
	}
	follows := func(at int64) bool {
		return at < int64(len(data)) && parseVDIF(data[at:]).neighbours(h) && beginsFrames(data[at:], n-1)
	}
	length := h.frameBytes()
	if follows(length) || follows(length+vdifSerialBytes) {
		return true
	}
	// After a packet's other headers, the next frame is found by its mark. Those headers repeat too, and
	// may pass for a long frame's, so the mark must not have come sooner.
	end := min(int64(len(data)), length+vdifMarkOffset+maxPacketHeader)
	at := length + int64(bytes.Index(data[min(end, length+vdifMarkOffset):end], h.mark()))
	return at > length && follows(at) && !bytes.Contains(data[vdifHeaderSize/2:length], h.mark())
}

// firstVDIFHeaders returns the valid headers among an input's first frames.
func firstVDIFHeaders(in *input) (headers []vdifHeader, err error) {
	at, err := firstVDIFFrame(in)
	if err != nil || at < 0 {
		return nil, err
	}
	limit := int64(math.MaxInt64)
	if in.pipe { // which keeps all that is searched
		limit = at + maxLostBytes
	}
	var before vdifHeader
	for len(headers) < 1024 && at < limit {
		data, err := in.peek(at, vdifHeaderSize)
		if err != nil || len(data) < vdifHeaderSize/2 {
			return headers, err
		}
		h := parseVDIF(data)
		if before.possible() && h.shape() != before.shape() && parseVDIF(data[vdifSerialBytes:]).shape() == before.shape() {
			at += vdifSerialBytes
		} else if h.possible() && (!before.possible() || h.frameBytes() == before.frameBytes() || h.neighbours(before)) {
			if !h.invalid() {
				if headers = append(headers, h); len(headers) == 1 {
					limit = at + vdifPipeSlack*vdifChunkBytes
				}
			}
			before, at = h, at+h.frameBytes()
		} else if at, err = in.find(before.mark(), at+vdifMarkOffset+1, at+vdifChunkBytes); err != nil {
			return nil, err
		} else {
			at -= vdifMarkOffset
		}
	}
	return headers, nil
}

// vdifMarkOffset is where a header has its mark.
const vdifMarkOffset = 8

// mark returns the word that gives length and channels, by which frames are sought.
func (h vdifHeader) mark() []byte { return binary.LittleEndian.AppendUint32(nil, h[2]) }

// probe learns the frames' shape from the first valid ones.
func (v *vdifReader) probe() error {
	in, chosen := v.inputs[0], v.overrides.Threads
	var headers []vdifHeader
	var files [][]vdifHeader
	for _, in := range v.inputs {
		more, err := firstVDIFHeaders(in)
		if err != nil {
			return err
		}
		if headers, files = append(headers, more...), append(files, more); headers != nil && len(chosen) == 0 {
			break
		}
	}
	if headers == nil {
		return in.errorf("the VDIF frames at the start are all invalid; add files that have valid ones, or if this is a pipe, save it to a file and ingest that")
	}
	if err := v.chooseShape(headers); err != nil {
		return err
	}
	coding, known := v.model.coding()
	payloadBits, stepBits := 8*(v.model.frameBytes()-v.model.size()), coding.SampleBits()*v.model.channels()
	switch {
	case !known:
		return in.errorf("the VDIF header gives %d-bit samples, and only 1, 2, 4, 8, 16 and 32 bits are read; if that is not the recording's width, it is corrupted", coding.Bits)
	case payloadBits%stepBits != 0:
		return in.errorf("the VDIF header claims %d channels of %d-bit samples in a %d-byte frame, which cannot be read; the recording is probably corrupted",
			v.model.channels(), coding.Bits, v.model.frameBytes())
	case v.model.extension() == 0xab:
		return in.errorf("these frames wrap Mark 5B data (EDV 0xAB), whose coding differs; convert them to plain VDIF")
	}
	v.Meta.Coding, v.length = coding, payloadBits/stepBits
	// What lies together was recorded together, so only one file is looked at.
	for _, file := range files {
		if slices.Contains(file, v.model) {
			v.findClockErrors(slices.DeleteFunc(file, func(h vdifHeader) bool { return !h.sameShape(v.model) }))
			break
		}
	}
	return nil
}

// chooseShape takes the commonest shape of the wanted threads as the model, since
// any one header may be damaged, and lists the threads that have another.
func (v *vdifReader) chooseShape(headers []vdifHeader) error {
	chosen := v.overrides.Threads
	wanted := func(h vdifHeader) bool { return len(chosen) == 0 || slices.Contains(chosen, h.thread()) }
	v.model = headers[0]
	counts, firsts, most := map[vdifShape]int{}, map[vdifShape]vdifHeader{}, 0
	for _, h := range headers {
		if !wanted(h) {
			continue
		}
		if counts[h.shape()]++; counts[h.shape()] == 1 {
			firsts[h.shape()] = h
		}
		if counts[h.shape()] > most {
			v.model, most = firsts[h.shape()], counts[h.shape()]
		}
	}
	var alike [maxVDIFThreads]bool
	var frames [maxVDIFThreads]int
	for _, h := range headers {
		alike[h.thread()] = alike[h.thread()] || h.sameShape(v.model)
	}
	for _, h := range headers {
		if frames[h.thread()]++; alike[h.thread()] || frames[h.thread()] != 2 {
			continue
		}
		if wanted(h) {
			return v.inputs[0].errorf("threads %d and %d differ in bits, channels or frame length; ingest them as separate signals with --threads", v.model.thread(), h.thread())
		}
		v.others = append(v.others, h)
	}
	return nil
}

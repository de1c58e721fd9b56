package format

import (
	"bytes"
	"slices"
)

// This file tells bytes that a recorder puts between frames from what is left of a torn frame. A capture may keep each
// packet's serial number or network headers, and a Mark6 begins each block of frames with a header of its own.
// Such bytes come after most frames, or look alike each time. The remains of a frame are samples, and do neither.

const (
	// spacingWindow is how much of an input's start shows its habits.
	spacingWindow = 2 << 20
	// maxPacketHeader is the most bytes that may come with every frame.
	maxPacketHeader = 256
	// maxBlockHeader is the most bytes before an input's first frame that are kept, to know them again.
	maxBlockHeader = 4096
)

// vdifSpacing is what an input has between its frames.
type vdifSpacing struct {
	usual []int64 // the numbers of bytes that follow many of the frames, in rising order
	// lead is what comes before the first frame, and recurring has one example of each other length that looked alike twice.
	lead      []byte
	recurring map[int][]byte
	successor map[int]int // the thread that nearly always follows each, if there is one
}

// least returns how many bytes follow every whole frame.
func (s *vdifSpacing) least() int64 {
	if len(s.usual) == 0 || s.usual[0] > maxPacketHeader {
		return 0
	}
	return s.usual[0]
}

// recognises reports whether some bytes between two frames are the recorder's own.
func (s *vdifSpacing) recognises(between []byte) bool {
	return slices.Contains(s.usual, int64(len(between))) || alike(between, s.recurring[len(between)]) ||
		int64(len(between)) > s.least() && alike(between, s.lead[max(0, len(s.lead)-len(between)):])
}

// alike reports whether two runs of bytes agree in too many places for samples. Headers differ in their counters and lengths.
func alike(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	same := 0
	for i := range a {
		if a[i] == b[i] {
			same++
		}
	}
	return same >= 2 && 8*same >= 3*len(a)
}

// learnSpacing looks at the first frames of an input.
func (v *vdifReader) learnSpacing(in *input) (*vdifSpacing, error) {
	start, err := skipVDIFFill(in)
	if err != nil {
		return nil, err
	}
	data, err := in.peek(start, max(spacingWindow, 5*v.model.frameBytes()))
	if err != nil {
		return nil, err
	}
	var at int64
	if parseVDIF(data).shape() != v.model.shape() {
		at = v.nextHeader(data)
	}
	s := &vdifSpacing{lead: slices.Clone(data[max(0, at-maxBlockHeader):at]), recurring: map[int][]byte{}, successor: map[int]int{}}
	lengths, latest, pairs := map[int64]int{}, map[int][]byte{}, 0
	followed, follows := map[int]int{}, map[[2]int]int{}
	for at < int64(len(data)) {
		h := parseVDIF(data[at:])
		rest := data[min(at+h.frameBytes(), int64(len(data))):]
		var between []byte
		if !v.known(parseVDIF(rest)) {
			between = rest[:v.nextHeader(rest)]
		}
		if at += h.frameBytes() + int64(len(between)); at >= int64(len(data)) {
			break
		}
		if bytes.Contains(between, vdifFill) { // which stands for lost frames
			continue
		}
		if alike(between, latest[len(between)]) {
			s.recurring[len(between)] = slices.Clone(between)
		}
		latest[len(between)] = between
		lengths[int64(len(between))]++
		followed[h.thread()]++
		follows[[2]int{h.thread(), parseVDIF(data[at:]).thread()}]++
		pairs++
	}
	for n, count := range lengths {
		if (n == 0 || count >= 3) && 4*count >= pairs {
			s.usual = append(s.usual, n)
		}
	}
	slices.Sort(s.usual)
	for pair, count := range follows {
		if 3*count > 2*followed[pair[0]] {
			s.successor[pair[0]] = pair[1]
		}
	}
	return s, nil
}

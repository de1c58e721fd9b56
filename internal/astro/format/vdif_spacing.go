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
	// successor has the step that nearly always follows each thread's frame. It is empty if any frames are out of order.
	successor map[int]vdifStep
	highest   int64 // frame number
}

// vdifStep leads from one frame to the next in an input.
type vdifStep struct {
	from, to int // threads
	frames   int // by which time moves on, or -1 if it goes back
}

// step returns the one between two frames. A second may end at any frame that is numbered as high as those seen.
func (s *vdifSpacing) step(v *vdifReader, h, next vdifHeader) vdifStep {
	from, to := v.stampOf(h), v.stampOf(next)
	if from.number() >= s.highest && to == makeStamp(from.second()+1, 0) {
		to = from + 1
	}
	return vdifStep{h.thread(), next.thread(), int(min(max(to-from, -1), 2))}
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
	return slices.Contains(s.usual, int64(len(between))) ||
		s.alike(between, s.recurring[len(between)]) || s.alike(between, s.lead[max(0, len(s.lead)-len(between)):])
}

// holdsCounters reports whether some bytes have the zeros of a header's small numbers, and a frame's samples do not.
func holdsCounters(strange, frame []byte) bool {
	zeros, samples := bytes.Count(strange, []byte{0}), frame[min(len(frame), vdifHeaderSize):]
	return zeros >= 2 && 4*zeros >= len(strange) && 64*bytes.Count(samples, []byte{0}) < len(samples)
}

// alike reports whether two runs of bytes agree in too many places for samples. Headers differ in their counters and lengths.
// The bytes that come with every frame are left out, since they would agree after a torn frame too.
func (s *vdifSpacing) alike(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	a = a[:max(0, int64(len(a))-s.least())]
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
	s := &vdifSpacing{lead: slices.Clone(data[max(0, at-maxBlockHeader):at]), recurring: map[int][]byte{}, successor: map[int]vdifStep{}}
	var pairs []vdifPair
	for at < int64(len(data)) {
		h := parseVDIF(data[at:])
		rest := data[min(at+h.frameBytes(), int64(len(data))):]
		var between []byte
		if !v.known(parseVDIF(rest)) {
			between = rest[:v.nextHeader(rest)]
		}
		at += h.frameBytes() + int64(len(between))
		if at < int64(len(data)) && !bytes.Contains(between, vdifFill) { // which stands for lost frames
			pairs = append(pairs, vdifPair{h, parseVDIF(data[at:]), between})
		}
	}
	s.learnBytes(pairs)
	s.learnOrder(v, slices.DeleteFunc(pairs, func(p vdifPair) bool { return p.first.invalid() || p.next.invalid() }))
	return s, nil
}

// vdifPair is two frames that are neighbours in an input.
type vdifPair struct {
	first, next vdifHeader
	between     []byte
}

func (s *vdifSpacing) learnBytes(pairs []vdifPair) {
	lengths, latest := map[int64]int{}, map[int][]byte{}
	for _, p := range pairs {
		lengths[int64(len(p.between))]++
	}
	for n, count := range lengths {
		if (n == 0 || count >= 3) && 4*count >= len(pairs) {
			s.usual = append(s.usual, n)
		}
	}
	slices.Sort(s.usual)
	for _, p := range pairs {
		n := len(p.between)
		if s.alike(p.between, latest[n]) {
			s.recurring[n] = slices.Clone(p.between)
		}
		latest[n] = p.between
	}
}

func (s *vdifSpacing) learnOrder(v *vdifReader, pairs []vdifPair) {
	followed, taken := map[int]int{}, map[vdifStep]int{}
	for _, p := range pairs {
		s.highest = max(s.highest, p.first.number())
	}
	for _, p := range pairs {
		followed[p.first.thread()]++
		taken[s.step(v, p.first, p.next)]++
	}
	for step, count := range taken {
		if step.frames < 0 || step.frames == 0 && step.from != step.to && taken[vdifStep{step.to, step.from, 0}] > 0 {
			clear(s.successor)
			return
		}
		if step.frames <= 1 && 3*count > 2*followed[step.from] {
			s.successor[step.from] = step
		}
	}
}

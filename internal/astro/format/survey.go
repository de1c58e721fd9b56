package format

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// This file tells a coding from the samples. Voltages crowd round zero, which lies in the middle
// of the codes in offset binary, and at their two ends in two's complement.

const (
	surveyWindowBytes = 4 << 10
	// How many windows are looked at in a recording's files, and in each part of a pipe.
	surveyWindows     = 256
	surveyPipeWindows = 16
)

// extent is bytes [from, to) of an input, which hold samples and begin with a whole value.
type extent struct {
	*input
	from, to int64
}

// A look is what some samples seem to be. The two codings exclude each other, unless the samples change.
type look struct{ offset, twos, bigEndian bool }

// codeSurvey counts the codes in windows spread all through a recording.
type codeSurvey struct {
	bits      int
	bigEndian bool // the header says so
	total     byteCounts
	plain     look // what any one window leaves no doubt of
}

// byteCounts holds how often each byte came in each place of a value.
type byteCounts [4][256]float64

// take looks at some more of the recording.
func (s *codeSurvey) take(extents []extent) error {
	for _, e := range extents {
		windows := int64(max(surveyWindows/len(extents), 1))
		if e.pipe {
			windows = surveyPipeWindows
		}
		stripe := roundUp(max((e.to-e.from)/windows, surveyWindowBytes), 8)
		for at := e.from; at < e.to; at += stripe {
			if err := s.window(extent{e.input, at, min(at+stripe, e.to)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// window counts the first bytes of an extent that vary. Those that don't are lost data, or padding.
func (s *codeSurvey) window(e extent) error {
	var counts byteCounts
	width, taken := max(s.bits/8, 1), 0
	for at, size := e.from, int64(surveyWindowBytes); at < e.to && taken < surveyWindowBytes; at, size = at+size, min(4*size, pieceBytes) {
		data, err := e.peek(at, min(size, e.to-at))
		if err != nil {
			return err
		}
		for ; len(data) >= 8 && taken < surveyWindowBytes; data = data[8:] {
			if word := binary.LittleEndian.Uint64(data); word == bits.RotateLeft64(word, max(s.bits, 16)) {
				continue
			}
			for i, b := range data[:8] {
				counts[i%width][b]++
				s.total[i%width][b]++
			}
			taken += 8
		}
	}
	codes := s.codes(&counts)
	s.plain.offset = s.plain.offset || codes.plainlyRound(len(codes)/2, s.bits)
	s.plain.twos = s.plain.twos || codes.plainlyRound(0, s.bits)
	s.plain.bigEndian = s.plain.bigEndian || taken >= surveyWindowBytes && s.topByteFirst(&counts)
	return nil
}

// look returns what the samples so far seem to be, on the whole or in any part.
func (s *codeSurvey) look() look {
	codes := s.codes(&s.total)
	return look{s.plain.offset || codes.round(len(codes)/2), s.plain.twos || codes.round(0), s.plain.bigEndian || s.topByteFirst(&s.total)}
}

// histogram holds how often each code came.
type histogram []float64

// codes returns the histogram of the values, or of their top bytes.
func (s *codeSurvey) codes(counts *byteCounts) histogram {
	h := make(histogram, 1<<min(s.bits, 8))
	switch {
	case s.bits > 8 && !s.bigEndian:
		copy(h, counts[s.bits/8-1][:])
	case s.bits >= 8:
		copy(h, counts[0][:])
	default:
		for b, n := range counts[0] {
			for shift := 0; shift < 8; shift += s.bits {
				h[b>>shift%len(h)] += n
			}
		}
	}
	if s.bits <= 2 {
		return h
	}
	return h.withoutFill()
}

// withoutFill counts code 0 for no more than its neighbours bear out. A dead stream is often
// filled with zeros, which would pass for two's complement.
func (h histogram) withoutFill() histogram {
	h = slices.Clone(h)
	h[0] = min(h[0], 2*max(h[1], h[len(h)-1]))
	return h
}

// count returns how many codes are from low up to high, going round at the ends.
func (h histogram) count(low, high int) (n float64) {
	for code := low; code < high; code++ {
		n += h[(code+len(h))%len(h)]
	}
	return n
}

// peaks reports whether the codes next to zero are not rare, as they are when a strong tone fills the far half.
func (h histogram) peaks(zero int) bool {
	reach := max(len(h)/64, 1)
	return h.count(zero-reach, zero+reach)/float64(2*reach) >= h.count(0, len(h))/float64(len(h))/2
}

// round reports whether more codes lie in the half round some zero than chance would put there.
func (h histogram) round(zero int) bool {
	all := h.count(0, len(h))
	return all >= 64 && h.peaks(zero) && h.count(zero-len(h)/4, zero+len(h)/4)/all > 0.5+max(0.05, 2.5/math.Sqrt(all))
}

// plainlyRound is like round, but is not misled by a burst that saturates the other coding, and so
// piles up at this one's zero. Samples of 16 bits have room for bursts.
func (h histogram) plainlyRound(zero, bits int) bool {
	half := len(h) / 2
	near, piled := h.count(zero-half/2, zero+half/2), h.count(zero-1, zero+2)
	far := h.count(0, len(h)) - near
	if bits == 16 {
		piled = 0
	}
	return bits > 2 && near-piled >= 256 && h.peaks(zero) && (near-piled)/float64(half-3) > 3*far/float64(half)
}

// topByteFirst reports whether a value's first byte varies far less than its last.
func (s *codeSurvey) topByteFirst(counts *byteCounts) bool {
	first, last := histogram(counts[0][:]), histogram(counts[max(s.bits/8, 1)-1][:])
	all := first.count(0, 256)
	if s.bits < 16 || all < 128 {
		return false
	}
	if s.bits == 32 {
		moderate := func(h histogram) float64 { return (h.count(0x30, 0x50) + h.count(0xb0, 0xd0)) / all } // by their exponents
		return moderate(first) > 0.75 && moderate(last) < 0.5
	}
	first, last = first.withoutFill(), last.withoutFill()
	all = first.count(0, 256)
	spread := func(h histogram, zero int) (sum float64) {
		for code, n := range h {
			sum += n * math.Abs(float64(int8(code-zero))+0.5)
		}
		return sum / h.count(0, 256)
	}
	return slices.ContainsFunc([]int{0, 128}, func(zero int) bool {
		bothSigns := min(first.count(zero-64, zero), first.count(zero, zero+64)) > all/10
		return bothSigns && spread(first, zero) < 0.7*min(spread(last, 0), spread(last, 128))
	})
}

package format

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// capture returns the recording's frames as packets with headers of some size, perhaps in slight disorder, and which frame each holds.
func (s *spacedRecording) capture(r *rand.Rand, size int) (file []byte, order []int) {
	disorder := r.IntN(2) == 0
	for i := range s.frames {
		if order = append(order, i); disorder && i > 4 && i < len(s.frames)-4 && r.IntN(4) == 0 {
			order[i-1], order[i] = order[i], order[i-1]
		}
	}
	for i, frame := range order {
		header := binary.LittleEndian.AppendUint64(nil, uint64(i))
		file = append(append(file, append(header, make([]byte, size)...)[:size]...), s.frames[frame]...)
	}
	return file, order
}

func TestATornVDIFFrameIsAGapHoweverFewBytesAreLeftOver(t *testing.T) {
	trials(t, 120, func(t *testing.T, r *rand.Rand) {
		s, size := newSpacedRecording(r, 40), oneOf(r, 0, 0, 8, 42)
		file, order := s.capture(r, size)
		packet, hit, more := size+len(s.frames[0]), 10+r.IntN(10), 1+r.IntN(3)
		from := (hit+1)*packet - 8 - r.IntN(400)
		to := from + more*packet - 1 - r.IntN(64)
		if r.IntN(4) == 0 { // a hole, which reads as zeros
			clear(file[from:to])
		} else {
			file = slices.Delete(file, from, to)
		}
		for _, frame := range order[hit:][:1+more] {
			s.lose(frame)
		}
		for _, paths := range fileAndPipe(t, file) {
			s.check(t, paths)
		}
	})
}

// A part that was cut from a Mark6's file begins with no block's header, and its first may be megabytes in.
func TestAFirstBlockHeaderCostsNoFrame(t *testing.T) {
	trials(t, 20, func(t *testing.T, r *rand.Rand) {
		s, size := newSpacedRecording(r, 40), oneOf(r, 0, 8)
		file, _ := s.capture(r, size)
		header, _ := binary.Append(nil, binary.LittleEndian, []uint32{r.Uint32N(1e5), 9_992_168})
		for _, paths := range fileAndPipe(t, slices.Insert(file, (10+r.IntN(10))*(size+len(s.frames[0])), header...)) {
			s.check(t, paths)
		}
	})
}

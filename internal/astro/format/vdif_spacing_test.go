package format

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// spacedRecording is the frames of some threads, and what a reader should find in them.
type spacedRecording struct {
	codes
	frames [][]byte
	want   [][]complex64
	lost   int
}

const spacedLength = 512 // samples in a frame

func newSpacedRecording(r *rand.Rand, steps int) *spacedRecording {
	c := randomCodes(r.Uint64(), steps*spacedLength, 1, 1+r.IntN(2), 1, 8)
	return &spacedRecording{codes: c, frames: c.vdifFrames(spacedLength, []int{0, 1}[:c.pols]...), want: c.streams(c.vdifValue)}
}

func (s *spacedRecording) lose(frame int) {
	clear(s.want[frame%s.pols][frame/s.pols*spacedLength:][:spacedLength])
	s.lost += spacedLength
}

func (s *spacedRecording) check(t *testing.T, paths []string) {
	t.Helper()
	got := readAll(t, paths, s.vdifBand(spacedLength), 4096)
	if wantStreams(t, got, s.want); gapSamples(got) != s.lost {
		t.Errorf("gaps %v, want %d samples", got.gaps, s.lost)
	}
}

func TestVDIFPacketsKeepEverySoundFrameAndNoTornOne(t *testing.T) {
	trials(t, 160, func(t *testing.T, r *rand.Rand) {
		steps := 40
		if r.IntN(80) == 0 {
			steps = 4200 // several chunks
		}
		s, size := newSpacedRecording(r, steps), oneOf(r, 4, 8, 8, 16, 42, 58)
		var order []int // in which the frames arrive, if they do
		for i := range s.frames {
			if i < 4 || i >= len(s.frames)-4 || r.IntN(15) > 0 {
				order = append(order, i)
			} else {
				s.lose(i)
			}
		}
		for i := 1; i < len(order); i++ {
			if r.IntN(3) == 0 {
				order[i-1], order[i] = order[i], order[i-1]
			}
		}
		var packets [][]byte
		for _, frame := range order {
			header := make([]byte, size)
			binary.LittleEndian.PutUint32(header, r.Uint32())
			packets = append(packets, append(header, s.frames[frame]...))
		}
		inner := func(i int) bool { return order[i] >= 4 && order[i] < len(s.frames)-4 }
		if hit := 10 + r.IntN(10); inner(hit) && inner(hit+1) {
			s.lose(order[hit])
			if r.IntN(2) == 0 { // a frame loses about as many bytes as lie between two
				packets[hit] = packets[hit][:len(packets[hit])-1-r.IntN(2*size)]
			} else if apart := order[hit+2] - order[hit]; apart < -1 || apart > 2*s.pols-1 { // or its end, and the start of the next
				packets[hit], packets[hit+1] = packets[hit][:size+110+r.IntN(300)], packets[hit+1][size+40:]
				s.lose(order[hit+1])
			} else {
				packets[hit] = nil
			}
		}
		for _, paths := range fileAndPipe(t, slices.Concat(packets...)) {
			s.check(t, paths)
		}
	})
}

func TestVDIFBlocksScatteredOverFilesKeepEverySoundFrame(t *testing.T) {
	trials(t, 40, func(t *testing.T, r *rand.Rand) {
		per, serial, size := oneOf(r, 1, 2, 3, 10, 50), oneOf(r, 0, 0, 8), oneOf(r, 4, 8, 8, 32)
		s, files := newSpacedRecording(r, 8*per+r.IntN(per)+20), make([][]byte, 2+r.IntN(2))
		if per >= 10 && serial == 0 { // what is left of two frames is as long as a block's header
			s.frames[4], s.frames[5] = s.frames[4][:300], s.frames[5][300-size:]
			s.lose(4)
			s.lose(5)
		}
		for i, block := range slices.Collect(slices.Chunk(s.frames, per)) {
			file := &files[i%len(files)]
			if *file == nil { // a Mark6's header of a file
				*file, _ = binary.Append(nil, binary.LittleEndian, []uint32{0xfeed6666, 2, uint32(per*544 + size), 0, 544})
			}
			header, _ := binary.Append(nil, binary.LittleEndian, [8]uint32{uint32(i), uint32(len(block)*(544+serial) + size)})
			*file = append(*file, header[:size]...)
			for j, frame := range block {
				*file = append(append(*file, binary.LittleEndian.AppendUint64(nil, uint64(i*per+j))[:serial]...), frame...)
			}
		}
		s.check(t, save(t, files...))
	})
}

func TestASerialNumberDoesNotMakeAFramesSecondItsLength(t *testing.T) {
	for _, second := range []uint32{544 / 8, 552 / 8} {
		s := newSpacedRecording(rand.New(rand.NewPCG(1, 1)), 12)
		for _, frame := range s.frames {
			binary.LittleEndian.PutUint32(frame, binary.LittleEndian.Uint32(frame)-100+second)
		}
		serial := make([]byte, vdifSerialBytes)
		s.check(t, save(t, slices.Concat(serial, bytes.Join(s.frames, serial))))
	}
}

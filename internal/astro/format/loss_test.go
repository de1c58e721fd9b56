package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// These tests lose data in awkward places. It must be a gap, and the rest must keep its time, channel and polarisation.

const vdifStart = "2020-01-01T00:01:40.6Z"

func joined(frames [][]byte) []byte { return slices.Concat(frames...) }

// losses are the ways in which a recorder marks a frame as lost. The first two keep its thread and time.
var losses = []func(frame []byte) []byte{
	func(frame []byte) []byte { frame[3] |= 0x80; return frame },
	func(frame []byte) []byte { copy(frame[32:], bytes.Repeat(vdifFill, len(frame))); return frame },
	func(frame []byte) []byte { clear(frame[:8]); clear(frame[12:16]); frame[3] = 0x80; return frame },
	func(frame []byte) []byte { return bytes.Repeat(vdifFill, len(frame)/8) },
	func([]byte) []byte { return nil },
}

func TestAVDIFThreadThatIsLostIsAGap(t *testing.T) {
	const threads, length, steps = 4, 32, 12
	c := randomCodes(1, steps*length, 1, threads, 2, 8)
	for kind, lose := range losses {
		for dead := range threads {
			frames, want := c.vdifFrames(length, 0, 1, 2, 3), c.streams(c.vdifValue)
			for i := dead; i < len(frames); i += threads {
				frames[i] = lose(frames[i])
			}
			clear(want[dead])
			for pols := 1; pols <= 2; pols++ {
				o := c.vdifBand(length)
				o.NPol, o.BWMHz, o.Rate = pols, o.BWMHz*threads/float64(pols), 0
				if unnumbered := kind >= 2 && (dead == 0 || dead == threads-1); unnumbered {
					wantRefusal(t, save(t, joined(frames)), o, "--threads")
					o.Threads = []int{4, 5, 6, 7}
				}
				for _, paths := range fileAndPipe(t, joined(frames)) {
					got := readAll(t, paths, o, 64)
					if wantStreams(t, got, want); got.NPol != pols || got.Rate != 5*length || gapSamples(got) != c.samples {
						t.Errorf("loss %d of thread %d: %+v with gaps %v", kind, dead, got.Meta, got.gaps)
					}
				}
			}
		}
	}
}

func TestALostVDIFPolarisationDoesNotVanish(t *testing.T) {
	c := randomCodes(1, 12*32, 1, 2, 2, 8)
	for kind, lose := range losses[:4] {
		frames, want := c.vdifFrames(32, 0, 1), c.streams(c.vdifValue)
		for i := 1; i < len(frames); i += 2 {
			frames[i] = lose(frames[i])
		}
		if clear(want[1]); kind < 2 {
			wantStreams(t, readAll(t, save(t, joined(frames)), c.vdifBand(32), 64), want)
		} else {
			wantRefusal(t, save(t, joined(frames)), c.vdifBand(32), "--threads")
		}
	}
}

func TestWhatVDIFThreadsAreIsNotGuessed(t *testing.T) {
	const length = 1600
	c := randomCodes(1, 4*length, 1, 4, 1, 2)
	file := func(threads ...int) []string {
		frames := c.vdifFrames(length, threads...)
		for _, frame := range frames {
			copy(frame[16:], []byte{4, 0, 0, 3, 0xed, 0xfe, 0xab, 0xac}) // EDV 3, 4 kHz wide
		}
		return save(t, joined(frames))
	}
	wantRefusal(t, file(0, 1), Overrides{FreqMHz: 600}, "--npol 1")
	wantRefusal(t, file(0, 1, 2, 3), Overrides{FreqMHz: 600, BWMHz: 0.008}, "--npol 2")
	wantRefusal(t, file(0, 1, 3), Overrides{FreqMHz: 600, NPol: 1}, "--threads")
	for bw, pols := range map[float64]int{0.004: 2, 0.008: 1} {
		if got := readAll(t, file(0, 1), Overrides{FreqMHz: 600, BWMHz: bw}, 64); got.NPol != pols || got.notes != nil {
			t.Errorf("two threads in %g MHz are %d polarisations, with the notes %q", bw, got.NPol, got.notes)
		}
	}
}

func TestLostVDIFFramesAreAGapInAnyFileOfASeries(t *testing.T) {
	const length, each = 32, 8
	c := randomCodes(1, 3*each*length, 1, 1, 2, 8)
	for kind, lose := range losses[:4] {
		for file := range 3 {
			frames, want := c.vdifFrames(length, 0), c.streams(c.vdifValue)
			for i := file * each; i < (file+1)*each; i++ {
				frames[i] = lose(frames[i])
			}
			clear(want[0][file*each*length:][:each*length])
			start := vdifStart
			if kind >= 2 && file == 0 { // nothing dates frames at an end that have lost their headers
				start, want[0] = "2020-01-01T00:01:42.2Z", want[0][each*length:]
			} else if kind >= 2 && file == 2 {
				want[0] = want[0][:2*each*length]
			}
			series := save(t, joined(frames[:each]), joined(frames[each:2*each]), joined(frames[2*each:]))
			for _, paths := range append(fileAndPipe(t, joined(frames)), series) {
				got := readAll(t, paths, c.vdifBand(length), 64)
				if wantStreams(t, got, want); got.Start.String() != start || gapSamples(got) != len(want[0])-2*each*length {
					t.Errorf("loss %d of file %d: gaps %v from %v", kind, file, got.gaps, got.Start)
				}
			}
		}
	}
}

func TestAVDIFFrameBesideAPauseIsKeptWhereverItLies(t *testing.T) {
	const length, pause = 1 << 16, 12
	c := randomCodes(1, length, 1, 1, 2, 8)
	model, perChunk := c.vdifFrame(0, length, 0, false), vdifChunkBytes/(2*length+32)
	count := 2*perChunk + 1
	for _, pausesBefore := range [][]int{{1}, {perChunk - 1}, {perChunk}, {perChunk + 1}, {3, 4}, {perChunk, perChunk + 1}, {count - 1}} {
		var frames [][]byte
		for i, step := 0, 0; i < count; i, step = i+1, step+1 {
			if slices.Contains(pausesBefore, i) {
				step += 5 * pause
			}
			frame := slices.Clone(model)
			frame[0], frame[4] = byte(100+step/5), byte(step%5)
			frames = append(frames, frame)
		}
		split := pausesBefore[0] + 1
		for _, paths := range append(fileAndPipe(t, joined(frames)), save(t, slices.DeleteFunc([][]byte{joined(frames[:split]), joined(frames[split:])}, func(b []byte) bool { return len(b) == 0 })...)) {
			if got := readAll(t, paths, c.vdifBand(length), 1<<20); len(got.streams[0])-gapSamples(got) != count*length || got.notes != nil {
				t.Errorf("with pauses before frames %v: gaps %v, and the notes %q", pausesBefore, got.gaps, got.notes)
			}
		}
	}
}

func TestAMisdatedVDIFFrameIsLeftOutWhereverItLies(t *testing.T) {
	const length, count = 1 << 16, 16 // which fill three chunks
	c := randomCodes(1, count*length, 1, 1, 2, 8)
	for _, hit := range []int{0, 3, 6, 7, 14, count - 1} {
		for _, seconds := range []uint32{0, 1 << 20} {
			frames := c.vdifFrames(length, 0)
			binary.LittleEndian.PutUint32(frames[hit], seconds)
			if seconds == 0 {
				frames[hit][7]-- // half a year earlier
			}
			for _, paths := range fileAndPipe(t, joined(frames)) {
				got := readAll(t, paths, c.vdifBand(length), 1<<20)
				if wantNote(t, got, "misdated"); len(got.streams[0])-gapSamples(got) != (count-1)*length || len(got.streams[0]) > count*length {
					t.Errorf("frame %d misdated: %d samples, with gaps %v", hit, len(got.streams[0]), got.gaps)
				}
			}
		}
	}
}

// The gap is far more than what comes before it may have, but not more than all the data may.
func TestALongGapNearTheStartIsJudgedByTheWholeRecording(t *testing.T) {
	const length, lost, kept = 1 << 15, 1400, 50 // of 64 KiB
	c := randomCodes(1, length, 1, 1, 2, 8)
	block, data, frame := c.guppiBlock(0, length, 0, false, keys{"PKTIDX": "@@@@@@"}), pack(c.values, 8, false), c.vdifFrame(0, length, 0, false)
	var guppi, dada, vdif []byte
	for i := range kept {
		if i >= 2 {
			i += lost
		}
		guppi = append(guppi, bytes.Replace(block, []byte("@@@@@@"), fmt.Appendf(nil, "%-6d", 4*i), 1)...)
		dada = append(dada, dadaBytes(c.dadaKeys().with(keys{"OBS_OFFSET": i * len(data)}), data)...)
		binary.LittleEndian.PutUint32(frame, uint32(i/5))
		frame[4] = byte(i % 5)
		vdif = append(vdif, frame...)
	}
	for i, file := range [][]byte{guppi, dada, vdif} {
		o := map[int]Overrides{2: c.vdifBand(length)}[i]
		for _, paths := range fileAndPipe(t, file) {
			r, err := Open(paths, o)
			if err != nil {
				t.Fatal(err)
			}
			const last = (lost + kept - 1) * length
			if n, gaps, err := r.Read(make([]byte, 4*length), last, last+2*length); n != length || gaps != nil || err != nil {
				t.Errorf("format %d ends with %d samples, gaps %v, %v", i, n, gaps, err)
			}
			r.Close()
		}
		for _, paths := range fileAndPipe(t, file[:len(file)/10]) {
			wantRefusal(t, paths, o, "separate signals")
		}
	}
}

func TestAGUPPIBlockThatIsCutShortIsAGap(t *testing.T) {
	c := randomCodes(1, 4*64, 2, 2, 2, 8)
	for _, cards := range []keys{nil, {"DIRECTIO": 1}} {
		for name, test := range map[string]struct{ block, bytes int }{"the first": {0, 1700}, "after a card": {2, 5 * guppiCard}} {
			var blocks [][]byte
			for i := range 4 {
				blocks = append(blocks, c.guppiBlock(64*i, 64, 0, false, cards))
			}
			blocks[test.block] = blocks[test.block][:test.bytes]
			want := c.streams(c.faceValue)
			for _, stream := range want {
				clear(stream[64*test.block:][:64])
			}
			for _, paths := range fileAndPipe(t, joined(blocks)) {
				got := readAll(t, paths, Overrides{}, 40)
				if wantStreams(t, got, want); gapSamples(got) != 4*64 || got.Start.String() != "2020-01-02T00:01:00.314Z" {
					t.Errorf("%s: gaps %v from %v", name, got.gaps, got.Start)
				}
			}
		}
	}
}

func TestHeavyLossOnAPipeIsNotTakenForALostThread(t *testing.T) {
	const threads, length = 8, 4096
	c := randomCodes(1, length, 1, threads, 2, 8)
	models, random := c.vdifFrames(length, 0, 1, 2, 3, 4, 5, 6, 7), rand.New(rand.NewPCG(1, 2))
	var file []byte
	var lost int
	for step := 0; len(file) < (vdifPipeSlack+3)*vdifChunkBytes; step++ {
		for _, model := range models {
			frame := slices.Clone(model)
			if frame[0], frame[4] = byte(100+step/5), byte(step%5); step > 0 && random.IntN(8) == 0 {
				frame, lost = losses[0](frame), lost+length
			}
			file = append(file, frame...)
		}
	}
	o := c.vdifBand(length)
	o.BWMHz *= threads
	if got := readAll(t, pipe(t, file), o, 1<<16); got.NChan != threads || gapSamples(got) != lost {
		t.Errorf("%d channels with %d samples in gaps, want %d", got.NChan, gapSamples(got), lost)
	}
}

func TestLosingHalfOfASecondDoesNotTurnPolarisationsIntoChannels(t *testing.T) {
	const length, perSecond, threads = 32, 6, 4
	c := randomCodes(1, 8*length, 1, threads, 2, 8)
	for _, lose := range losses {
		frames := c.vdifFrames(length, 0, 1, 2, 3)
		for i, frame := range frames {
			step := i / threads
			binary.LittleEndian.PutUint32(frame, uint32(100+step/perSecond))
			if frame[4] = byte(step % perSecond); perSecond/2 <= step && step < perSecond {
				frames[i] = lose(frame)
			}
		}
		twoChannels := Overrides{FreqMHz: 600, BWMHz: 2 * perSecond * length / 1e6}
		wantRefusal(t, save(t, joined(frames)), twoChannels, "--npol")
	}
}

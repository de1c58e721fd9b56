package format

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// fileAndPipe returns both ways of giving some content.
func fileAndPipe(t *testing.T, content []byte) [][]string {
	return [][]string{save(t, content), pipe(t, content)}
}

func wantNote(t *testing.T, got contents, text string) {
	t.Helper()
	if !strings.Contains(strings.Join(got.notes, "\n"), text) {
		t.Errorf("the notes are %q, want one that says %q", got.notes, text)
	}
}

func TestDADAFilesJoinedByCatAreReadAsOneObservation(t *testing.T) {
	trials(t, 100, func(t *testing.T, r *rand.Rand) {
		k, data, want := randomDADA(r)
		size := 1 + len(data)/(2+r.IntN(4))
		join := func(fileSize any) (joined []byte) {
			for from := 0; from < len(data); from += size {
				joined = append(joined, dadaBytes(k.with(keys{"OBS_OFFSET": from, "FILE_SIZE": fileSize}), data[from:min(from+size, len(data))])...)
			}
			return joined
		}
		wrong := join(oneOf[any](r, nil, 1<<30))
		for _, paths := range append(fileAndPipe(t, join(size)), fileAndPipe(t, wrong)...) {
			wantStreams(t, readAll(t, paths, Overrides{}, anyBatch(r)), want)
		}
	})
}

func TestJoinedDADAFilesKeepTheirGapsAndMustBeOneObservation(t *testing.T) {
	c := randomCodes(1, 96, 1, 2, 2, 8)
	k, data, want := c.dadaKeys().with(keys{"FILE_SIZE": 128}), pack(c.values, 8, false), c.streams(c.faceValue)
	clear(want[0][32:64])
	clear(want[1][32:64])
	first := dadaBytes(k, data[:128])
	for _, paths := range fileAndPipe(t, slices.Concat(first, dadaBytes(k.with(keys{"OBS_OFFSET": 256}), data[256:]))) {
		wantStreams(t, readAll(t, paths, Overrides{}, 8), want)
	}
	for cause, change := range map[string]keys{"repeats": {}, "different observations": {"OBS_OFFSET": 128, "FREQ": 800}, "another header": {"ANTENNA": 1}} {
		for _, paths := range fileAndPipe(t, slices.Concat(first, dadaBytes(k.with(change), data[128:256]))) {
			wantRefusal(t, paths, Overrides{}, cause)
		}
	}
	// Nothing says where this one lies, and it begins otherwise.
	unsized := k.with(keys{"FILE_SIZE": nil, "HDR_SIZE": 4096})
	for _, paths := range fileAndPipe(t, slices.Concat(dadaBytes(unsized.with(keys{"ANTENNA": 1}), data[:128]), dadaBytes(unsized.with(keys{"ARRAY": 1}), data[128:256]))) {
		wantRefusal(t, paths, Overrides{}, "another header")
	}
	for _, paths := range fileAndPipe(t, first[:4096+64]) {
		wantNote(t, readAll(t, paths, Overrides{}, 8), "64 bytes of samples, but its FILE_SIZE is 128")
	}
}

func TestASecondDADAHeaderIsNeverTakenForSamples(t *testing.T) {
	c := randomCodes(1, 1<<17, 1, 1, 2, 8)
	k, data := c.dadaKeys().with(keys{"HDR_SIZE": nil, "FILE_SIZE": nil}), pack(c.values, 8, false)
	for _, at := range []int{1000, pieceBytes - 4096 - 50, pieceBytes - 20} {
		next := dadaText(k.with(keys{"OBS_OFFSET": at + 500}))
		for _, texts := range [][2]string{
			{"# first.dada\n" + dadaText(k), "# second.dada\n" + next},
			{"# first.dada\n" + dadaText(k), strings.ToLower(next)},
			{dadaText(k), "# copied from tape\n" + next},
		} {
			for _, paths := range fileAndPipe(t, slices.Concat(padded(texts[0], 4096, data[:at]), padded(texts[1], 4096, data[:64]))) {
				wantRefusal(t, paths, Overrides{}, "another header")
			}
		}
	}
}

func TestJoinedDADAFilesMayBeALittleLongerThanTheySay(t *testing.T) {
	c := randomCodes(1, 64, 1, 1, 2, 8)
	k, data := c.dadaKeys().with(keys{"FILE_SIZE": 60}), pack(c.values, 8, false)
	for _, paths := range fileAndPipe(t, slices.Concat(dadaBytes(k, data[:64]), dadaBytes(k.with(keys{"OBS_OFFSET": 64}), data[64:]))) {
		wantStreams(t, readAll(t, paths, Overrides{}, 8), c.streams(c.faceValue))
	}
}

func TestDADABlocksOfAnyLength(t *testing.T) {
	trials(t, 60, func(t *testing.T, r *rand.Rand) {
		run, layout := oneOf(r, 2, 3, 32, 185, 384), oneOf(r, "channel-pol-time", "pol-channel-time", "channel-time-pol")
		c := randomCodes(r.Uint64(), run*(1+r.IntN(40)), 1+r.IntN(4), 2, 1+r.IntN(2), oneOf(r, 8, 16, 32))
		values := make([]uint32, len(c.values))
		for time := range c.samples {
			for s := range 2 * c.channels {
				channel, pol, i := s/2, s%2, time%run
				place := map[string]int{"channel-pol-time": s*run + i, "pol-channel-time": (pol*c.channels+channel)*run + i, "channel-time-pol": (channel*run+i)*2 + pol}[layout]
				copy(values[((time-i)*2*c.channels+place)*c.dims:], c.at(time, channel, pol))
			}
		}
		file := dadaBytes(c.dadaKeys().with(keys{"RESOLUTION": run * 2 * c.channels * c.dims * c.bits / 8}), pack(values, c.bits, false))
		for _, paths := range fileAndPipe(t, file) {
			wantStreams(t, readAll(t, paths, Overrides{Layout: layout}, anyBatch(r)), c.streams(c.faceValue))
		}
	})
}

func TestWhatADADAHeaderDoesNotSayIsNotGuessedSilently(t *testing.T) {
	c := randomCodes(1, 64, 2, 2, 2, 8)
	unordered := save(t, dadaBytes(c.dadaKeys().with(keys{"ORDER": nil}), pack(c.values, 8, false)))
	wantRefusal(t, unordered, Overrides{}, "--layout time-channel-pol")
	wantStreams(t, readAll(t, unordered, Overrides{Layout: "time-channel-pol"}, 8), c.streams(c.faceValue))
	for i := range c.values {
		c.values[i] = 112 + c.values[i]%32
	}
	wantRefusal(t, save(t, dadaBytes(c.dadaKeys(), pack(c.values, 8, false))), Overrides{}, "ENCODING=OFFSETBINARY")
}

func TestGUPPIRiseIsToldFromTheBlocks(t *testing.T) {
	c := randomCodes(1, 4*64, 2, 2, 2, 2)
	for name, test := range map[string]struct {
		cards        keys
		rise, origin int
		blocks       int
	}{
		"cut to 2 bits":             {keys{"PKTFMT": "1SFA"}, 16, 16, 1},
		"cut to fewer channels":     {keys{"NPKT": 32}, 32, 32, 2},
		"a multiple, with PIPERBLK": {keys{"PIPERBLK": 12}, 12, 12, 3},
		"less than PKTSIZE says":    {keys{}, 3, 3, 3},
		"no PKTSIZE":                {keys{"PKTSIZE": 0}, 7, 7, 2},
		"PKTIDX runs freely":        {keys{"PKTSTART": 1000}, 4, 1004, 2},
		"2-bit packets after all":   {keys{"PKTFMT": "1SFA"}, 4, 4, 4},
		"and NPKT alone shows it ":  {keys{"PKTFMT": "1SFA", "NPKT": 4}, 4, 4, 1},
	} {
		var file []byte
		for i := range test.blocks {
			file = append(file, c.guppiBlock(64*i, 64, 0, true, test.cards.with(keys{"PKTIDX": test.origin + i*test.rise}))...)
		}
		for _, paths := range fileAndPipe(t, file) {
			got := readAll(t, paths, Overrides{Layout: "breakthrough"}, 64)
			if len(got.streams[0]) != 64*test.blocks || got.gaps != nil || got.Start.String() != "2020-01-02T00:01:00.250064Z" {
				t.Errorf("%s: %d samples from %v, with gaps %v", name, len(got.streams[0]), got.Start, got.gaps)
			}
		}
	}
}

func TestGUPPIThatMayHaveLostEveryOtherBlockIsNotGuessed(t *testing.T) {
	c := randomCodes(1, 9*64, 2, 2, 2, 8)
	for _, kept := range [][]int{{0, 2, 4}, {0, 2, 4, 8}} {
		var file []byte
		want := c.streams(func(uint32) float32 { return 0 })
		for _, i := range kept {
			file = append(file, c.guppiBlock(64*i, 64, 0, false, nil)...)
			for s, stream := range c.streams(c.faceValue) {
				copy(want[s][64*i:], stream[64*i:][:64])
			}
		}
		for s := range want {
			want[s] = want[s][:64*(slices.Max(kept)+1)]
		}
		for _, paths := range fileAndPipe(t, file) {
			wantRefusal(t, paths, Overrides{}, "PIPERBLK=8, and if blocks were lost --header PIPERBLK=4")
		}
		wantStreams(t, readAll(t, save(t, file), Overrides{Header: map[string]string{"PIPERBLK": "4"}}, 64), want)
	}
}

func TestSixteenBitDADACodingsAreNotGuessed(t *testing.T) {
	c := randomCodes(1, 2048, 1, 2, 2, 16)
	for i, v := range c.values {
		c.values[i] = (v%2048 - 1024) & 0xffff
	}
	for remedy, recode := range map[string]recoding{"ENCODING=OFFSETBINARY": fromOffsetBinary(16), "ENDIAN=BIG": swapBytes16} {
		data := pack(c.values, 16, false)
		recodeWords(data, recode)
		paths := save(t, dadaBytes(c.dadaKeys(), data))
		wantRefusal(t, paths, Overrides{}, remedy)
		key, value, _ := strings.Cut(remedy, "=")
		wantStreams(t, readAll(t, paths, Overrides{Header: map[string]string{key: value}}, 64), c.streams(c.faceValue))
	}
}

func TestENCODINGCountsInEveryLayout(t *testing.T) {
	c := randomCodes(1, 2048, 1, 2, 2, 16)
	file := dadaBytes(c.dadaKeys().with(keys{"INSTRUMENT": "UWB", "ENCODING": "TWOSCOMPLEMENT"}), pack(c.heaps(2048, false), 16, false))
	wantStreams(t, readAll(t, save(t, file), Overrides{}, 64), c.streams(c.faceValue))

	c = randomCodes(1, 256, 2, 2, 2, 8)
	data := pack(c.heaps(256, true), 8, false)
	recodeWords(data, fromOffsetBinary(8))
	file = dadaBytes(c.dadaKeys().with(keys{"INSTRUMENT": "MKBFRo", "ENCODING": "OFFSETBINARY"}), data)
	wantStreams(t, readAll(t, save(t, file), Overrides{}, 64), c.streams(c.faceValue))
}

func TestGUPPIGoesOnAfterDamage(t *testing.T) {
	trials(t, 100, func(t *testing.T, r *rand.Rand) {
		c := randomCodes(r.Uint64(), 6*64, 2, 2, 2, 8)
		want, hit, more := c.streams(c.faceValue), 1+r.IntN(4), oneOf(r, keys{}, keys{"DIRECTIO": 1}, keys{"NDROP": 1})
		lose := func(from, to int) int {
			for s := range want {
				clear(want[s][64*hit:][from:to])
			}
			return len(want) * (to - from)
		}
		var file []byte
		var lost int
		for i := range 6 {
			block := c.guppiBlock(64*i, 64, 0, false, more)
			switch fate := r.IntN(3); {
			case i != hit:
			case more["NDROP"] != nil:
				clear(block[len(block)-512+40:][:80])
				clear(block[len(block)-256+40:][:80])
				lost = lose(10, 30)
			case fate == 0:
				block, lost = block[:len(block)-1-r.IntN(500)], lose(0, 64)
			case fate == 1:
				block[0], lost = 0, lose(0, 64)
			default:
				block = append(block, make([]byte, 1+r.IntN(300000))...)
			}
			file = append(file, block...)
		}
		for _, paths := range fileAndPipe(t, append(file, make([]byte, r.IntN(300000))...)) {
			got := readAll(t, paths, Overrides{}, anyBatch(r))
			if wantStreams(t, got, want); gapSamples(got) != lost {
				t.Errorf("gaps %v, want %d samples", got.gaps, lost)
			}
		}
	})
}

func TestHalfFloats(t *testing.T) {
	got := make([]float32, 5)
	if widenHalves(got, []uint16{0x3c00, 0xc100, 0x7bff, 1, 0}); !slices.Equal(got, []float32{1, -2.5, 65504, 0x1p-24, 0}) {
		t.Errorf("got %v", got)
	}
	c := randomCodes(1, 8, 1, 2, 2, 16)
	c.values[3] = 0x7c00
	wantRefusal(t, save(t, c.guppiBlock(0, 8, 0, false, keys{"DATATYPE": "FLOAT"})), Overrides{}, "infinite")
	wantRefusal(t, save(t, c.guppiBlock(0, 8, 0, false, keys{"DATATYPE": "BFLOAT"})), Overrides{}, "--header DATATYPE=")
}

func TestVDIFGoesOnAfterDamage(t *testing.T) {
	trials(t, 120, func(t *testing.T, r *rand.Rand) {
		length, steps := 512, 12
		if r.IntN(30) == 0 {
			length, steps = 1<<15, 40 // several chunks
		}
		c := randomCodes(r.Uint64(), steps*length, 1, 1+r.IntN(2), 1, 8)
		frames, want := c.vdifFrames(length, []int{0, 1}[:c.pols]...), c.streams(c.vdifValue)
		hit, lost := 4+r.IntN(len(frames)-10), 0
		lose := func(frame int) {
			clear(want[frame%c.pols][frame/c.pols*length:][:length])
			lost += length
		}
		var between []byte
		switch r.IntN(6) {
		case 0: // bytes are lost within a frame
			frames[hit] = slices.Delete(frames[hit], 40, 41+r.IntN(400))
			lose(hit)
		case 1: // or from one frame into the next
			frames[hit], frames[hit+1] = frames[hit][:32+length-1-r.IntN(100)], frames[hit+1][20+r.IntN(100):]
			lose(hit)
			lose(hit + 1)
		case 2:
			frames[hit] = append(frames[hit], make([]byte, 1+r.IntN(40))...)
		case 3:
			copy(frames[hit][32+length/2:], bytes.Repeat(vdifFill, length))
			lose(hit)
		case 4:
			between = make([]byte, vdifSerialBytes)
		default: // the file begins in mid-frame, or with fill
			frames[0] = append(oneOf(r, slices.Clone(frames[0][33+r.IntN(400):]), bytes.Repeat(vdifFill, 1+r.IntN(20000))), frames[0]...)
		}
		for _, paths := range fileAndPipe(t, append(between, bytes.Join(frames, between)...)) {
			got := readAll(t, paths, c.vdifBand(length), int64(8*(1+r.IntN(length))))
			if wantStreams(t, got, want); gapSamples(got) != lost {
				t.Errorf("gaps %v, want %d samples", got.gaps, lost)
			}
		}
	})
}

// withMask makes frames EDV 4.
func withMask(frames [][]byte, length, valid byte) [][]byte {
	for _, frame := range frames {
		copy(frame[16:], []byte{0, 0, length, 4, 0xed, 0xfe, 0xab, 0xac, valid})
	}
	return frames
}

func TestVDIFChannelsMayBePolarisationsAndInvalid(t *testing.T) {
	c := randomCodes(1, 6*32, 8, 1, 1, 2)
	frames, want, o := withMask(c.vdifFrames(32, 0), 4, 0b1111), c.streams(c.vdifValue), c.vdifBand(32)
	withMask(frames[2:4], 4, 0b1101)
	clear(want[2][64:128])
	clear(want[3][64:128])
	o.NPol, o.BWMHz = 2, o.BWMHz/2
	got := readAll(t, save(t, slices.Concat(frames...)), o, 40)
	if wantStreams(t, got, want); gapSamples(got) != 128 || got.NChan != 4 || got.NPol != 2 {
		t.Errorf("%d channels of %d polarisations, with gaps %v", got.NChan, got.NPol, got.gaps)
	}
}

func TestVDIFThreadsOfDifferentShapesAreTakenOneAtATime(t *testing.T) {
	narrow, wide := randomCodes(1, 8*32, 1, 2, 1, 2), randomCodes(2, 8*32, 1, 2, 1, 8)
	var file []byte
	for step := range 8 {
		file = slices.Concat(file, narrow.vdifFrame(32*step, 32, 0, false), wide.vdifFrame(32*step, 32, 1, false))
	}
	o := wide.vdifBand(32)
	wantRefusal(t, save(t, file), o, "--threads")
	for pol, c := range []codes{narrow, wide} {
		o.Threads = []int{4 + pol}
		got := readAll(t, save(t, file), o, 64)
		if wantStreams(t, got, c.streams(c.vdifValue)[pol:][:1]); got.notes != nil {
			t.Errorf("notes %q", got.notes)
		}
	}
}

func TestVDIFRateIsNotMiscountedWhenASecondsLastFrameIsLost(t *testing.T) {
	c := randomCodes(1, 6*32, 1, 1, 1, 2)
	o := c.vdifBand(32)
	o.Rate = 0
	if got := readAll(t, save(t, slices.Concat(slices.Delete(c.vdifFrames(32, 0), 1, 2)...)), o, 64); got.Rate != 160 || gapSamples(got) != 32 {
		t.Errorf("%g Hz, with gaps %v", got.Rate, got.gaps)
	}
}

func TestIntegersThatAFloatCannotHoldAreRefused(t *testing.T) {
	c := randomCodes(1, 16, 1, 1, 1, 32)
	for i := range c.values {
		c.values[i] = 1<<31 + 1<<24 + 1
	}
	wantRefusal(t, save(t, slices.Concat(c.vdifFrames(8, 0)...)), c.vdifBand(8), "16777217 would be rounded")
	for v, exact := range map[int64]bool{1 << 24: true, 1 << 40: true, -1 << 63: true, 1<<24 + 1: false, 1<<63 - 1: false} {
		if _, err := read(save(t, npyBytes("<i8", "1,", false, binary.LittleEndian.AppendUint64(nil, uint64(v)))), Overrides{}, 8); exact != (err == nil) {
			t.Errorf("%d: %v", v, err)
		}
	}
}

func TestStartsAroundALeapSecond(t *testing.T) {
	c := randomCodes(1, 64, 1, 1, 2, 8)
	k, data := c.dadaKeys().with(keys{"UTC_START": "2016-12-31-23:59:58"}), pack(c.values, 8, false)
	frame := c.vdifFrame(0, 64, 0, false)
	binary.LittleEndian.PutUint64(frame, 33<<56|3<<32|184*86400) // frame 3, 184 days into epoch 33
	for want, got := range map[string]contents{
		"2016-12-31T23:59:60.5Z": readAll(t, save(t, dadaBytes(k.with(keys{"OBS_OFFSET": 5e6}), data)), Overrides{}, 8),
		"2017-01-01T00:00:00Z":   readAll(t, save(t, dadaBytes(k.with(keys{"OBS_OFFSET": 6e6}), data)), Overrides{}, 8),
		"2016-12-31T23:59:60Z":   readAll(t, save(t, dadaBytes(k, data)), Overrides{Start: "2016-12-31T23:59:60"}, 8),
		"2016-12-31T23:59:60.6Z": readAll(t, save(t, frame), c.vdifBand(64), 8),
	} {
		if got.Start.String() != want {
			t.Errorf("starts at %v, want %s", got.Start, want)
		}
	}
}

func TestLostPacketsOfNarrowGUPPISamplesAreGaps(t *testing.T) {
	for _, bits := range []int{2, 4} {
		block := randomCodes(1, 1024, 2, 2, 2, bits).guppiBlock(0, 1024, 0, true, keys{"NDROP": 1})
		clear(block[len(block)-256:])
		block[len(block)-257] = 1
		got := readAll(t, save(t, block), Overrides{Layout: "breakthrough", Header: map[string]string{"ENCODING": "TWOSCOMPLEMENT"}}, 64)
		if want := 256 * 8 / (2 * bits); gapSamples(got) != want {
			t.Errorf("at %d bits the gaps are %v, want %d samples", bits, got.gaps, want)
		}
	}
}

package format

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func (c codes) vdifValue(code uint32) float32 {
	switch v := float32(code); c.bits {
	case 1:
		return 2*v - 1
	case 2:
		return []float32{-3.316505, -1, 1, 3.316505}[code]
	case 4:
		return (v - 8) / 2.95
	case 8:
		return (v - 127.5) / 35.5
	default:
		return v - 32768
	}
}

// vdifBand gives what a file of 5 frames a second lacks.
func (c codes) vdifBand(length int) Overrides {
	rate := float64(5 * length)
	return Overrides{FreqMHz: 600, Rate: rate, BWMHz: rate * float64(c.channels*c.dims) / 2e6}
}

func TestVDIFPlacesFramesByTimeAndThread(t *testing.T) {
	trials(t, 200, func(t *testing.T, r *rand.Rand) {
		channels, dims, bits, steps, legacy := oneOf(r, 1, 2, 4, 64), 1+r.IntN(2), oneOf(r, 1, 2, 4, 8, 16), 4+r.IntN(20), r.IntN(4) == 0
		length := max(64/(channels*dims*bits), 1) * oneOf(r, 1, 3, 20)
		c := randomCodes(r.Uint64(), steps*length, channels, 1+r.IntN(2), dims, bits)
		want, lost := c.streams(c.vdifValue), 0
		var frames [][]byte
		for step := range steps {
			for pol := range c.pols {
				frame, fate := c.vdifFrame(step*length, length, pol, legacy), r.IntN(12)
				if vital := pol == 0 && (step == 0 || step == steps-1) || step == 1; vital || fate > 2 {
					frames = append(frames, slices.Repeat([][]byte{frame}, 1+fate/11)...)
					continue
				}
				for channel := range channels {
					clear(want[channel*c.pols+pol][step*length:][:length])
					lost += length
				}
				if fate == 0 {
					frame[3] |= 0x80
					frames = append(frames, frame)
				} else if fate == 1 && step > 4 {
					frames = append(frames, bytes.Repeat([]byte{0x44, 0x33, 0x22, 0x11}, len(frame)/4))
				}
			}
		}
		for near := range slices.Chunk(frames, 3) {
			r.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
		}
		file := append(slices.Concat(frames...), "junk!"...)
		for _, paths := range [][]string{pipe(t, file), save(t, file)} {
			got := readAll(t, paths, c.vdifBand(length), anyBatch(r))
			if wantStreams(t, got, want); gapSamples(got) != lost || got.Start.String() != "2020-01-01T00:01:40.6Z" {
				t.Errorf("gaps %v from %v; want %d lost", got.gaps, got.Start, lost)
			}
		}
	})
}

func (c codes) vdifFrames(length int, pols ...int) (frames [][]byte) {
	for time := 0; time < c.samples; time += length {
		for _, pol := range pols {
			frames = append(frames, c.vdifFrame(time, length, pol, false))
		}
	}
	return frames
}

func TestVDIFLongerThanAPipesWindow(t *testing.T) {
	const length = 1 << 14
	c := randomCodes(1, length, 1, 2, 2, 16)
	frames, want := c.vdifFrames(length, 0, 1), c.streams(c.vdifValue)
	var file []byte
	const steps = (vdifPipeSlack + 3) * vdifChunkBytes / (8 * length)
	for step := range steps {
		for _, frame := range frames {
			number := step ^ 1 + 3 // neighbours change places
			frame[0], frame[4] = byte(100+number/5), byte(number%5)
			file = append(file, frame...)
		}
	}
	for s := range want {
		want[s] = slices.Repeat(want[s], steps)
	}
	for _, paths := range [][]string{pipe(t, file), save(t, file[len(file)/2:], file[:len(file)/2])} {
		wantStreams(t, readAll(t, paths, c.vdifBand(length), 50000), want)
	}
}

func TestVDIFRecorderFaults(t *testing.T) {
	c := randomCodes(1, 20*32, 1, 2, 1, 2)
	o, want := c.vdifBand(32), c.streams(c.vdifValue)

	frames := c.vdifFrames(32, 0, 1)
	for i := 1; i < len(frames); i += 2 {
		frames[i][2] = 0x40
	}
	o.Start = "2020-01-01T00:01:40.6Z"
	wantStreams(t, readAll(t, save(t, slices.Concat(frames...)), o, 64), want) // one thread's clock is wrong

	o.Rate, o.Threads = 0, []int{5, 4}
	got := readAll(t, save(t, slices.Concat(c.vdifFrames(32, 0)...), slices.Concat(c.vdifFrames(32, 1)...)), o, 64)
	if wantStreams(t, got, [][]complex64{want[1], want[0]}); got.Rate != 160 {
		t.Errorf("counted %v samples a second, want 160", got.Rate)
	}

	frames = c.vdifFrames(32, 0, 1)
	frames[6][2] = 0x40
	clear(want[0][3*32:][:32])
	wantStreams(t, readAll(t, save(t, slices.Concat(frames...)), c.vdifBand(32), 64), want) // one stamp is damaged
}

func TestVDIFRefusalsNameTheCause(t *testing.T) {
	c := randomCodes(1, 64, 1, 2, 1, 2)
	file := slices.Concat(c.vdifFrames(32, 0, 1)...)
	for cause, o := range map[string]Overrides{
		"--freq MHZ and --bw MHZ": {},
		"--sample-rate HZ":        {FreqMHz: 600, BWMHz: 1},
		"whole number":            {FreqMHz: 600, BWMHz: 1, Rate: 170, NPol: 2},
		"make only 4 frames":      {FreqMHz: 600, BWMHz: 1, Rate: 128, NPol: 2},
		"threads [4 5]":           {Threads: []int{0}},
		"--npol must be":          {FreqMHz: 600, BWMHz: 1, Rate: 160, NPol: 2, Threads: []int{4}},
	} {
		wantRefusal(t, save(t, file), o, cause)
	}
	other := slices.Concat(randomCodes(2, 64, 1, 2, 1, 2).vdifFrames(32, 0, 1)...)
	wantRefusal(t, save(t, file, other), c.vdifBand(32), "two different frames")
	wantRefusal(t, save(t, file, slices.Concat(c.vdifFrames(64, 0, 1)...)), c.vdifBand(32), "different recordings")
	for i := 0; i < len(other); i += 40 {
		other[i+2] = 0x40
	}
	wantRefusal(t, save(t, file, other), c.vdifBand(32), "span")
	for i := 0; i < len(file); i += 40 {
		file[i+11] = 31
	}
	wantRefusal(t, save(t, file), c.vdifBand(32), "2147483648 channels")
}

func TestVDIFSidebandIsThatOfTheChosenThreads(t *testing.T) {
	frames := randomCodes(1, 64, 1, 2, 1, 2).vdifFrames(32, 0, 1)
	for i, frame := range frames {
		// EDV 3, 16 kHz wide. Thread 4 is lower sideband, and thread 5 upper.
		copy(frame[16:], []byte{16, 0, 0, 3, 0xed, 0xfe, 0xab, 0xac, 0, 0, 0, 0, 0, 0, byte(i % 2), 0})
	}
	file := slices.Concat(frames...)
	for thread, want := range map[int]float64{4: -0.016, 5: 0.016} {
		for _, paths := range [][]string{pipe(t, file), save(t, file)} {
			if got := readAll(t, paths, Overrides{FreqMHz: 600, Threads: []int{thread}}, 64); got.BWMHz != want {
				t.Errorf("thread %d is %g MHz wide, want %g", thread, got.BWMHz, want)
			}
		}
	}
	wantRefusal(t, save(t, file), Overrides{FreqMHz: 600}, "differ in sideband")
	readAll(t, save(t, file), Overrides{FreqMHz: 600, BWMHz: 0.016}, 64)
}

func TestAVDIFThreadOnGPSTimeIsKeptOnceTheStartIsGiven(t *testing.T) {
	c := randomCodes(1, 20*32, 1, 2, 1, 2)
	frames, o := c.vdifFrames(32, 0, 1), c.vdifBand(32)
	for i := 1; i < len(frames); i += 2 {
		frames[i][0] += 18
	}
	paths := save(t, slices.Concat(frames...))
	wantRefusal(t, paths, o, "00:01:40.6Z by the clock of thread 4, but at 2020-01-01T00:01:58.6Z by that of thread 5; give the right time with --start")
	o.Start = "2020-01-01T00:01:40.6Z"
	wantStreams(t, readAll(t, paths, o, 64), c.streams(c.vdifValue))
}

func TestVDIFOfTwoSetupsIsNotJoined(t *testing.T) {
	for cause, at := range map[string]int{"changes its sideband": 30, "changes its station": 12, "changes its tuning": 24} {
		frames := randomCodes(1, 12*32, 1, 1, 1, 2).vdifFrames(32, 0)
		for _, frame := range frames {
			copy(frame[16:], []byte{16, 0, 0, 3, 0xed, 0xfe, 0xab, 0xac}) // EDV 3, 16 kHz wide
		}
		o := Overrides{FreqMHz: 600, BWMHz: 80e-6, Rate: 160}
		frames[8][at] ^= 1
		readAll(t, save(t, slices.Concat(frames...)), o, 64) // one header is damaged
		for _, frame := range frames[9:] {
			frame[at] ^= 1
		}
		wantRefusal(t, save(t, slices.Concat(frames[:8]...), slices.Concat(frames[8:]...)), o, cause)
		wantRefusal(t, pipe(t, slices.Concat(frames...)), o, cause)
	}
}

// A lost frame of one polarisation is a gap in every other stream.
func TestTheGapsOfWideVDIFFramesFitABatch(t *testing.T) {
	c := randomCodes(1, 64, 1024, 2, 2, 8)
	var kept [][]byte
	for i, frame := range c.vdifFrames(1, 0, 1) {
		if i < 20 || i > 120 || i%4 != 1 {
			kept = append(kept, frame)
		}
	}
	r, err := Open(save(t, bytes.Join(kept, nil)), Overrides{FreqMHz: 600, BWMHz: 1024 * 5e-6, Rate: 5, NPol: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	_, gaps, err := r.Read(make([]byte, len(c.values)), 0, cmp.Or(r.MostBatchSamples, r.Meta.Samples))
	if err != nil {
		t.Fatal(err)
	}
	if lost := int64(2*64-len(kept)) * 1024; len(gaps) > api.MaxBatchGaps || signal.Covered(gaps) != lost {
		t.Errorf("a batch has %d gaps, of %d samples, and %d were lost", len(gaps), signal.Covered(gaps), lost)
	}
}

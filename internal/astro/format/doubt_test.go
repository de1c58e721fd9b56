package format

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// In these recordings a thread has 8 MB of real samples a second, so a pipe's window is under half a second of four.
const ratedLength, ratedPerSecond = 8000, 1000

// ratedVDIF returns some steps of threads whose extended headers say that a channel has some MHz. The standard has 4.
func ratedVDIF(version, mhz uint32, steps int, threads ...int) (file []byte) {
	frame := randomCodes(1, ratedLength, 1, 1, 1, 8).vdifFrame(0, ratedLength, 0, false)
	for step := range steps {
		for _, thread := range threads {
			for word, value := range map[int]uint32{0: uint32(100 + step/ratedPerSecond), 1: uint32(40<<24 | step%ratedPerSecond),
				3: uint32(7<<26 | thread<<16), 4: version<<24 | 1<<23 | mhz, 5: vdifSync} {
				binary.LittleEndian.PutUint32(frame[4*word:], value)
			}
			file = append(file, frame...)
		}
	}
	return file
}

func wantShape(t *testing.T, paths []string, o Overrides, channels, pols int) {
	t.Helper()
	r, err := Open(paths, o)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if m := r.Meta; m.NChan != channels || m.NPol != pols || m.Rate != ratedLength*ratedPerSecond {
		t.Errorf("got %d channels of %d polarisations at %g Hz; want %d of %d", m.NChan, m.NPol, m.Rate, channels, pols)
	}
}

func TestAPipeIsReadUntilItsFramesChooseBetweenTwoRates(t *testing.T) {
	for _, paths := range fileAndPipe(t, ratedVDIF(1, 8, 2100, 0, 1)) {
		wantShape(t, paths, Overrides{FreqMHz: 600, BWMHz: 8}, 2, 1)
	}
	for _, paths := range fileAndPipe(t, ratedVDIF(1, 4, 600, 0, 1)) {
		wantShape(t, paths, Overrides{FreqMHz: 600, BWMHz: 4}, 1, 2)
	}
}

func TestAShortVDIFRecordingThatFitsTwoRatesIsRefused(t *testing.T) {
	for _, steps := range []int{10, ratedPerSecond + 10} {
		file := ratedVDIF(1, 8, steps, 0, 1)
		for _, paths := range fileAndPipe(t, file) {
			wantRefusal(t, paths, Overrides{FreqMHz: 600, BWMHz: 8}, "--sample-rate")
		}
		wantShape(t, save(t, file), Overrides{FreqMHz: 600, BWMHz: 8, NPol: 1}, 2, 1)
		wantShape(t, save(t, file), Overrides{FreqMHz: 600, BWMHz: 8, Rate: 8e6}, 2, 1)
	}
}

func TestAPipeWhoseFramesBelieItsHeaderIsRefused(t *testing.T) {
	for _, steps := range []int{1200, 2100} {
		paths := pipe(t, ratedVDIF(3, 8, steps, 0, 1))
		_, err := read(paths, Overrides{FreqMHz: 600, BWMHz: 8}, 1<<16)
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "--sample-rate") {
			t.Errorf("%d steps: got %v, want a refusal that asks for the rate", steps, err)
		}
	}
}

func TestVDIFThreadsThatFitWithAndWithoutLostOnesAreRefused(t *testing.T) {
	file := save(t, ratedVDIF(3, 4, 10, 0, 3))
	wantRefusal(t, file, Overrides{FreqMHz: 600, BWMHz: 8}, "--threads")
	wantShape(t, file, Overrides{FreqMHz: 600, BWMHz: 8, Threads: []int{0, 3}}, 2, 1)
	wantShape(t, file, Overrides{FreqMHz: 600, BWMHz: 8, Threads: []int{0, 1, 2, 3}, NPol: 2}, 2, 2)
}

func TestGUPPIWhoseStepsShareAGreaterRiseIsNotGuessed(t *testing.T) {
	for name, test := range map[string]struct {
		bits    int
		cards   keys
		packets []int
		remedy  string
	}{
		"two blocks":                    {8, keys{}, []int{0, 16}, "PIPERBLK=16, and if blocks were lost --header PIPERBLK=4"},
		"no two blocks in a row":        {8, keys{}, []int{0, 16, 40}, "PIPERBLK=8, and if blocks were lost --header PIPERBLK=4"},
		"fewer bits and fewer channels": {2, keys{"PKTFMT": "1SFA"}, []int{0, 32, 64}, "PIPERBLK=32, and if blocks were lost --header PIPERBLK=16"},
	} {
		t.Run(name, func(t *testing.T) {
			c := randomCodes(1, 64, 2, 2, 2, test.bits)
			var file []byte
			for _, packet := range test.packets {
				file = slices.Concat(file, c.guppiBlock(0, 64, 0, true, test.cards.with(keys{"PKTIDX": packet})))
			}
			for _, paths := range fileAndPipe(t, file) {
				wantRefusal(t, paths, Overrides{Layout: "breakthrough"}, test.remedy)
			}
		})
	}
}

func TestAPipeWithNoWholeSampleIsRefusedAtItsOpening(t *testing.T) {
	c := randomCodes(1, 8, 1, 2, 2, 8)
	for name, content := range map[string][]byte{
		"a DADA header":        dadaBytes(c.dadaKeys(), nil),
		"and part of a sample": dadaBytes(c.dadaKeys(), []byte{1}),
		"a NumPy header":       npyBytes("<f4", "8,", false, nil),
	} {
		r, err := Open(pipe(t, content), Overrides{})
		if !errors.Is(err, errs.Invalid) {
			t.Errorf("%s: got %v, want a refusal", name, err)
		}
		if err == nil {
			r.Close()
		}
	}
}

package format

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestGUPPISeriesWithLostRepeatedAndCutOffBlocks(t *testing.T) {
	trials(t, 200, func(t *testing.T, r *rand.Rand) {
		blocks, advance, overlap := 2+r.IntN(6), 16*(1+r.IntN(9)), oneOf(r, 0, 0, 4, 20)
		c := randomCodes(r.Uint64(), blocks*advance+overlap, oneOf(r, 1, 3, 8), 1+r.IntN(2), 2, oneOf(r, 2, 4, 8, 16))
		more, value, o := oneOf(r, keys{}, keys{"DIRECTIO": "'1 '"}, keys{"PKTFMT": "'SIMPLE'"}), c.faceValue, Overrides{}
		switch variant := r.IntN(3); {
		case c.bits == 2 && variant == 0:
			c.dims, more, value = 1, keys{"PKTFMT": "'VDIF'"}, levels(-3.316505, -1, 1, 3.316505)
		case c.bits == 2:
			value = levels(3.335875, 1, -1, -3.335875)
		case c.bits == 4 && variant == 0:
			o.Layout, value = "dspsr", func(code uint32) float32 { return float32(code) - 8 }
		case c.bits == 8 && variant == 0 && c.channels == 1:
			c.dims = 1
		}
		if c.bits < 8 && c.dims == 2 && o.Layout == "" {
			o.Layout = "breakthrough" // which random codes do not show
		}
		want, lost, files := c.streams(value), 0, [][]byte{nil}
		var block []byte
		kept, reached := blocks, 0 // where the latest kept block ends
		for i := range blocks {
			block = c.guppiBlock(i*advance, advance+overlap, overlap, o.Layout != "dspsr" && c.dims == 2, more)
			fate := r.IntN(6)
			if fate == 0 && i > 0 && i < blocks-1 {
				kept--
				continue
			}
			for s := range want {
				gap := want[s][min(reached, i*advance) : i*advance]
				clear(gap)
				lost += len(gap)
			}
			switch reached = (i+1)*advance + overlap; {
			case fate == 1 && i > 0:
				files = append(files, block)
			case fate == 2:
				files[len(files)-1] = slices.Concat(files[len(files)-1], block, block)
			default:
				files[len(files)-1] = append(files[len(files)-1], block...)
			}
		}
		files[len(files)-1] = append(files[len(files)-1], block[:r.IntN(len(block))]...)
		piped := pipe(t, slices.Concat(files...))
		if slices.Reverse(files); len(files[0]) == 0 {
			t.Fatal("the test made an empty file")
		}
		if kept == 2 && blocks > 2 { // two blocks that are far apart may be those of a file that was cut down
			wantRefusal(t, save(t, files...), o, "if blocks were lost --header PIPERBLK=4")
			o.Header = map[string]string{"PIPERBLK": "4"}
		}
		for _, paths := range [][]string{piped, save(t, files...)} {
			got := readAll(t, paths, o, anyBatch(r))
			wantStreams(t, got, want)
			start := signal.FromMJD(58850, 60.25).AddSamples(int64(1000*advance), 2e6/float64(c.dims))
			if gapSamples(got) != lost || got.Start != start || got.BWMHz != -float64(c.channels) || got.Header["SOURCE"] != "O'Neil/1" {
				t.Errorf("gaps %v in %+v; want %d lost and a start of %v", got.gaps, got.Meta, lost, start)
			}
		}
	})
}

func TestTheOverlapBeforeALostGUPPIBlockIsKept(t *testing.T) {
	const advance, overlap = 64, 16
	c := randomCodes(1, 4*advance+overlap, 2, 2, 2, 8)
	block := func(i int) []byte { return c.guppiBlock(i*advance, advance+overlap, overlap, false, nil) }
	want := c.streams(c.faceValue)
	for s := range want {
		clear(want[s][2*advance+overlap : 3*advance])
	}
	got := readAll(t, save(t, slices.Concat(block(0), block(1), block(3))), Overrides{}, 64)
	if wantStreams(t, got, want); gapSamples(got) != (advance-overlap)*len(want) {
		t.Errorf("the gaps are %v, want only the samples that no block holds", got.gaps)
	}
}

func TestFourBitGUPPIConventionIsToldFromTheNoise(t *testing.T) {
	c := randomCodes(1, 512, 2, 2, 2, 4)
	for i := range c.values {
		c.values[i] = 6 + c.values[i]%5
	}
	got := readAll(t, save(t, c.guppiBlock(0, 512, 0, false, nil)), Overrides{}, 64)
	wantStreams(t, got, c.streams(func(code uint32) float32 { return float32(code) - 8 }))
}

func TestGUPPIRefusalsNameTheCause(t *testing.T) {
	c := randomCodes(1, 256, 2, 2, 2, 8)
	first := c.guppiBlock(0, 64, 0, false, nil)
	for cause, change := range map[string]keys{
		"--freq":         {"OBSFREQ": nil},
		"--start":        {"STT_IMJD": nil},
		"detected power": {"PKTFMT": "FAST4K"},
		"antennas":       {"NANTS": 2},
		"BLOCSIZE is":    {"BLOCSIZE": "1e15"},
		"no whole block": {"BLOCSIZE": "4e9"},
		"OVERLAP is":     {"OVERLAP": 64},
		"divide evenly":  {"OBSNCHAN": 3, "OBSBW": 3},
		"PIPERBLK":       {"PKTSIZE": 100},
	} {
		wantRefusal(t, save(t, c.guppiBlock(0, 64, 0, false, change)), Overrides{}, cause)
	}
	for cause, change := range map[string]keys{
		"different recorders": {"OBSFREQ": 1500},
		"whole number":        {"PKTIDX": 4006},
		"nearly all gap":      {"PKTIDX": "4e12"},
	} {
		wantRefusal(t, save(t, slices.Concat(first, c.guppiBlock(64, 64, 0, false, change))), Overrides{}, cause)
	}
	wantRefusal(t, save(t, first, first), Overrides{}, "each file once")
	wantRefusal(t, save(t, slices.Concat(first, first, first, first)), Overrides{}, "--header PKTIDX=")
	wantRefusal(t, save(t, slices.Concat(first, make([]byte, 1<<18), first)), Overrides{Header: map[string]string{"PKTIDX": ""}}, "damaged")
}

func TestGUPPIFilesWithoutPKTIDXFollowTheirNamesNotTheirDirectories(t *testing.T) {
	c := randomCodes(1, 128, 2, 2, 2, 8)
	block := func(time int) []byte { return c.guppiBlock(time, 64, 0, false, keys{"PKTIDX": nil}) }
	// part1 lies in the directory that sorts first.
	later, earlier := save(t, nil, block(64))[1], save(t, block(0))[0]
	got := readAll(t, []string{earlier, later}, Overrides{Start: "2020-01-02T00:01:00Z"}, 64)
	if wantStreams(t, got, c.streams(c.faceValue)); len(got.notes) != 1 {
		t.Errorf("the notes are %q, want one about the order", got.notes)
	}
	wantRefusal(t, []string{earlier, later, earlier}, Overrides{}, "each file once")
}

func TestAGUPPIStartWithoutPKTIDXIsNoted(t *testing.T) {
	paths := save(t, randomCodes(1, 64, 2, 2, 2, 8).guppiBlock(0, 64, 0, false, nil))
	for start, notes := range map[string]int{"": 1, "2020-01-02T00:01:00Z": 0} {
		if got := readAll(t, paths, Overrides{Header: map[string]string{"PKTIDX": ""}, Start: start}, 64); len(got.notes) != notes {
			t.Errorf("with --start %q it starts at %v, with the notes %q", start, got.Start, got.notes)
		}
	}
}

func TestAPlainNumberInRASTRIsHours(t *testing.T) {
	for _, c := range []struct {
		cards   keys
		given   map[string]string
		degrees float64
		notes   int
	}{
		{keys{"RA_STR": 19.9}, nil, 298.5, 1},
		{keys{"RA_STR": 19.9, "RA": 298.5}, nil, 298.5, 0},
		{keys{"RA_STR": 19.9, "RA": 19.9}, nil, 19.9, 1},
		{keys{"RA_STR": 19.9}, map[string]string{"RA": "19.9"}, 19.9, 0},
		{keys{"RA_STR": 298.5}, nil, 298.5, 0},
		{keys{"RA_STR": "19:54:00"}, nil, 298.5, 0},
	} {
		block := randomCodes(1, 64, 2, 2, 2, 8).guppiBlock(0, 64, 0, false, c.cards.with(keys{"DEC_STR": 21.9}))
		got := readAll(t, save(t, block), Overrides{Header: c.given}, 64)
		if p, _ := got.Pointing(); math.Abs(p.RA-c.degrees) > 1e-6 || len(got.notes) != c.notes {
			t.Errorf("%v is at RA %g, with the notes %q", c.cards, p.RA, got.notes)
		}
	}
}

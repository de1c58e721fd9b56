package format

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// trials runs a property on seeded random cases.
func trials(t *testing.T, n int, property func(t *testing.T, r *rand.Rand)) {
	for seed := range uint64(n) {
		t.Run("", func(t *testing.T) { property(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func anyBatch(r *rand.Rand) int64 { return oneOf[int64](r, 8, 24, 64, 1000, 4096) }

// randomDADA returns a header, its data, and what they mean.
func randomDADA(r *rand.Rand) (keys, []byte, [][]complex64) {
	seed, channels, pols := r.Uint64(), oneOf(r, 1, 1, 2, 3, 4, 16, 70), 1+r.IntN(2)
	switch instrument := oneOf(r, "", "", "", "", "", "CASPSR", "MKBF", "MKBFRo", "Medusa"); instrument {
	case "CASPSR":
		c := randomCodes(seed, 4+4*r.IntN(100), 1, 2, 1, 8)
		return c.dadaKeys().with(keys{"INSTRUMENT": instrument}), pack(c.heaps(4, false), 8, false), c.streams(c.faceValue)
	case "MKBF", "MKBFRo":
		c := randomCodes(seed, 256+256*r.IntN(3), min(channels, 5), pols, 2, 8)
		return c.dadaKeys().with(keys{"INSTRUMENT": instrument}), pack(c.heaps(256, instrument == "MKBFRo"), 8, false), c.streams(c.faceValue)
	case "Medusa":
		c := randomCodes(seed, 4096, 1, pols, 2, 16)
		c.values[5], c.values[6] = 0, 0x8000
		return c.dadaKeys().with(keys{"INSTRUMENT": instrument}), pack(c.heaps(2048, false), 16, false), c.streams(func(code uint32) float32 {
			if code == 0 {
				return 0
			}
			return float32(code) - 32768
		})
	}
	samples, dims, bits := 1+r.IntN(300), 1+r.IntN(2), oneOf(r, 2, 4, 8, 16, 32)
	for samples*channels*pols*dims*bits%8 != 0 {
		samples++
	}
	c := randomCodes(seed, samples, channels, pols, dims, bits)
	k, values, value := c.dadaKeys(), c.values, c.faceValue
	if r.IntN(3) == 0 {
		k["ORDER"], values = "TPF", c.heaps(1, false)
	}
	data := pack(values, bits, bits == 2)
	switch variant := r.IntN(4); {
	case bits == 2:
		value = levels(-3.316505, -1, 1, 3.316505)
	case variant == 0 && bits < 32:
		k["ENCODING"], value = "OFFSETBINARY", func(code uint32) float32 { return float32(int(code) - 1<<(bits-1)) }
	case variant == 1 && bits > 8:
		k["ENDIAN"] = "BIG"
		for v := range slices.Chunk(data, bits/8) {
			slices.Reverse(v)
		}
	}
	return k, data, c.streams(value)
}

func TestDADAReadsAlikeFromAPipeAndFromFilesSplitAnywhere(t *testing.T) {
	trials(t, 250, func(t *testing.T, r *rand.Rand) {
		k, data, want := randomDADA(r)
		wantStreams(t, readAll(t, pipe(t, dadaBytes(k, data)), Overrides{}, anyBatch(r)), want)

		var files [][]byte
		for from := 0; from < len(data); {
			to, overlap := min(len(data), from+2+r.IntN(len(data))), min(from, r.IntN(2))
			files = append(files, dadaBytes(k.with(keys{"OBS_OFFSET": from - overlap, "OBS_OVERLAP": overlap}), data[from-overlap:to]))
			from = to
		}
		r.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		got := readAll(t, save(t, files...), Overrides{}, anyBatch(r))
		if wantStreams(t, got, want); got.Samples != int64(len(want[0])) || got.gaps != nil || got.notes != nil {
			t.Errorf("%d samples, gaps %v, notes %q", got.Samples, got.gaps, got.notes)
		}
	})
}

func TestDADALongerThanOnePiece(t *testing.T) {
	for _, bits := range []int{2, 8} {
		c := randomCodes(1, 3*pieceBytes/bits+40, 1, 2, 2, bits)
		value := map[int]func(uint32) float32{2: levels(twoBitLevels...), 8: c.faceValue}[bits]
		wantStreams(t, readAll(t, save(t, dadaBytes(c.dadaKeys(), pack(c.values, bits, true))), Overrides{}, 1<<20), c.streams(value))
	}
}

func TestAMissingDADAFileIsAGapAndAShortEndIsNoted(t *testing.T) {
	c := randomCodes(1, 100, 1, 2, 2, 8)
	k, data, want := c.dadaKeys(), pack(c.values, 8, false), c.streams(c.faceValue)
	got := readAll(t, save(t, dadaBytes(k, data[:81]), dadaBytes(k.with(keys{"OBS_OFFSET": 202}), data[202:399])), Overrides{}, 32)
	for s := range want {
		want[s] = want[s][:99]
		clear(want[s][20:51])
	}
	if wantStreams(t, got, want); gapSamples(got) != 2*31 || len(got.notes) != 2 {
		t.Errorf("gaps %v, notes %q", got.gaps, got.notes)
	}
}

func TestDADAStartAndRate(t *testing.T) {
	c := randomCodes(1, 8, 1, 2, 2, 8)
	for _, test := range []struct {
		keys  keys
		o     Overrides
		start string
		rate  float64
	}{
		{keys{"OBS_OFFSET": "6.4e9"}, Overrides{}, "03:30:45Z", 1e6},
		{keys{"OBS_OFFSET": nil, "OFFSET": "6.4e9"}, Overrides{}, "03:30:45Z", 1e6},
		{keys{"OFFSET": "6.4e9"}, Overrides{}, "03:04:05Z", 1e6},
		{keys{"UTC_START": "2020-01-02-03:04:05.25", "PICOSECONDS": 7}, Overrides{}, "03:04:05.250000000007Z", 1e6},
		{keys{"UTC_START": nil, "MJD_START": "58850.12500000000000115741"}, Overrides{}, "03:00:00.0000000001Z", 1e6},
		{keys{"UTC_START": "2020-01-02-03:00:00", "MJD_START": "58850.12501000000000"}, Overrides{}, "03:00:00.864Z", 1e6},
		{keys{"MJD_START": "58850.12784"}, Overrides{}, "03:04:05Z", 1e6}, // too few digits to add anything
		{keys{"UTC_START": "soon"}, Overrides{Start: "2020-01-02T01:00:00"}, "01:00:00Z", 1e6},
		{keys{"BW": -856, "TSAMP": "0.001168"}, Overrides{}, "03:04:05Z", 856e6},
		{keys{"TSAMP": nil, "OS_FACTOR": "5/4"}, Overrides{}, "03:04:05Z", 1.25e6},
		{keys{"TSAMP": "0.8", "OS_FACTOR": "5/4"}, Overrides{}, "03:04:05Z", 1.25e6},
		{keys{"TSAMP": "x", "OBS_OFFSET": 8}, Overrides{Rate: 4}, "03:04:05.5Z", 4},
	} {
		got := readAll(t, save(t, dadaBytes(c.dadaKeys().with(test.keys), make([]byte, 32))), test.o, 8)
		if got.Start.String() != "2020-01-02T"+test.start || got.Rate != test.rate {
			t.Errorf("%v: starts %v at %v Hz, want %s at %v", test.keys, got.Start, got.Rate, test.start, test.rate)
		}
	}
}

func TestDADAHeadersAsPeopleSaveThem(t *testing.T) {
	c := randomCodes(1, 16, 2, 2, 2, 8)
	text, data := dadaText(c.dadaKeys()), pack(c.values, 8, false)
	long := strings.Repeat("# a long comment\n", 400) + dadaText(c.dadaKeys().with(keys{"HDR_SIZE": 8192}))
	for name, file := range map[string][]byte{
		"CRLF":          padded(strings.ReplaceAll(text, "\n", "\r\n"), 4096, data),
		"CR":            padded(strings.ReplaceAll(text, "\n", "\r"), 4096, data),
		"tabs":          padded(strings.ReplaceAll(text, " ", "\t \t"), 4096, data),
		"comments":      padded("# FREQ 1\n\n"+strings.ReplaceAll(text, "\n", "# NBIT 2\n  "), 4096, data),
		"equals":        padded(strings.ReplaceAll(text, " ", "="), 4096, data),
		"spaced equals": padded(strings.ReplaceAll(text, " ", " = "), 4096, data),
		"colons":        padded(strings.ReplaceAll(text, " ", ": "), 4096, data),
		"quotes":        padded(strings.Replace(text, "B1937+21", `"B1937+21"`, 1), 4096, data),
		"BOM":           padded("\ufeff"+text, 4096, data),
		"space padding": append([]byte(text+strings.Repeat(" ", 4096-len(text))), data...),
		"long":          padded(long, 8192, data),
		"short":         padded(strings.Replace(text, "4096", "512", 1), 512, data),
	} {
		got := readAll(t, save(t, file), Overrides{}, 8)
		if wantStreams(t, got, c.streams(c.faceValue)); got.FreqMHz != 1400 || got.Header["SOURCE"] != "B1937+21" {
			t.Errorf("%s: read as %+v", name, got.Meta)
		}
	}
}

func TestDADARefusalsNameTheCause(t *testing.T) {
	c := randomCodes(1, 16, 2, 2, 2, 8)
	k, data := c.dadaKeys(), pack(c.values, 8, false)
	for cause, change := range map[string]keys{
		"--freq":                {"FREQ": nil},
		"--bw":                  {"BW": "unset"},
		"--start":               {"UTC_START": nil},
		"--sample-rate":         {"TSAMP": -1},
		"not a number":          {"FREQ": "1400,5"},
		"BW is \"NaN\"":         {"BW": "NaN"},
		"NPOL 4":                {"NPOL": 4},
		"detected power":        {"STATE": "PPQQ"},
		"contradicts":           {"STATE": "Nyquist"},
		"NBIT is 3":             {"NBIT": 3},
		"NCHAN is":              {"NCHAN": 1 << 40},
		"HDR_SIZE is":           {"HDR_SIZE": 1 << 40},
		"ends within its":       {"HDR_SIZE": 8192},
		"no whole samples":      {"NCHAN": 65536, "BW": 65536},
		"DSB 0":                 {"DSB": 0},
		"--layout NAME":         {"INSTRUMENT": "PuMa2"},
		`INSTRUMENT "CPSR2"`:    {"CPSR2_HEADER_VERSION": "0.2"},
		"does not go with":      {"INSTRUMENT": "CASPSR"},
		"falls within":          {"OBS_OFFSET": 3},
		"more than thirty year": {"OBS_OFFSET": 1 << 56},
		"come in blocks":        {"ORDER": nil, "RESOLUTION": 64},
		"NANT=1":                {"NANT": 2},
		"NBEAM=1":               {"NBEAM": 4, "BYTES_PER_SECOND": 32e6},
		"ENDIAN MIDDLE":         {"NBIT": 16, "ENDIAN": "MIDDLE"},
		"twice":                 {"freq": 800},
	} {
		wantRefusal(t, save(t, dadaBytes(k.with(change), data)), Overrides{}, cause)
	}
	whole := dadaBytes(k, data)
	wantRefusal(t, save(t, whole, whole), Overrides{}, "repeats")
	wantRefusal(t, save(t, whole, dadaBytes(k.with(keys{"OBS_OFFSET": 128, "FREQ": 800}), data)), Overrides{}, "different observations")
	wantRefusal(t, save(t, whole, dadaBytes(k.with(keys{"OBS_OFFSET": 1 << 40}), data)), Overrides{}, "missing between")
	wantRefusal(t, save(t, whole, npyBytes("<f4", "1,", false, data)), Overrides{}, "separate signals")
	wantRefusal(t, save(t, whole), Overrides{NPol: 1}, "does not apply")
	wantRefusal(t, save(t, nil), Overrides{}, "empty")
	wantRefusal(t, save(t, make([]byte, 9999)), Overrides{}, "not a recognised")
	wantRefusal(t, save(t, dadaBytes(k.with(keys{"NBIT": 32}), bytes.Repeat([]byte{0xff}, 64))), Overrides{}, "NaN")
}

func TestDADAFilesDatedOnlyByMJDMustAgreeOnIt(t *testing.T) {
	k, data := randomCodes(1, 1, 1, 1, 2, 8).dadaKeys().with(keys{"UTC_START": nil, "MJD_START": 58850.5}), make([]byte, 8)
	first, next := dadaBytes(k, data), k.with(keys{"OBS_OFFSET": 8})
	readAll(t, save(t, first, dadaBytes(next, data)), Overrides{}, 8)
	wantRefusal(t, save(t, first, dadaBytes(next.with(keys{"MJD_START": 58851.5}), data)), Overrides{}, "different observations")
}

func TestFingerprintFollowsTheFilesNotTheirOrder(t *testing.T) {
	k := randomCodes(1, 1, 1, 1, 2, 8).dadaKeys()
	paths := save(t, dadaBytes(k, make([]byte, 8)), dadaBytes(k.with(keys{"OBS_OFFSET": 8}), make([]byte, 8)))
	fingerprint := func(o Overrides, paths ...string) string {
		r, err := Open(paths, o)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		return r.Fingerprint
	}
	before := fingerprint(Overrides{}, paths...)
	if fingerprint(Overrides{}, paths[1], paths[0]) != before || fingerprint(Overrides{Layout: "time-pol-channel"}, paths...) == before {
		t.Error("the fingerprint must ignore the files' order, and follow the overrides")
	}
	if err := os.Chtimes(paths[1], time.Time{}, time.Unix(1, 0)); err != nil || fingerprint(Overrides{}, paths...) == before {
		t.Errorf("a rewritten file kept its fingerprint (%v)", err)
	}
}

func TestFilesThatBeginAlikeHaveDifferentFingerprints(t *testing.T) {
	// Unpacked from one archive, they have one modification time too.
	quiet, pulse := make([]byte, 1<<18), make([]byte, 1<<18)
	pulse[1<<17] = 1
	seen := map[string]bool{}
	for _, path := range save(t, npyBytes("|i1", "262144,", false, quiet), npyBytes("|i1", "262144,", false, pulse)) {
		if err := os.Chtimes(path, time.Time{}, time.Unix(1, 0)); err != nil {
			t.Fatal(err)
		}
		r, err := Open([]string{path}, Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		seen[r.Fingerprint] = true
		r.Close()
	}
	if len(seen) != 2 {
		t.Error("the second file would be taken for a repeat of the first")
	}
}

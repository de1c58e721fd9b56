package format

import (
	"slices"
	"strings"
	"testing"
)

func TestSeveralAntennasAreRefusedUnderAnyKey(t *testing.T) {
	c := randomCodes(1, 64, 2, 2, 2, 8)
	dada := func(k keys) []string { return save(t, dadaBytes(c.dadaKeys().with(k), pack(c.values, 8, false))) }
	for key := range strings.FieldsSeq("NANT NANTS NANTENNA N_ANTS NBEAM NBEAMS NINPUT NINPUTS NSTATION NSTAND NTILES NUM_ANT NDISHES") {
		for _, paths := range [][]string{dada(keys{key: 16}), save(t, c.guppiBlock(0, 64, 0, false, keys{key: 16}))} {
			wantRefusal(t, paths, Overrides{}, key+"=1")
			readAll(t, paths, Overrides{Header: map[string]string{key: "1"}}, 64)
		}
		readAll(t, dada(keys{key: 16, "BYTES_PER_SECOND": 8000000}), Overrides{}, 64) // they were added into one beam
	}
	for key := range strings.FieldsSeq("NANTS_DATA NSTREAMS NSIGNALS") {
		wantRefusal(t, dada(keys{key: 16}), Overrides{}, key+"=1")
	}
	readAll(t, dada(keys{"NINPUTS": 2, "NSTREAMS": 4}), Overrides{}, 64) // the two polarisations
}

func TestAByteRateThatContradictsItsHeaderIsRefused(t *testing.T) {
	c := randomCodes(1, 64, 1, 1, 2, 8)
	dada := func(bytes string) []string {
		return save(t, dadaBytes(c.dadaKeys().with(keys{"BW": 856, "TSAMP": "0.001168", "BYTES_PER_SECOND": bytes}), pack(c.values, 8, false)))
	}
	for _, bytes := range []string{"27392000000", "856000000", "1713000000", "2e9"} {
		wantRefusal(t, dada(bytes), Overrides{}, "BYTES_PER_SECOND "+bytes)
		wantRefusal(t, dada(bytes), Overrides{Rate: 856e6}, "BYTES_PER_SECOND "+bytes)
		readAll(t, dada(bytes), Overrides{Header: map[string]string{"BYTES_PER_SECOND": ""}}, 64)
	}
	for _, bytes := range []string{"1712000000", "1.712e+09", "1712328767", "0", "unset"} { // the third is from the rounded TSAMP
		readAll(t, dada(bytes), Overrides{}, 64)
	}
}

func TestVDIFThreadsOfTwoStationsAreNotJoined(t *testing.T) {
	c := randomCodes(1, 8*32, 1, 1, 1, 2)
	first, second := c.vdifFrames(32, 0), c.vdifFrames(32, 0)
	for _, frame := range second {
		frame[12], frame[14] = frame[12]^1, frame[14]+1 // the station and the thread
	}
	paths, o := save(t, slices.Concat(append(first, second...)...)), Overrides{FreqMHz: 600, BWMHz: 80e-6, Rate: 160}
	wantRefusal(t, paths, o, "different stations")
	o.Threads = []int{int(second[0][14])}
	wantStreams(t, readAll(t, paths, o, 64), c.streams(c.vdifValue))
}

func TestLowCBFIsNotReadWithoutItsScalesUnasked(t *testing.T) {
	c := randomCodes(1, 64, 2, 2, 2, 8)
	paths := save(t, dadaBytes(c.dadaKeys().with(keys{"INSTRUMENT": "LowCBF"}), pack(c.values, 8, false)))
	wantRefusal(t, paths, Overrides{}, "weights file")
	readAll(t, paths, Overrides{Layout: "lowcbf"}, 64)
}

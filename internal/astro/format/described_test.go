package format

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAnEarlierReleasesWeightedSpectrumIsRefusedWhenOpened(t *testing.T) {
	samples := append(make([]byte, 64), npyGaps+`[{"stream":0,"streams":1,"from":2,"to":4,"inherited":true,"weighed":true}]`...)
	wantRefusal(t, save(t, npyBytes("<c8", "8,", false, samples)), Overrides{}, "`chirpdb dump`")
}

func TestAnEmptyValueRemovesAKeyOfAnArray(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 32)
	m := c.meta(signal.Voltage, 16)
	m.Header = map[string]string{"BASIS": "Circular"}
	got := readAll(t, []string{export(t, "x.npy", m, 0, 8, c.source)}, Overrides{Header: map[string]string{"basis": "", "OTHER": "", keyDM: ""}}, 8)
	if len(got.Header) != 0 || got.Dedispersed != nil {
		t.Errorf("the header is %q, and the dedispersion %+v", got.Header, got.Dedispersed)
	}
}

func TestDADAWithOnlyADMTakesAJobsDefaults(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 32)
	got := readAll(t, save(t, dadaBytes(c.dadaKeys().with(keys{keyDM: "3"}), make([]byte, 64))), Overrides{}, 8)
	if want := (signal.Dedispersion{DM: 3, ReferenceMHz: got.FreqMHz, Constant: recipe.DispersionConstant}); *got.Dedispersed != want {
		t.Errorf("got %+v, want %+v", got.Dedispersed, want)
	}
}

func TestAnExportedDADALeavesNothingInDoubt(t *testing.T) {
	const samples = 1 << 14
	m := randomCodes(1, samples, 1, 1, 2, 8).meta(signal.Voltage, 16)
	saturated := func(_ context.Context, _ signal.Box, dst []byte) error {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range dst {
			dst[i] = byte(125 + random.IntN(6))
		}
		return nil
	}
	for _, antennas := range []string{"1", "64"} {
		m.Header["NANT"] = antennas
		if got, err := read([]string{export(t, "x.dada", m, 0, samples, saturated)}, Overrides{}, samples); err != nil || got.Header["NANT"] != antennas {
			t.Errorf("with NANT %s: %v", antennas, err)
		}
	}
}

func TestBatchesAreTheLongestThatHaveRoomForTheirGaps(t *testing.T) {
	trials(t, 10, func(t *testing.T, r *rand.Rand) {
		m := signal.Meta{NChan: 1, NPol: 1, Samples: 500 + r.Int64N(500)}
		gaps := make([]signal.Gap, api.MaxBatchGaps+1+r.IntN(3*api.MaxBatchGaps))
		for i := range gaps {
			from := r.Int64N(m.Samples+20) - 10
			gaps[i] = signal.Gap{Streams: 1, From: from, To: from + 1 + r.Int64N(40)}
		}
		fullest := func(size int64) (most int) {
			for from := int64(0); from < m.Samples; from += size {
				most = max(most, len(signal.ClipGaps(nil, gaps, m.GapBounds(from, min(from+size, m.Samples)))))
			}
			return most
		}
		if size := mostBatchSamples(gaps, m.Samples); fullest(size) > api.MaxBatchGaps || fullest(2*size) <= api.MaxBatchGaps {
			t.Errorf("batches of %d have up to %d gaps, and of twice that %d", size, fullest(size), fullest(2*size))
		}
	})
}

func TestAKeyChangesOnePartOfADedispersionThatIsKnown(t *testing.T) {
	m := signal.Meta{Dedispersed: &signal.Dedispersion{DM: 3, ReferenceMHz: 1400, Constant: 4000}, Header: map[string]string{keyReference: "1300"}}
	if err := TakeDedispersion(&m); err != nil || m.Dedispersed.DM != 3 || m.Dedispersed.ReferenceMHz != 1300 || len(m.Header) > 0 {
		t.Errorf("it is %+v, with the header %v: %v", m.Dedispersed, m.Header, err)
	}
}

func TestAnArrayOfOversampledChannelsIsNotTakenForRealSamples(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 32)
	m := c.meta(signal.Voltage, 16)
	m.Rate, m.Header["OS_FACTOR"] = 32e6, "2/1"
	if got := readAll(t, []string{export(t, "x.npy", m, 0, 8, c.source)}, Overrides{}, 8); got.Mirrored() {
		t.Errorf("with the header %q, it is taken to hold its mirror image", got.Header)
	}
}

func TestAProfileThatBeginsInMidTurnIsNotIngestedFromPhaseZero(t *testing.T) {
	for _, from := range []int64{0, 8, 32, 40} {
		e := detected(signal.Profile, 1, 128)
		e.Meta.Bins, e.From, e.To = 32, from, from+64
		if file, note := written(t, e, "x.npy"); from%32 == 0 {
			readAll(t, save(t, file), Overrides{}, 64)
		} else if wantRefusal(t, save(t, file), Overrides{}, "mid-turn"); note == "" {
			t.Errorf("an export from bin %d has no note", from)
		}
	}
}

func TestAnExportedArrayKeepsItsHeader(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	m := c.meta(signal.Voltage, 16)
	m.Header = map[string]string{"SOURCE": "Vela", "RA": "08:35:20.6", "OBSERVER": "Zoë's \"team\"\n'shape': (1,)", "NBIT": "8"}
	if got := readAll(t, []string{export(t, "x.npy", m, 0, c.samples, c.source)}, Overrides{}, 64); !maps.Equal(got.Header, m.Header) {
		t.Errorf("its header is %v", got.Header)
	}
	for i := range 5000 {
		m.Header[strconv.Itoa(i)] = "<"
	}
	path := export(t, "long.npy", m, 0, c.samples, c.source)
	file, err := os.ReadFile(path)
	if err != nil || bytes.IndexByte(file[10:], '\n') >= 10_000 {
		t.Errorf("NumPy would refuse the file: %v", err)
	}
	if got := readAll(t, []string{path}, Overrides{}, 64); got.Header["SOURCE"] != "Vela" || got.Header["RA"] != m.Header["RA"] {
		t.Errorf("a long header's source is %q, at %q", got.Header["SOURCE"], got.Header["RA"])
	}
}

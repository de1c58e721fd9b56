package format

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// fuzzReader checks that any file is refused as invalid, or read within the
// limits and with gaps inside their batches.
func fuzzReader(f *testing.F, o Overrides, seeds ...[]byte) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		check := func(err error) bool {
			if err != nil && !errors.Is(err, errs.Invalid) {
				t.Fatalf("an error of the wrong kind: %v", err)
			}
			return err == nil
		}
		if len(file)%2 == 0 {
			check(drain(pipe(t, file), o))
		}
		r, err := Open(save(t, file), o)
		if !check(err) {
			return
		}
		defer r.Close()
		m := r.Meta
		if _, err := json.Marshal(m); err != nil || m.Samples < 1 || m.NChan < 1 || m.NChan > maxChannels || m.NPol < 1 || m.NPol > 2 || !(m.Rate > 0) {
			t.Fatalf("opened as %+v (%v)", m, err)
		}
		if size := m.Coding.Bytes(m.Samples * int64(m.Streams())); size > 2*maxLostBytes+50*int64(len(file)) {
			t.Fatalf("%d bytes became %d", len(file), size)
		}
		dst := make([]byte, int64(m.Streams())*m.Coding.Bytes(min(m.Samples, 72)))
		for _, from := range []int64{0, m.Samples / 16 * 8, (m.Samples - 1) / 8 * 8} {
			n, gaps, err := r.Read(dst, from, from+72)
			if check(err) && n != min(72, m.Samples-from) {
				t.Fatalf("read %d samples from %d of %d", n, from, m.Samples)
			}
			for _, gap := range gaps {
				if gap.From < from || gap.To <= gap.From || gap.To > from+n || gap.Stream+gap.Streams > m.Streams() {
					t.Fatalf("gap %+v in %d samples from %d", gap, n, from)
				}
			}
		}
	})
}

// drain reads the start of a pipe.
func drain(paths []string, o Overrides) error {
	r, err := Open(paths, o)
	if err != nil {
		return err
	}
	defer r.Close()
	dst := make([]byte, int64(r.Meta.Streams())*r.Meta.Coding.Bytes(16))
	for from := int64(0); from < 160 && err == nil; from += 16 {
		_, _, err = r.Read(dst, from, from+16)
	}
	return err
}

func FuzzDADA(f *testing.F) {
	var seeds [][]byte
	for seed := range uint64(12) {
		k, data, _ := randomDADA(rand.New(rand.NewPCG(seed, 2)))
		text := dadaText(k.with(keys{"HDR_SIZE": 320, "MJD_START": "58850.127835648", "PICOSECONDS": 5, "OS_FACTOR": "1/1"}))
		seeds = append(seeds, padded(text, 320, data[:min(len(data), 1024)]))
	}
	k := randomCodes(1, 1, 2, 2, 2, 8).dadaKeys().with(keys{"HDR_SIZE": 320, "FILE_SIZE": 64})
	for _, more := range []keys{{}, {"INSTRUMENT": "LowCBF", "UDP_NSAMP": 3}} {
		seeds = append(seeds, slices.Concat(padded(dadaText(k.with(more)), 320, make([]byte, 64)), padded(dadaText(k.with(more).with(keys{"OBS_OFFSET": 96})), 320, make([]byte, 64))))
	}
	fuzzReader(f, Overrides{}, seeds...)
}

func FuzzGUPPI(f *testing.F) {
	var seeds [][]byte
	for i, more := range []keys{{}, {"DIRECTIO": 1}, {"PIPERBLK": 4, "PKTSTART": 8}, {"DATATYPE": "FLOAT", "PKTSIZE": 0}, {"PKTFMT": "1SFA", "NPKT": 8}, {"PKTFMT": "VDIF"}, {"NDROP": 1}} {
		c := randomCodes(1, 64, 2, 2, 2, 2<<(i%4))
		seeds = append(seeds, slices.Concat(c.guppiBlock(0, 20, 4, true, more), make([]byte, i), c.guppiBlock(32, 20, 4, true, more)))
	}
	fuzzReader(f, Overrides{}, seeds...)
}

func FuzzVDIF(f *testing.F) {
	fuzzReader(f, Overrides{FreqMHz: 600, BWMHz: 1},
		slices.Concat(randomCodes(1, 160, 1, 2, 1, 2).vdifFrames(32, 0, 1)...),
		slices.Concat(vdifFill, bytes.Join(randomCodes(1, 160, 1, 2, 1, 2).vdifFrames(32, 0, 1), []byte("junk"))),
		slices.Concat(withMask(randomCodes(1, 48, 4, 1, 1, 2).vdifFrames(8, 0), 4, 0b1011)...),
		slices.Concat(randomCodes(1, 6, 8, 1, 2, 4).vdifFrames(1, 0)...))
}

func FuzzNPY(f *testing.F) {
	fuzzReader(f, Overrides{}, npyBytes("<c8", "8,", false, make([]byte, 64)), npyBytes(">f8", "3, 2, 2", true, make([]byte, 96)))
}

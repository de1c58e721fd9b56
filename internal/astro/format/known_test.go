package format

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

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

func TestAnExportedArrayKeepsItsHeader(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	m := c.meta(signal.Voltage, 16)
	m.Header = map[string]string{"SOURCE": "Vela"}
	var broken error
	if got := readAll(t, []string{export(t, "x.npy", m, 0, c.samples, c.source)}, Overrides{}, 64); got.Header["SOURCE"] != "Vela" {
		broken = fmt.Errorf("its header is %v", got.Header)
	}
	knownbug.Expect(t, "An exported .npy forgets its source, telescope and position", broken)
}

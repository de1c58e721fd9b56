package format

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestEveryExportHasThePositionOrSaysThatItLacksOne(t *testing.T) {
	zeros := func(_ context.Context, _ signal.Box, dst []byte) error { clear(dst); return nil }
	for _, c := range []struct {
		header map[string]string
		note   string
	}{
		{map[string]string{"RAJ": "08:35:20.5", "DECJ": "-45:10:34.9"}, ""},
		{map[string]string{"RA": "083520.5", "DEC": "-451034.9"}, ""},
		{map[string]string{"RA": "08:35:20.5", "DEC": "−45:10:34.9"}, ""},
		{map[string]string{"RA": "Vela", "DEC": "-45:10:34.9"}, `RA "Vela", DEC "-45:10:34.9", can't be read`},
		{map[string]string{"RA": "00:00:00", "DEC": "00:00:00"}, "states no position"},
		{nil, "states no position"},
	} {
		for _, extension := range []string{".dada", ".fil", ".sf", ".dat", ".singlepulse"} {
			m := signal.Meta{Kind: signal.Filterbank, Coding: signal.Float32, Samples: 64, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6,
				Start: signal.FromMJD(60000, 0), Header: c.header}
			if extension == ".dada" {
				m.Kind, m.Coding = signal.Voltage, signal.Complex64
			}
			var table PulseTable
			table.Filterbank = m
			base, write := filepath.Join(t.TempDir(), "x"), table.Write
			if extension != ".singlepulse" {
				write = func(path string) (string, error) {
					return Export{Meta: m, To: 64, Read: zeros}.Write(t.Context(), path)
				}
			}
			note, err := write(base + extension)
			if err != nil {
				t.Fatal(err)
			}
			if extension == ".dat" || extension == ".singlepulse" {
				extension = ".inf"
			}
			file, _ := os.ReadFile(base + extension)
			placed := bytes.Contains(file, []byte("08:35:20.5")) && bytes.Contains(file, []byte("-45:10:34.9")) && !bytes.Contains(file, []byte(" 00:00:00.0")) ||
				bytes.Contains(file, binary.LittleEndian.AppendUint64([]byte("src_raj"), math.Float64bits(83520.5)))
			if placed != (c.note == "") || placed == strings.Contains(note, "position") || !strings.Contains(note, c.note) {
				t.Errorf("%v in %s: placed is %v, and the note %q", c.header, extension, placed, note)
			}
		}
	}
}

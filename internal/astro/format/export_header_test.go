package format

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func wantInFile(t *testing.T, path, text string) {
	t.Helper()
	if data, err := os.ReadFile(path); !strings.Contains(string(data), text) {
		t.Errorf("%s does not hold %q (%v)", filepath.Base(path), text, err)
	}
}

func TestExportsNameTheTelescopeAsReadersNeed(t *testing.T) {
	c := randomCodes(1, 4, 1, 1, 1, 32)
	m := c.meta(signal.Filterbank, 1)
	long := strings.Repeat("x", 40)
	for name, id := range map[string]string{"KAT-7": "\x41\x00\x00\x00", "Ooty": "\x02\x00\x00\x00", long: "\xff\xff\xff\xff"} {
		m.Header["TELESCOPE"] = name
		wantInFile(t, export(t, "x.fil", m, 0, 4, c.source), "telescope_id"+id)
	}
	m.Header["TELESCOPE"] = long
	wantInFile(t, strings.TrimSuffix(export(t, "x.dat", m, 0, 4, c.source), "dat")+"inf", "=  "+long[:39]+"\n")
}

func TestRangedExportsCountALeapSecond(t *testing.T) {
	c := randomCodes(1, 12, 1, 1, 1, 32)
	m := c.meta(signal.Voltage, 1e-6) // 2 samples a second
	m.Start, m.Dedispersed = signal.FromMJD(57753, 86398), nil
	for from, want := range map[int]string{3: "2016-12-31T23:59:59.5Z", 5: "2016-12-31T23:59:60.5Z", 8: "2017-01-01T00:00:01Z"} {
		if got := readAll(t, []string{export(t, "x.dada", m, from, 12, c.source)}, Overrides{}, 8); got.Start.String() != want || got.notes != nil {
			t.Errorf("sample %d is at %v, with the notes %q; want %s", from, got.Start, got.notes, want)
		}
	}
	m.Kind = signal.Filterbank
	wantInFile(t, strings.TrimSuffix(export(t, "x.dat", m, 6, 12, c.source), "dat")+"inf", "57754.000000000000000")
	for _, name := range []string{"x.fil", "x.dat"} {
		if err := writeExport(t.Context(), filepath.Join(t.TempDir(), name), m, 5, 12, c.source); !errors.Is(err, errs.Invalid) {
			t.Errorf("%s began within the leap second: %v", name, err)
		}
	}
}

func TestWritingThroughASymbolicLinkKeepsIt(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, "link")
	if err := os.Symlink("file", link); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"made", "replaced"} {
		if err := WriteFile(link, []byte(text)); err != nil {
			t.Fatal(err)
		}
		wantInFile(t, filepath.Join(dir, "file"), text)
	}
}

func TestANoiseDiodesScanIsStillOneOnceExported(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	for _, header := range []map[string]string{{"OBS_MODE": "CAL"}, {"OBS_MODE": "RAW", "CAL_FREQ": "1000"}} {
		m := c.meta(signal.Voltage, 16)
		m.Header = header
		if m.Header = dadaKeys(m); observingMode(m, 0.001) != "CAL" {
			t.Errorf("%v is exported as %v", header, m.Header)
		}
	}
}

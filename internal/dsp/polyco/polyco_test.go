package polyco

import (
	"errors"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const example = `J0000+00   25-FEB-23  120000.00   60000.50000000000            10.000000  0.100 -6.000
 123456789012.750000  100.000000000000    7   60    4  1400.000 0.5063   2.6180
  0.12500000000000000D+00 -0.50000000000000000D+00  2.50000000000000000e-01
 +1.00000000000000000d-02
`

func TestPhase(t *testing.T) {
	saved := "\ufeff\r\n" + strings.ReplaceAll(strings.ReplaceAll(example+example, "\n", " \r\n"), "   ", "\t")
	for _, text := range []string{example, saved, strings.TrimSpace(example)} {
		blocks, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		b := blocks[len(blocks)-1]
		whole, fraction := b.Phase(-120) // 0.75 - 12000 + 0.125 + 1 + 1 - 0.08
		if whole != 123456789012-12000+2 || math.Abs(fraction-0.795) > 1e-9 {
			t.Errorf("phase %d + %g", whole, fraction)
		}
		if b.Mid != signal.FromMJD(60000, 43200) || b.Span != 3600 || b.FreqMHz != 1400 {
			t.Errorf("%+v", b)
		}
	}
}

func TestFieldsThatTouch(t *testing.T) {
	for _, site := range []string{"meerkat", "chime", "effix", "DE601", "KAT-7", "jbmk2roach"} {
		blocks, err := Parse(strings.NewReplacer("000    7", "000"+site, "0.100 -6.000", "-0.500-10.123").Replace(example))
		if err != nil {
			t.Fatal(err)
		}
		if b := blocks[0]; b.Site != site || b.F0 != 100 || b.Span != 3600 || b.FreqMHz != 1400 || b.Doppler != -0.5e-4 {
			t.Errorf("%+v", b)
		}
	}
}

func TestTempo2SiteNames(t *testing.T) {
	for name, want := range map[string]string{"c": "vla", "q": "jodrell", "JBODFB": "jodrell", "w": "nancay", "STL_BAT": barycentre, "NARRABRI": "atca"} {
		if got := usualName(name); got != want {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}

func TestRealFiles(t *testing.T) {
	for _, name := range []string{"B1957_polyco.dat", "vela.polyco", "B1937_polyco.dat"} {
		text, err := os.ReadFile("../../../../shared/samples/ephem/" + name)
		if err != nil {
			t.Skip(err)
		}
		blocks, err := Parse(string(text))
		if err != nil {
			t.Fatal(name, err)
		}
		if name != "B1937_polyco.dat" {
			continue
		}
		// PRESTO and baseband-tasks agree on this value.
		whole, fraction := blocks[0].Phase(signal.FromMJD(58244, 81216).Sub(blocks[0].Mid))
		if whole != 162169412770 || math.Abs(fraction-0.712947) > 1e-6 {
			t.Errorf("the phase at MJD 58244.94 is %d + %.7f", whole, fraction)
		}
	}
}

func TestBadFiles(t *testing.T) {
	texts := []string{"", " \n", "PSRJ J0835-4510\nF0 11.19\n", example[:len(example)-26], example + "1.0\n", strings.Repeat(example, 2000)}
	for _, change := range [][2]string{
		{"60000.5", "6e4"}, {"60000.5", "-1.5"}, {"100.000000000000", "NaN"}, {"100.000000000000", "0"},
		{"    4  ", " 99999999999 "}, {"    4  ", " 2 "}, {"1400.000", "-1"}, {" 0.100 ", " 100 "}, {"D+00 ", "X+00 "},
	} {
		texts = append(texts, strings.Replace(example, change[0], change[1], 1))
	}
	for _, text := range texts {
		if _, err := Parse(text); !errors.Is(err, errs.Invalid) {
			t.Errorf("%.300q: %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example, 1.5)
	f.Add("a b c 1\n-.5 1 x 1 1 1\n0", -20.0)
	f.Fuzz(func(t *testing.T, text string, seconds float64) {
		blocks, err := Parse(text)
		if (err == nil) != (len(blocks) > 0) || err != nil && !errors.Is(err, errs.Invalid) {
			t.Fatalf("%d blocks and %v", len(blocks), err)
		}
		for _, b := range blocks {
			if _, fraction := b.Phase(seconds); math.Abs(seconds) < 1e6 && !(fraction >= 0 && fraction < 1) {
				t.Errorf("the fraction is %g", fraction)
			}
		}
	})
}

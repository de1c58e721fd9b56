package polyco

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Each list has the names of one pulsar. Several are neighbours on the sky.
func TestAModelIsOnlyForItsOwnPulsar(t *testing.T) {
	pulsars := [][]string{
		{"B1937+21", "J1939+2134", "1937+21", "1939+2134", "PSR B1937+21", "PSRJ1939+2134", "j1939+2134_R"},
		{"B0833-45", "J0835-4510", "0835-4510", "Vela"}, {"B1957+20", "J1959+2048", "1957+20"}, {"B0531+21", "J0534+2200", "crab"},
		{"B0329+54", "J0332+5434"}, {"B2351+61", "J2354+6155"}, {"B1322+83", "J1321+8323"}, {"B1821-24A", "J1824-2452A"},
		{"B0021-72C", "J0023-7204C"}, {"J0024-7204D"}, {"J1939+2135", "J1939+2135_R"}, {"J0835+4510"}, {"J1111+2222", "J1111+22"}, {"J1115+2020"},
		{"B1919+21", "J1921+2153"}, {"B1920+21", "1920+21", "J1922+2110"}, {"B1911+13"}, {"B1914+13", "1914+13"}, {"1915+13"},
		{"B1913+16", "J1915+1606"}, {"B1913+167", "1913+167", "J1915+1647"}, {"J1915+1620"}, {"J1748-2446A", "1748-2446A"}, {"J1748-2446ad"},
	}
	for i, names := range pulsars {
		for k, others := range pulsars {
			for _, a := range names {
				for _, b := range others {
					if predicts(a, b) != (i == k) {
						t.Errorf("predicts(%s, %s) is %v", a, b, i != k)
					}
				}
			}
		}
	}
}

// The first digits of the two names differ by the precession of 50 years, so a slip in the table shows.
func TestBAndJNamesAreOfOnePlace(t *testing.T) {
	for pair := range renamings {
		b, j, _ := strings.Cut(pair, "=")
		position, ok := signal.ParsePosition(j[:2] + ":" + j[2:4] + "," + j[4:7] + ":30")
		if name, _ := parseName(b); !ok || name.farFrom(position) {
			t.Errorf("B%s is not near J%s", b, j)
		}
	}
}

func TestChoosingBlocks(t *testing.T) {
	file := func(names ...string) (blocks []Block) {
		for _, name := range names {
			blocks = append(blocks, Block{Pulsar: name, Site: name, Text: name})
		}
		return blocks
	}
	for _, c := range []struct {
		choose                   func([]Block, string, signal.Meta) ([]Block, error)
		file                     []Block
		label, asked, want, fail string
	}{
		{ForPulsar, file("1115+2020", "1111+2222"), "J1111+2222", "", "1111+2222", ""},
		{ForPulsar, file("1115+2020"), "J1111+2222", "", "", "--pulsar 1115+2020"},
		{ForPulsar, file("1115+2020"), "J1111+2222", "1115+2020", "1115+2020", ""},
		{ForPulsar, file("fake"), "J1111+2222", "", "", "--pulsar fake"},
		{ForPulsar, file("0835-4510"), "scan12", "", "0835-4510", ""},
		{ForPulsar, file("1115+2020"), "scan12", "", "", "RA 08:35"},
		{ForPulsar, file("0835-4510"), "", "scan12", "", "not for"},
		{ForPulsar, file("0835-4510", "0837-4435"), "", "", "", "several"},
		{ForPulsar, file("1748-2446a"), "J1748-2446ad", "", "1748-2446a", ""},
		{ForPulsar, file("1748-2446a"), "J1748-2446A", "", "", "not for"},
		{ForPulsar, file("0737-3039"), "J0737-3039A", "", "0737-3039", ""},
		{ForPulsar, file("0737-3039"), "J0737-3039B", "", "", "not for"},
		{ForSite, file("3", "7"), "Parkes", "", "7", ""},
		{ForSite, file("ao"), "PKS", "", "", "--site ao"},
		{ForSite, file("0"), "GBT", "", "", "geocentre"},
		{ForSite, file("7"), "unknown", "", "7", ""},
		{ForSite, file("new"), "GBT", "", "", "--site new"},
		{ForSite, file("7"), "IAR1", "", "", "--site 7"},
		{ForSite, file("iar1"), "IAR1", "", "iar1", ""},
		{ForSite, file("lofar"), "DE601", "", "", "--site lofar"},
		{ForSite, file("EFlfrhba"), "DE601", "", "EFlfrhba", ""},
		{ForSite, file("3", "7"), "", "", "", "several"},
		{ForSite, file("@"), "", "", "", "barycentre"},
		{ForSite, file("@"), "", "ssb", "@", ""},
	} {
		got, err := c.choose(c.file, c.asked, signal.Meta{Header: map[string]string{"SOURCE": c.label, "TELESCOPE": c.label, "RA": "08:35:20", "DEC": "-45:10:35"}})
		if c.fail != "" && (!errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), c.fail)) || c.fail == "" && (len(got) != 1 || got[0].Text != c.want) {
			t.Errorf("%q, or %q, from %v: %v, %v", c.asked, c.label, c.file, got, err)
		}
	}
}

func TestAnEphemerisMustBeForTheModelsPulsar(t *testing.T) {
	for name, own := range map[string]bool{"PSRJ J1939+2134": true, "PSR B1937+21": true, "PSR fake": true, "PSRJ J1909-3744": false} {
		e, _ := ParseEphemeris(name + "\nF0 1\n")
		if err := e.CheckPulsar(Block{Pulsar: "1937+21"}); (err == nil) != own {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANameOfTenLettersTouchesTheDate(t *testing.T) {
	blocks, err := Parse("0303-0404A04-Mar-21  120000.00   59277.50000000000  10.000000  0.250 -7.000\n 1000.0 30.0 7 60 1 1400.0\n 0.0\n")
	if err != nil || blocks[0].Pulsar != "0303-0404A" || blocks[0].Mid != signal.FromMJD(59277, 43200) || blocks[0].Doppler != 0.25e-4 {
		t.Errorf("got %+v, %v", blocks, err)
	}
}

func TestAFileCutAnywhereIsRefused(t *testing.T) {
	whole := strings.TrimSpace(example)
	for n := range len(whole) {
		for _, end := range []string{"", "\n"} {
			if _, err := Parse(whole[:n] + end); !errors.Is(err, errs.Invalid) {
				t.Errorf("cut to %d bytes: %v", n, err)
			}
		}
	}
}

func TestAPulsarsNameNarrowsOnlyAClusters(t *testing.T) {
	for source, want := range map[string]bool{"47Tuc": true, "J0024-7204": true, "B0021-72C": false, "J0024-7204_R": false} {
		if Narrows("J0024-7204C", source) != want {
			t.Errorf("for %s, want %t", source, want)
		}
	}
}

package tempo2

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// spellings has, for each term of a binary pulsar, some ways to say the same. The first of each is tempo2's own.
var spellings = [][]string{
	{"PSRJ J1800-2400", "PSR J1800-2400"},
	{"RAJ 18:00:02.2", "RA +18:00:02.2 1 0.001", "RAJ 18:00:02.2000|RAJD 270.009"},
	{"DECJ -24:00:37.7", "DEC -24:00:37.70 0.02", "DECJ -24:00:37.7|ELONG 270.01|ELAT -0.57|PMELONG 3.1"},
	{"PMRA 3.125", "PMRA 3125D-3 1", "PMRA 3.125|PMELAT 0"},
	{"F0 320", "F 3.2d2", "P0 0.003125", "P 3.125E-3 1 1E-12", "F0 320.000|P0 0.00312", "F0 320|F0 320.0"},
	{"F1 -1.024e-13", "P1 0.001", "PDOT 1e-18", "F1 -1.024D-13|P1 1.0E-18"},
	{"PEPOCH 60000", "PEPOCH 2460000.5", "PEPOCH 6D4|POSEPOCH 0"},
	{"DM 20", "DM +20.0 0 0.1", "DM 20|EFAC -fe P 1.1|T2EQUAD -f E 0.1|JUMP -fe P 0.1 1"},
	{"DMX_0002 0.01", "DMX_2 1D-2 1 1D-4|DMX 6.5"},
	{"DMXR1_0002 60300", "DMXR1_02 2460300.5"},
	{"DMXR2_0002 60400", "DMXR2_0002 60400.0|DMXEP_0002 60350"},
	{"GLEP_1 60100", "GLEP_01 2460100.5"},
	{"GLF0_1 1e-6", "GLF0_1 0.000001 1"},
	{"BINARY DD", "BINARY dd"},
	{"PB 1.5", "PB_1 1.5"},
	{"A1 1.875", "A1_1 1.875"},
	{"T0 60000.25", "T0 2460000.75"},
	{"ECC 0.125", "E 0.125", "E 0.125|ECC 1.25e-1|EDOT 4.5e34"},
	{"OM 30", "OM 3e1|A0 0.0"},
	{"A1DOT 1e-13", "XDOT 1D-13"},
	{"TZRMJD 60000.25", "TZRMJD 2460000.75|PHOFF 0"},
	{"TZRFRQ 1400", "TZRFREQ 1400.0"},
	{"TZRSITE @", "TZRSITE ssb"},
	{"UNITS TDB", "UNITS tdb", "NITS 1|NTOA 90|MODE 1"},
	{"EPHEM DE440", "EPHEM de440"},
	{"CLK TT(TAI)", "CLOCK TT(TAI)|c F0 1|C P0 1|# RAJ 1:00"},
}

// respelt returns that pulsar's file in a random order and spelling.
func respelt(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var lines []string
	for _, ways := range spellings {
		for line := range strings.SplitSeq(pick(ways...), "|") {
			name, rest, _ := strings.Cut(line, " ")
			lines = append(lines, pick("", " ")+pick(name, strings.ToLower(name))+pick(" ", "\t", "\u00a0 ")+rest+pick("", "\r", " # F0 1", "\n"))
		}
	}
	random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return strings.Join(lines, "\n")
}

// meaning returns the names and numbers that tempo2 reads in a model.
func meaning(t *testing.T, par string) (terms []string) {
	t.Helper()
	model, err := polyco.Understand(par)
	if err != nil {
		t.Fatalf("%v, in\n%s", err, par)
	}
	for line := range strings.Lines(model.String()) {
		if f := strings.Fields(line); f[0][0] != '#' && f[0] != "JUMP" && !strings.HasPrefix(f[0], "PSR") {
			if v, ok := new(big.Rat).SetString(f[1]); ok {
				f[1] = v.String()
			} else if strings.Contains(f[1], ":") {
				f[1] = strings.TrimRight(f[1], "0")
			}
			terms = append(terms, f[0]+" "+f[1])
		}
	}
	return terms
}

func TestOrderAndSpellingNeverChangeThePredictor(t *testing.T) {
	t.Parallel()
	var plain string
	for _, ways := range spellings {
		plain += ways[0] + "\n"
	}
	random, want := rand.New(rand.NewPCG(1, 2)), meaning(t, plain)
	for range 500 {
		if par := respelt(random); !slices.Equal(meaning(t, par), want) {
			t.Fatalf("this means %q, want %q:\n%s", meaning(t, par), want, par)
		}
	}
	needTempo2(t)
	asItStands, _, err := run(t.Context(), plain, "gbt 60370.519444 60370.529167 1399 1401 12 2 1200")
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		par := respelt(random)
		if got, err := predict(t, par, scan, 1399, 1401); got != asItStands {
			t.Errorf("got %.400q and %v, want %.400q, for\n%s", got, err, asItStands, par)
		}
	}
}

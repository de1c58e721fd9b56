package polyco

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestAPulsarHasTwoNames(t *testing.T) {
	pulsars := [][]string{
		{"B1937+21", "J1939+2134", "1937+21", "1939+2134", "PSR B1937+21", "PSRJ1939+2134", "j1939+2134_R"},
		{"B0833-45", "J0835-4510", "0835-4510"}, {"B1957+20", "J1959+2048", "1957+20"}, {"B0531+21", "J0534+2200"},
		{"B0329+54", "J0332+5434"}, {"B2351+61", "J2354+6155"}, {"B1322+83", "J1321+8323"}, {"B1821-24A", "J1824-2452A"},
		{"B0021-72C", "J0023-7204C"}, {"J0024-7204D"}, {"J1939+2135", "J1939+2135_R"}, {"J0835+4510"}, {"J1111+2222"}, {"J1115+2020"},
	}
	for i, names := range pulsars {
		for k, others := range pulsars {
			for _, a := range names {
				for _, b := range others {
					// An old name covers a degree, and so its neighbours too.
					unsure := i != k && strings.Contains(a+b, "1937+21") && strings.Contains(a+b, "1939+2135")
					if samePulsar(a, b) != (i == k) && !unsure {
						t.Errorf("samePulsar(%s, %s) is %v", a, b, i != k)
					}
				}
			}
		}
	}
}

func TestChoosingBlocks(t *testing.T) {
	pulsar := func(names ...string) (blocks []Block) {
		for _, name := range names {
			blocks = append(blocks, Block{Pulsar: name, Site: name, Text: name})
		}
		return blocks
	}
	for _, c := range []struct {
		choose     func([]Block, string, bool) ([]Block, error)
		file       []Block
		name       string
		label      bool
		want, fail string
	}{
		{ForPulsar, pulsar("1115+2020", "1111+2222"), "J1111+2222", true, "1111+2222", ""},
		{ForPulsar, pulsar("1115+2020"), "J1111+2222", true, "", "--pulsar 1115+2020"},
		{ForPulsar, pulsar("0835-4510"), "Vela", true, "0835-4510", ""},
		{ForPulsar, pulsar("0835-4510"), "Vela", false, "", "not for"},
		{ForPulsar, pulsar("1115+2020", "1111+2222"), "", true, "", "several"},
		{ForSite, pulsar("3", "7"), "Parkes", true, "7", ""},
		{ForSite, pulsar("ao"), "PKS", true, "", "--site ao"},
		{ForSite, pulsar("0"), "GBT", true, "", "geocentre"},
		{ForSite, pulsar("7"), "unknown", true, "7", ""},
		{ForSite, pulsar("new"), "GBT", true, "new", ""},
		{ForSite, pulsar("3", "7"), "", true, "", "several"},
		{ForSite, pulsar("@"), "", true, "", "barycentre"},
		{ForSite, pulsar("@"), "ssb", false, "@", ""},
	} {
		got, err := c.choose(c.file, c.name, c.label)
		if c.fail != "" && (!errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), c.fail)) || c.fail == "" && (len(got) != 1 || got[0].Text != c.want) {
			t.Errorf("%q from %v: %v, %v", c.name, c.file, got, err)
		}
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

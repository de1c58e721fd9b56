package format

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// amendable is a file, and the options of its first ingest.
type amendable struct {
	paths []string
	Overrides
}

func amendables(t *testing.T) map[string]amendable {
	c, nyquist := randomCodes(1, 256, 1, 2, 2, 8), randomCodes(2, 256, 1, 2, 1, 8)
	dada := func(c codes, more keys) []string {
		return save(t, dadaBytes(c.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT"}).with(more), pack(c.values, 8, false)))
	}
	guppi := func(c codes) []string {
		more := keys{"PKTSTART": 8, "ENCODING": "TWOSCOMPLEMENT"}
		return save(t, append(c.guppiBlock(0, 128, 0, false, more), c.guppiBlock(128, 128, 0, false, more)...))
	}
	var frames []byte
	for time := 0; time < c.samples; time += 32 {
		frames = append(frames, c.vdifFrame(time, 32, 0, false)...)
	}
	array := save(t, npyBytes("<c8", "64,", false, pack(randomCodes(3, 64, 1, 1, 2, 32).values, 32, false)))
	return map[string]amendable{
		"DADA":                    {paths: dada(c, nil)},
		"DADA, a later file":      {paths: dada(c, keys{"OBS_OFFSET": 28_000_004, "PICOSECONDS": 500})},
		"DADA with no TSAMP":      {paths: dada(c, keys{"OBS_OFFSET": 4000, "TSAMP": nil})},
		"DADA, real":              {paths: dada(nyquist, keys{"INSTRUMENT": "CASPSR"})},
		"DADA, dedispersed":       {paths: dada(c, keys{keyDM: 30})},
		"DADA, referred":          {paths: dada(c, keys{keyDM: 30, keyReference: 1500, keyConstant: 4000})},
		"DADA with options":       {dada(c, keys{"OBS_OFFSET": 4000}), Overrides{Rate: 3e6, Start: "2021-01-01T00:00:00Z"}},
		"GUPPI":                   {paths: guppi(randomCodes(4, 256, 2, 2, 2, 8))},
		"GUPPI, one channel":      {paths: guppi(c)},
		"VDIF":                    {save(t, frames), Overrides{FreqMHz: 1400, BWMHz: 160e-6, Rate: 160, NPol: 1}},
		"an array":                {array, Overrides{FreqMHz: 1400, BWMHz: 1}},
		"an array with a rate":    {array, Overrides{FreqMHz: 1400, BWMHz: 1, Rate: 1e6, Start: "2021-01-01T00:00:00Z"}},
		"an array with no option": {paths: array},
	}
}

// with returns the options of an ingest that is given some more.
func (o Overrides) with(more Overrides) Overrides {
	m := signal.Meta{FreqMHz: o.FreqMHz, BWMHz: o.BWMHz, Rate: o.Rate}
	_ = more.apply(&m) // they are sound
	o.FreqMHz, o.BWMHz, o.Rate, o.Header = m.FreqMHz, m.BWMHz, m.Rate, more.Header
	if more.Start != "" {
		o.Start = more.Start
	}
	return o
}

// stored returns what a node keeps of a file.
func stored(paths []string, o Overrides) (contents, error) {
	c, err := read(paths, o, 64)
	if err == nil {
		err = TakeDedispersion(&c.Meta)
	}
	c.notes = nil
	return c, err
}

func (a amendable) ingest(t *testing.T) contents {
	t.Helper()
	c, err := stored(a.paths, a.Overrides)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// amend returns how an amendment of what was ingested differs from an ingest with the same options, or why it is refused.
func (a amendable) amend(got contents, change Overrides) (difference string, err error) {
	if got.Meta, got.derived, err = change.Amend(got.Meta, got.derived); err != nil {
		return "", err
	}
	if want, err := stored(a.paths, a.with(change)); err == nil && !reflect.DeepEqual(got, want) {
		return fmt.Sprintf("the amendment gives\n%+v %+v %+v, and an ingest\n%+v %+v %+v; their samples are the same: %t",
			got.Meta, got.Dedispersed, got.derived, want.Meta, want.Dedispersed, want.derived, reflect.DeepEqual(got.streams, want.streams)), nil
	}
	return "", nil
}

func TestAnAmendmentEqualsAnIngestWithItsOptionsOrIsRefused(t *testing.T) {
	var changes []Overrides
	for _, freq := range []float64{0, 1432} {
		for _, bw := range []float64{0, 1, -1, 2, -2, 0.5, -160e-6, 320e-6} {
			for _, rate := range []float64{0, 1e6, 2e6, 160, 320} {
				changes = append(changes, Overrides{FreqMHz: freq, BWMHz: bw, Rate: rate}, Overrides{FreqMHz: freq, BWMHz: bw, Rate: rate, Start: "2022-03-04T05:06:07.5Z"})
			}
		}
	}
	others := strings.Fields("SOURCE OBSERVER RA FD_POLN OS_FACTOR INSTRUMENT UDP_NSAMP PKTSTART STTVALID OFFSET CPSR2_HEADER_VERSION NANT bw")
	for _, key := range slices.Concat(others, slices.Sorted(maps.Keys(dadaStructure)), slices.Sorted(maps.Keys(guppiStructure)), slices.Sorted(maps.Keys(guppiNames))) {
		for _, value := range []string{"", "unset", "4", "2/1", "CASPSR", "MKBF"} {
			changes = append(changes, Overrides{Header: map[string]string{key: value}})
		}
	}
	for _, key := range dedispersionKeys {
		changes = append(changes, Overrides{FreqMHz: 1432, Header: map[string]string{key: ""}}, Overrides{FreqMHz: 1432, Header: map[string]string{key: "7"}})
	}
	for name, a := range amendables(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ingested := a.ingest(t)
			for _, change := range changes {
				if difference, err := a.amend(ingested, change); difference != "" || err != nil && !errors.Is(err, errs.Invalid) {
					t.Errorf("with %+v, %s%v", change, difference, err)
				}
			}
		})
	}
}

func TestTheUsualSlipsCanBeAmended(t *testing.T) {
	files := amendables(t)
	for name, changes := range map[string][]Overrides{
		"DADA, a later file":      {{FreqMHz: 1432, BWMHz: -1}, {BWMHz: 3, Rate: 3e6}, {Header: map[string]string{"source": "Vela", "INSTRUMENT": "ours", keyDM: "5"}}},
		"DADA, dedispersed":       {{Header: map[string]string{keyDM: ""}}, {FreqMHz: 1432, Header: map[string]string{keyReference: ""}}},
		"DADA with options":       {{BWMHz: 3}},
		"GUPPI":                   {{BWMHz: 4, Rate: 2e6}, {Header: map[string]string{"INSTRUMENT": "MKBF"}}},
		"VDIF":                    {{BWMHz: -160e-6, Start: "2022-03-04T05:06:07Z"}},
		"an array":                {{BWMHz: 12.5}},
		"an array with a rate":    {{BWMHz: 12.5}, {Rate: 2e6}},
		"an array with no option": {{FreqMHz: 1400, BWMHz: 16}},
	} {
		for _, change := range changes {
			if difference, err := files[name].amend(files[name].ingest(t), change); difference != "" || err != nil {
				t.Errorf("%s, with %+v: %s%v", name, change, difference, err)
			}
		}
	}
}

func TestAnAmendmentTakesNoKeyThatWouldHaveTheFileReadOtherwise(t *testing.T) {
	files := amendables(t)
	for name, keys := range map[string][]string{"DADA with options": {"NBEAM", "NANT"}, "GUPPI": {"NBEAM", "NANTS"}} {
		for _, key := range keys {
			if _, err := files[name].amend(files[name].ingest(t), Overrides{Header: map[string]string{key: "2"}}); err == nil || !strings.Contains(err.Error(), "again") {
				t.Errorf("%s, with %s=2: %v", name, key, err)
			}
		}
	}
}

// An earlier release's recording, a load and a join don't say how their rate and start were worked out.
func TestAnAmendmentAsksForWhatItCannotWorkOut(t *testing.T) {
	m := randomCodes(1, 8, 1, 1, 2, 8).meta(signal.Voltage, 16)
	m.Rate, m.Header = criticalRate(m), map[string]string{"FREQ": "1", "observer": "Ann"}
	for cause, change := range map[string]Overrides{"--sample-rate": {BWMHz: 8}, "--start": {BWMHz: 8, Rate: 8e6}, "--freq": {Header: map[string]string{"bw": "8"}}} {
		if _, _, err := change.Amend(m, api.Derivation{}); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%+v gave %v, want a refusal that names %s", change, err, cause)
		}
	}
	all := Overrides{BWMHz: 8, Rate: 8e6, Start: "2022-03-04T05:06:07Z", Header: map[string]string{"FREQ": "", "observer": ""}}
	if got, _, err := all.Amend(m, api.Derivation{}); err != nil || got.Rate != 8e6 || len(got.Header) > 0 {
		t.Errorf("got %+v and %v", got, err)
	}
}

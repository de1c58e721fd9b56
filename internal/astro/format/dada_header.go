package format

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	dadaHeaderSize    = 4096
	maxDADAHeaderSize = 1 << 20
	dadaExportDigits  = 17 // of TSAMP
)

// Keys under which an exported file remembers its dedispersion. DM itself would
// make DSPSR dedisperse a second time.
const (
	keyDM        = "DEDISPERSED_DM"
	keyReference = "DEDISPERSED_REFERENCE"
	keyConstant  = "DEDISPERSED_CONSTANT"
)

var dedispersionKeys = []string{keyDM, keyReference, keyConstant}

// dadaStructure holds the keys that describe a file, not an observation. They
// are not kept with a signal, and an export writes its own.
var dadaStructure = setOf(`HEADER HDR_VERSION HDR_SIZE DADA_VERSION FILE_NAME FILE_NUMBER FILE_SIZE
	OBS_OFFSET OBS_OVERLAP UTC_START MJD_START PICOSECONDS FREQ BW TSAMP NBIT NDIM NPOL NCHAN NDAT STATE DSB
	RESOLUTION BYTES_PER_SECOND ENCODING ENDIAN ORDER ` + keyDM + " " + keyReference + " " + keyConstant)

// dadaKey finds a key that every usable header has. The format has no magic.
var dadaKey = regexp.MustCompile(`(?im)(^|\r|\x{feff})[ \t]*(HDR_SIZE|HDR_VERSION|HEADER|NBIT|UTC_START|OBS_OFFSET)[ \t=:]+\S`)

func isDADA(in *input) (bool, error) {
	head, err := in.head(16 * dadaHeaderSize)
	return opensDADA(head), err
}

func opensDADA(head []byte) bool {
	text, _, _ := bytes.Cut(head, []byte{0})
	return dadaKey.Match(text)
}

// dadaLine parts a key from its value. People also write KEY=VALUE and KEY: VALUE.
var dadaLine = regexp.MustCompile(`^([^ =:]+)(?: ?[=:] ?| )(.+)$`)

// parseDADA reads "KEY value" lines. As in PSRDADA's own library, the first of
// repeated keys counts; conflict names one whose repeats disagree.
func parseDADA(header []byte, overrides map[string]string) (f *fields, conflict string) {
	text, _, _ := strings.Cut(strings.TrimPrefix(string(header), "\ufeff"), "\x00")
	f = &fields{values: map[string]string{}}
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		line, _, _ = strings.Cut(line, "#")
		parts := dadaLine.FindStringSubmatch(strings.Join(strings.Fields(line), " "))
		if parts == nil || parts[2] == "=" {
			continue
		}
		key, value := strings.ToUpper(parts[1]), parts[2]
		if last := len(value) - 1; last > 0 && value[0] == value[last] && (value[0] == '"' || value[0] == '\'') {
			value = value[1:last]
		}
		if earlier, seen := f.values[key]; !seen {
			f.values[key] = value
		} else if earlier != value && dadaStructure[key] && overrides[key] == "" {
			conflict = key
		}
	}
	// The oldest headers have OFFSET for OBS_OFFSET, and CPSR2's name no instrument.
	if f.has("OFFSET") && !f.has("OBS_OFFSET") {
		f.values["OBS_OFFSET"] = f.values["OFFSET"]
		delete(f.values, "OFFSET")
	}
	if f.has("CPSR2_HEADER_VERSION") && !f.has("HDR_VERSION") && !f.has("INSTRUMENT") {
		f.values["INSTRUMENT"] = "CPSR2"
	}
	maps.Copy(f.values, overrides)
	return f, conflict
}

// readDADAHeader returns the header at some byte, and its text with padding.
func readDADAHeader(in *input, at int64, o Overrides) (*fields, []byte, error) {
	head, err := in.peek(at, dadaHeaderSize)
	if err != nil {
		return nil, nil, err
	}
	// A longer header's first part ends in mid-line, perhaps in mid-number.
	f, _ := parseDADA(head, o.header())
	if !bytes.Contains(head, []byte{0}) {
		if head, err = in.peek(at, maxDADAHeaderSize); err != nil {
			return nil, nil, err
		}
		f, _ = parseDADA(head, o.header())
	}
	size := f.integer("HDR_SIZE", dadaHeaderSize, 64, maxDADAHeaderSize)
	if f.err != nil {
		return nil, nil, in.errorf("%w", f.err)
	}
	if head, err = in.peek(at, size); err != nil {
		return nil, nil, err
	}
	if int64(len(head)) < size {
		return nil, nil, in.errorf("the file ends within its %d-byte header; check that it was copied completely", size)
	}
	f, conflict := parseDADA(head[:size], o.header())
	if conflict != "" {
		return nil, nil, in.errorf("the header gives %s twice, with different values; choose with --header %[1]s=VALUE", conflict)
	}
	return f, head, nil
}

// dadaMeta reads all but the start time.
func dadaMeta(f *fields, o Overrides) signal.Meta {
	dimensions, pols := f.integer("NDIM", 1, 1, 4), f.integer("NPOL", required, 1, 4)
	state := strings.ToLower(f.values["STATE"])
	switch {
	case dimensions > 2 || pols > 2 || f.has("STATE") && state != "analytic" && state != "nyquist":
		f.failf("this is detected power (NPOL %d, NDIM %d, STATE %q), not voltages, so it cannot be coherently dedispersed; ingest the baseband recording instead",
			pols, dimensions, f.values["STATE"])
	case state == "analytic" && !f.has("NDIM"):
		dimensions = 2
	case state == "analytic" && dimensions == 1 || state == "nyquist" && dimensions == 2:
		f.failf("STATE %s contradicts NDIM %d; correct one with --header KEY=VALUE", f.values["STATE"], dimensions)
	}
	bits := f.integer("NBIT", required, -32, 32)
	if !slices.Contains([]int64{2, 4, 8, 16, 32, -32}, bits) {
		f.failf("NBIT is %d, but only 2, 4, 8, 16 and 32 bits can be read", bits)
	}
	if dimensions == 2 && f.integer("DSB", 1, 0, 1) == 0 {
		f.failf("DSB 0 says that these complex samples are not centred on their band; if they are, give --header DSB=1")
	}
	m := signal.Meta{
		Kind:    signal.Voltage,
		Coding:  signal.Coding{Bits: int(max(bits, -bits)), Complex: dimensions == 2},
		NChan:   int(f.integer("NCHAN", 1, 1, maxChannels)),
		NPol:    int(pols),
		FreqMHz: f.numberUnless(o.FreqMHz, "FREQ"),
		BWMHz:   f.numberUnless(o.BWMHz, "BW"),
		Header:  f.descriptive(dadaStructure),
	}
	if bits == 2 {
		m.Coding.Levels = twoBitLevels
	}
	if o.Rate == 0 {
		dadaRate(f, &m, o)
	}
	// A beam's header may count the antennas that were added, or the beams in other files. Its byte rate then shows that it holds one.
	if rate := cmp.Or(o.Rate, m.Rate); !byteRateFits(f, m, rate) {
		f.requireOneAntenna(m)
		if stated := byteRate(f, m); stated > 0 && rate > 0 {
			f.failf("BYTES_PER_SECOND %s is %.7g times what the sample rate, NBIT, NDIM, NPOL and NCHAN imply, so the file may hold other streams than those; correct the wrong key with --header KEY=VALUE, or if it is this one, give --header BYTES_PER_SECOND=",
				f.values["BYTES_PER_SECOND"], stated/rate)
		}
	}
	if f.has(keyDM) {
		m.Dedispersed = f.dedispersion(m)
	}
	return m
}

// isExported reports whether a header names one of the instruments that an export does.
func isExported(header map[string]string) bool {
	return header["INSTRUMENT"] == "chirpdb" || header["INSTRUMENT"] == "dspsr"
}

// dadaRate sets m's rate.
func dadaRate(f *fields, m *signal.Meta, o Overrides) {
	interval := f.interval("TSAMP", 1e6)
	if hz := byteRate(f, *m); interval == nil && hz > 0 {
		r := newReading("BYTES_PER_SECOND", f.values["BYTES_PER_SECOND"], hz)
		interval = &r
	}
	// An export gives every digit of its signal's rate, whatever the bandwidth.
	if isExported(f.values) && f.has("TSAMP") && interval != nil && interval.digits == dadaExportDigits {
		m.Rate = 1e6 / f.number("TSAMP")
		for _, usual := range []float64{criticalRate(*m) * signal.Oversampling(f.values), criticalRate(*m)} {
			if math.Abs(usual/interval.hz-1) <= 1e-15 {
				m.Rate = usual
			}
		}
		return
	}
	f.settleRate(m, f.bandwidth("BW", *m, o), interval, signal.Oversampling(f.values))
}

// byteRateFits reports whether the header has a BYTES_PER_SECOND that was worked out from a sample rate, or from a TSAMP that may be rounded.
func byteRateFits(f *fields, m signal.Meta, rate float64) bool {
	const sixDigits = 1e-5 // as %g or float32 leaves
	lenient, hz := &fields{values: f.values}, byteRate(f, m)
	slack := sixDigits + min(precision(f.values["BYTES_PER_SECOND"])/lenient.number("BYTES_PER_SECOND"), 0.01)
	return hz > 0 && (math.Abs(hz/rate-1) <= slack || math.Abs(hz*lenient.number("TSAMP")/1e6-1) <= slack)
}

// byteRate returns the sample rate that BYTES_PER_SECOND implies, or 0.
func byteRate(f *fields, m signal.Meta) float64 {
	return 8 * (&fields{values: f.values}).number("BYTES_PER_SECOND") / float64(m.Coding.SampleBits()*int64(m.Streams()))
}

package format

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// dadaOutput writes voltages as 8-bit or float DADA.
func dadaOutput(_ context.Context, e *exporting) (output, error) {
	m := e.Meta
	if m.Kind != signal.Voltage {
		return output{}, errs.Invalid.Errorf("DADA holds voltages, and this signal is a %s; export it to .npy, a filterbank to .fil, .sf or .dat, or a profile to .ar", m.Kind)
	}
	if m.FreqMHz == 0 || m.BWMHz == 0 {
		return output{}, errs.Invalid.Errorf("DADA needs a frequency and a bandwidth, and this signal has none; export it to .npy")
	}
	if m.Mirrored() {
		if m.NChan > 1 {
			return output{}, errs.Invalid.Errorf("each channel of this signal holds its mirror image too, as real samples do once they are filtered without a DM, and DADA can't say so; filter with --dm, or export to .npy")
		}
		m.FreqMHz, m.BWMHz = m.FreqMHz-m.BWMHz/2, 2*m.BWMHz // complex samples are centred on frequency 0
	}
	if recipe.HasFixedLevels(e.whole) { // no reader of floats would know to set them
		e.Read = detect.ReaderOfPower(e.Read, e.whole)
		e.note("the 2-bit samples have levels that follow their power, so that bursts keep their fluence; .npy and `chirpdb dump` keep the recorded ones")
	}
	var text strings.Builder
	if e.InSeries {
		m.Start = e.whole.Start
	}
	if !e.Simulated {
		e.position()
	}
	keys := dadaKeys(m)
	if e.InSeries {
		keys["OBS_OFFSET"] = fmt.Sprint(m.Coding.Bytes(e.From * int64(m.Streams())))
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		fmt.Fprintf(&text, "%-12s %s\n", key, keys[key])
	}
	text.WriteString("# end of header\n")
	const opening = "HEADER       DADA\nHDR_VERSION  1.0\nHDR_SIZE     %d\nDADA_VERSION 1.0\n"
	header := make([]byte, ((len(opening)+text.Len()+16)/dadaHeaderSize+1)*dadaHeaderSize)
	copy(header, fmt.Sprintf(opening, len(header))+text.String())
	return interleaved(m, header, m.Coding), nil
}

// hasColons matches the only form of an angle that every reader takes.
var hasColons = regexp.MustCompile(`^[+-]?\d+:\d+:[\d.]+$`).MatchString

// dadaKeys returns every key that DSPSR and the baseband package ask for, and
// the signal's descriptive ones.
func dadaKeys(m signal.Meta) map[string]string {
	keys := map[string]string{
		"OBS_ID": "unset", "TELESCOPE": "unknown", "RECEIVER": "unknown", "SOURCE": "unknown", "MODE": "PSR",
	}
	for key, value := range m.Header {
		if key = strings.ToUpper(strings.Join(strings.Fields(oneLine(key)), "_")); key != "" && !dadaStructure[key] {
			keys[key] = oneLine(value)
		}
	}
	if m.Stated("MODE") == "" && observingMode(m, 0) == "CAL" {
		keys["MODE"] = "CAL"
	}
	keys["TELESCOPE"] = polyco.Tempo2Site(keys["TELESCOPE"]) // which DSPSR passes to tempo2
	// A part of an oversampled channel is critically sampled, but earlier releases stored it with the channel's factor.
	if signal.Oversampling(m.Header) != 1 && math.Abs(m.Rate/criticalRate(m)-1) <= floatNoise {
		delete(keys, "OS_FACTOR")
	}
	set := func(key string, value any) {
		if v, ok := value.(float64); ok {
			value = strconv.FormatFloat(v, 'f', -1, 64)
		}
		keys[key] = fmt.Sprint(value)
	}
	at, _ := m.Pointing()
	if own, _ := signal.ParsePosition(keys["RA"] + "," + keys["DEC"]); own != at || !hasColons(keys["RA"]) || !hasColons(keys["DEC"]) {
		if _, read := m.Position(); !read && m.Stated("RA")+m.Stated("DEC") != "" { // for a person to make out
			keys["RA_GIVEN"], keys["DEC_GIVEN"] = cmp.Or(keys["RA"], "unset"), cmp.Or(keys["DEC"], "unset")
		}
		if keys["RA"], keys["DEC"] = at.Sexagesimal(); at == (signal.Position{}) {
			keys["RA"], keys["DEC"] = "00:00:00.0", "00:00:00.0" // as recorders write
		}
	}
	// INSTRUMENT selects a reader's unpacker, so the recorder's name cannot stay.
	set("INSTRUMENT", map[int]string{8: "chirpdb", 32: "dspsr"}[m.Coding.Bits])
	set("STATE", map[bool]string{false: "Nyquist", true: "Analytic"}[m.Coding.Complex])
	set("NBIT", m.Coding.Bits)
	// Without these, ingest would judge the coding by the samples' look, and take a beam's NANT for several antennas.
	if m.Coding.Bits == 8 {
		set("ENCODING", "TWOSCOMPLEMENT")
	} else {
		set("ENDIAN", "LITTLE")
	}
	set("BYTES_PER_SECOND", m.Rate*float64(m.Coding.Bytes(int64(m.Streams()))))
	set("NDIM", m.Coding.Values())
	set("NPOL", m.NPol)
	set("NCHAN", m.NChan)
	set("FREQ", m.FreqMHz)
	set("BW", m.BWMHz)
	// Trailing zeros stay, since ingest takes a short TSAMP for a rounded one.
	set("TSAMP", fmt.Sprintf("%#.*g", dadaExportDigits, 1e6/m.Rate))
	set("RESOLUTION", m.Coding.Bytes(int64(m.Streams())))
	set("FILE_SIZE", m.Coding.Bytes(m.Samples*int64(m.Streams())))
	set("FILE_NUMBER", 0)
	set("OBS_OFFSET", 0)
	set("OBS_OVERLAP", 0)
	// Each reader takes the fraction of a second from one of the last two.
	// The baseband package, which reads MJD_START, gives a day its true length.
	day, _ := m.Start.MJD()
	set("UTC_START", strings.Replace(m.Start.String()[:len(time.DateTime)], "T", "-", 1))
	set("PICOSECONDS", m.Start.Picos)
	set("MJD_START", mjdText(m.Start, signal.DaySeconds(day), 20))
	if d := m.Dedispersed; d != nil {
		delete(keys, "DM")
		set(keyDM, d.DM)
		set(keyReference, d.ReferenceMHz)
		set(keyConstant, d.Constant)
	}
	return keys
}

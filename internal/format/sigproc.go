package format

import (
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/memory"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// telescope is an observatory as SIGPROC numbers it and PRESTO names it.
type telescope struct {
	id   int32
	name string
}

var telescopes = map[string]telescope{
	"arecibo": {1, "Arecibo"}, "ao": {1, "Arecibo"}, "nancay": {3, "Nancay"}, "parkes": {4, "Parkes"}, "pks": {4, "Parkes"},
	"jodrell": {5, "Jodrell"}, "jb": {5, "Jodrell"}, "gbt": {6, "GBT"}, "gb": {6, "GBT"}, "gmrt": {7, "GMRT"},
	"effelsberg": {8, "Effelsberg"}, "eff": {8, "Effelsberg"}, "ata": {9, "ATA"}, "srt": {10, "SRT"}, "lofar": {11, "LOFAR"},
	"vla": {12, "VLA"}, "chime": {20, "CHIME"}, "fast": {21, "FAST"}, "mwa": {30, "MWA"}, "meerkat": {64, "MeerKAT"},
}

func telescopeOf(m signal.Meta) telescope {
	name := m.Header["TELESCOPE"]
	return cmp.Or(telescopes[strings.ToLower(name)], telescope{0, cmp.Or(name, "Unknown")})
}

// sexagesimal is an angle in hours or degrees, minutes and seconds.
type sexagesimal struct {
	sign           float64
	whole, minutes int
	seconds        float64
}

// parseSexagesimal reads a text such as -08:47:43.7, and gives 0 for any other.
func parseSexagesimal(text string) sexagesimal {
	angle := sexagesimal{sign: 1}
	text, negative := strings.CutPrefix(text, "-")
	parts := append(strings.Split(text, ":"), "0")
	if len(parts) < 3 {
		return angle
	}
	whole, err1 := strconv.ParseUint(strings.TrimPrefix(parts[0], "+"), 10, 8)
	minutes, err2 := strconv.ParseUint(parts[1], 10, 6)
	seconds, err3 := strconv.ParseFloat(parts[2], 64)
	if cmp.Or(err1, err2, err3) != nil || !(seconds >= 0 && seconds <= 60) {
		return angle
	}
	if negative {
		angle.sign = -1
	}
	angle.whole, angle.minutes, angle.seconds = int(whole), int(minutes), seconds
	return angle
}

// packed returns the angle as the one number hhmmss.s.
func (a sexagesimal) packed() float64 {
	return a.sign * (float64(a.whole*10000+a.minutes*100) + a.seconds)
}

func requireFilterbank(m signal.Meta, extension string) error {
	if m.Kind != signal.Filterbank {
		return errs.Invalid.Errorf("%s holds detected power against time, and this signal is a %s; export the result of dedisperse --output filterbank, or export to .npy", extension, m.Kind)
	}
	return nil
}

// addIntensity adds a channel's total power to sum. Its rows start stride bytes
// apart in src, and hold either that power, or PP and QQ before any cross terms.
func addIntensity(sum []float32, m signal.Meta, channel int, src []byte, stride int64) {
	for product := range min(m.NPol, 2) {
		for i, v := range signal.As[float32](src[int64(channel*m.NPol+product)*stride:])[:len(sum)] {
			sum[i] += v
		}
	}
}

// filterbankOutput writes total power as a SIGPROC filterbank. It keeps to what
// every reader takes: one polarisation, the highest channel first, and no refdm.
func filterbankOutput(m signal.Meta, _ string) (output, error) {
	if err := requireFilterbank(m, ".fil"); err != nil {
		return output{}, err
	}
	var header []byte
	put := func(items ...any) {
		for _, item := range items {
			if text, ok := item.(string); ok {
				header = append(binary.LittleEndian.AppendUint32(header, uint32(len(text))), text...)
			} else {
				header, _ = binary.Append(header, binary.LittleEndian, item) // fails only for types of no fixed size
			}
		}
	}
	// Readers decode the name as ASCII, into 80 bytes.
	source := strings.Trim(strconv.QuoteToASCII(cmp.Or(m.Header["SOURCE"], "unknown")), `"`)
	day, seconds := m.Start.MJD()
	put("HEADER_START",
		"source_name", source[:min(len(source), 79)], "telescope_id", telescopeOf(m).id, "machine_id", int32(0), "data_type", int32(1),
		"src_raj", parseSexagesimal(m.Header["RA"]).packed(), "src_dej", parseSexagesimal(m.Header["DEC"]).packed(),
		"az_start", 0.0, "za_start", 0.0, "barycentric", int32(0), "nbeams", int32(1), "ibeam", int32(1),
		"tstart", float64(day)+seconds/86400, "tsamp", 1/m.Rate,
		"fch1", max(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1)), "foff", -math.Abs(m.ChannelBW()),
		"nchans", int32(m.NChan), "nifs", int32(1), "nbits", int32(32),
		"HEADER_END")

	channels := int64(m.NChan)
	return output{header: header, samples: m.Samples, stepBytes: 4 * channels, encode: func(dst, src []byte, n, stride int64) {
		power := memory.Get(len(dst))
		defer power.Release()
		clear(power.Bytes)
		for place := range channels {
			channel := place
			if m.BWMHz > 0 {
				channel = channels - 1 - place
			}
			addIntensity(signal.As[float32](power.Bytes)[place*n:][:n], m, int(channel), src, stride)
		}
		transpose(grid{data: dst, row: 32 * channels, column: 32}, grid{data: power.Bytes, row: 32 * n, column: 32}, channels, n, 32)
	}}, nil
}

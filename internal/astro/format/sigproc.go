package format

import (
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// filterbankOutput writes total power as a SIGPROC filterbank. It keeps to what
// every reader takes: one polarisation, the highest channel first, and no refdm.
func filterbankOutput(m signal.Meta, _ string) (output, error) {
	if err := requireFilterbank(m, ".fil"); err != nil {
		return output{}, err
	}
	if err := requireMJD(m.Start, m.Rate); err != nil {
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

package format

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// filterbankOutput writes a SIGPROC filterbank. It keeps to what every reader takes: the
// highest channel first, and no refdm. Floats are of total power, unless more is asked for.
func filterbankOutput(ctx context.Context, e *exporting) (_ output, err error) {
	m := e.Meta
	if err := requireFilterbank(m, ".fil"); err != nil {
		return output{}, err
	}
	if err := requireMJD(m.Start, m.Rate); err != nil {
		return output{}, err
	}
	bits, products := int64(32), e.products(1)
	var levels []level
	if e.Bits == 8 {
		bits, products = 8, e.products(m.NPol)
		if levels, err = measureLevels(ctx, e, products); err != nil {
			return output{}, err
		}
	}
	if products > 1 {
		e.note("the file has %d products, so PRESTO will refuse it, with \"unknown parameter: period\": for PRESTO add --products 1, or export to .sf", products)
	} else if m.NPol > 1 && e.Products == 0 {
		e.note("the file has the total power, as PRESTO needs: --products %d keeps all the products", m.NPol)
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
	ra, dec := e.position().Sexagesimal()
	day, seconds := m.Start.MJD()
	site := e.telescope(true)
	put("HEADER_START",
		"source_name", source[:min(len(source), 79)], "telescope_id", site.id, "machine_id", int32(0), "data_type", int32(1),
		"src_raj", packedAngle(ra), "src_dej", packedAngle(dec),
		"az_start", 0.0, "za_start", 0.0, "barycentric", site.barycentric, "nbeams", int32(1), "ibeam", int32(1),
		"tstart", float64(day)+seconds/86400, "tsamp", 1/m.Rate,
		"fch1", max(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1)), "foff", -math.Abs(m.ChannelBW()),
		"nchans", int32(m.NChan), "nifs", int32(products), "nbits", int32(bits))
	if products > 1 {
		// PRESTO would take the products for successive spectra, and say nothing. It stops at this key, which SIGPROC defines.
		put("period", 0.0)
	}
	put("HEADER_END")

	var clipped atomic.Int64
	streams := int64(m.NChan * products)
	out := output{header: header, samples: m.Samples, stepBytes: streams * bits / 8}
	out.encode = func(dst []byte, src rowsOf) {
		codes, total, size := memory.Get(len(dst)), make([]float32, src.n), src.n*bits/8
		defer codes.Release()
		var lost int64
		for stream := range int(streams) {
			channel, product := stream%m.NChan, stream/m.NChan
			if m.BWMHz > 0 {
				channel = m.NChan - 1 - channel
			}
			if values, row := src.product(m, channel, product, products, total), codes.Bytes[int64(stream)*size:]; bits == 8 {
				lost += levels[channel*products+product].apply(row, values)
			} else {
				copy(row, signal.As[byte](values))
			}
		}
		clipped.Add(lost)
		toSpectra(dst, streams, codes.Bytes, streams, src.n, bits)
	}
	out.trailer = func() ([]byte, error) {
		if n := clipped.Load(); n > 0 {
			e.note("%.3g%% of the values were too far from their channel's median for 8 bits, and were clipped, as they would not be in .sf", 100*float64(n)/float64(streams)/float64(m.Samples))
		}
		return nil, nil
	}
	return out, nil
}

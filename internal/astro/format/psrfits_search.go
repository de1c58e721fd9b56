package format

import (
	"cmp"
	"context"
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// rowLength returns the samples in a row. Rows are long, since PRESTO dedisperses only within one, and a multiple
// of what it may downsample by. The last is padded, and a search takes long padding for pulses, so they fit the signal closely.
func rowLength(m signal.Meta) int64 {
	const unit, longest = 16, 4096
	most := max(unit, min(longest, m.Samples/8, exportBoxBytes/4/int64(m.Streams()))/unit*unit)
	padding := func(length int64) int64 { return (length - m.Samples%length) % length }
	best := most
	for length := most - unit; length > most/2; length -= unit {
		if padding(length) < padding(best) {
			best = length
		}
	}
	return best
}

// searchOutput writes a filterbank as PSRFITS search mode.
func searchOutput(_ context.Context, e *exporting) (output, error) {
	if err := cmp.Or(requireFilterbank(e.Meta, ".sf"), e.settleFeeds()); err != nil {
		return output{}, err
	}
	m := e.Meta
	if err := requireMJD(m.Start, m.Rate); err != nil {
		return output{}, err
	}
	t := newSubintTable(m, e.products(m.NPol), rowLength(m), 'E')
	width := 32
	if e.Bits == 8 {
		t.form, width = 'B', 8
	}
	keys := []any{"RM", 0.0, "TBIN", 1 / m.Rate, "NBIN", 1, "NBITS", width, "NSBLK", t.length, "NSTOT", m.Samples}
	if d := m.Dedispersed; d != nil && d.ReferenceMHz != 0 {
		keys = append(keys, "REFFREQ", d.ReferenceMHz)
	}
	rows, rowBytes := (m.Samples+t.length-1)/t.length, t.rowBytes()
	return output{
		header:  append(psrfitsPrimary(m, "SEARCH", e.telescope(false).name, e.position()), t.header(m, rows, keys...)...),
		samples: m.Samples, stepSamples: t.length, stepBytes: rowBytes,
		encode: func(dst []byte, src rowsOf) {
			for i := int64(0); i < src.n; i, dst = i+t.length, dst[rowBytes:] {
				t.encodeSearch(t.row(dst), m, src.part(i, t.length, 4), int64(width))
			}
		},
		trailer: func() ([]byte, error) { return fitsPadding(rows * rowBytes), nil },
	}, nil
}

// encodeSearch fills a row. Samples beyond the signal's end get each stream's mean.
func (t subintTable) encodeSearch(row subintRow, m signal.Meta, src rowsOf, width int64) {
	seconds, streams := float64(t.length)/m.Rate, t.channels*t.products
	t.putHead(row, seconds, float64(src.first)/m.Rate+seconds/2, 0)
	for channel := range t.channels {
		putFloat64(row.frequencies, channel, m.ChannelFreq(int(channel)))
		putFloat32(row.weights, channel, 1)
	}
	// Streams are turned a tile at a time, while they are in the cache.
	codes, padded := memory.Get(int(tileSide*t.length*width/8)), make([]float32, t.length)
	defer codes.Release()
	for stream := range streams {
		values := src.product(m, int(stream%t.channels), int(stream/t.channels), int(t.products), padded)
		if src.n < t.length {
			mean := meanOf(values)
			for i := copy(padded, values); i < len(padded); i++ {
				padded[i] = mean
			}
			values = padded
		}
		offset, scale, inTile := float32(0), float32(1), stream%tileSide
		if width == 8 {
			offset, scale = toBytes(codes.Bytes[inTile*t.length:][:t.length], values)
		} else {
			out := signal.As[uint32](codes.Bytes)[inTile*t.length:][:len(values)]
			for i, v := range values {
				out[i] = bits.ReverseBytes32(math.Float32bits(v))
			}
		}
		putFloat32(row.offsets, stream, offset)
		putFloat32(row.scales, stream, scale)
		if inTile == tileSide-1 || stream == streams-1 {
			toSpectra(row.data[(stream-inTile)*width/8:], streams, codes.Bytes, inTile+1, t.length, width)
		}
	}
}

func meanOf(values []float32) float32 {
	var sum float64
	for _, v := range values {
		sum += float64(v)
	}
	return float32(sum / float64(len(values)))
}

// toBytes spreads some values over 256 codes, so that none is clipped.
func toBytes(codes []byte, values []float32) (offset, scale float32) {
	low, high := rangeOf(values)
	if low == 0 { // PRESTO ignores all rows' offsets if the first row's are 0, so that value gets code 1
		high = cmp.Or(high, 508)
		low = -high / 254
	}
	if scale = (high - low) / 255; scale < 1e-37 {
		clear(codes)
		return low, 0
	}
	gain := 1 / scale
	var lost float32
	for i, v := range values {
		exact := (v - low) * gain
		code := int32(exact + 0.5)
		codes[i], lost = byte(code), lost+exact-float32(code)
	}
	// Beside a giant pulse a step is wider than the noise, which is then all rounded the same way.
	if bias := lost / float32(len(values)); bias*bias*float32(len(values)) > 4 {
		low += bias * scale
	}
	return low, scale
}

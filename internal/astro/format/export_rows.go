package format

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// rowsOf is n samples of some streams, from sample first of an export. The rows start stride bytes apart.
type rowsOf struct {
	data             []byte
	first, n, stride int64
}

// part returns at most n of the samples, which have some size, from the i-th on.
func (r rowsOf) part(i, n, size int64) rowsOf {
	return rowsOf{r.data[i*size:], r.first + i, min(n, r.n-i), r.stride}
}

func (r rowsOf) stream(i int) []float32 {
	return signal.As[float32](r.data[int64(i)*r.stride:][:4*r.n])
}

// product returns one of a channel's products, of which the file has some number. If that is 1
// it is the total power, which may be put in total.
func (r rowsOf) product(m signal.Meta, channel, product, products int, total []float32) []float32 {
	values := r.stream(channel*m.NPol + product)
	if products > 1 || m.PowerPols() == 1 {
		return values
	}
	total = total[:len(values)]
	for i, v := range r.stream(channel*m.NPol + 1) {
		total[i] = values[i] + v
	}
	return total
}

// toSpectra turns n samples of each of some streams, one after another, into the streams' values at each time.
// The spectra in dst have room for all streams.
func toSpectra(dst []byte, all int64, src []byte, streams, n, bits int64) {
	transpose(grid{data: dst, row: bits * all, column: bits}, grid{data: src, row: bits * n, column: bits}, streams, n, bits)
}

// interleaved returns the output whose samples are in time, channel,
// polarisation order, in m's own coding or as floats.
func interleaved(m signal.Meta, header []byte, coding signal.Coding) output {
	streams, bits := int64(m.Streams()), m.Coding.SampleBits()
	weave := func(dst []byte, src rowsOf) {
		transpose(grid{data: dst, row: streams * bits, column: bits}, grid{data: src.data, row: 8 * src.stride, column: bits}, streams, src.n, bits)
	}
	out := output{header: header, samples: m.Samples, stepBytes: streams * coding.Bytes(1), encode: weave}
	if coding.Bits != m.Coding.Bits {
		out.encode = func(dst []byte, src rowsOf) {
			codes := memory.Get(int(streams * m.Coding.Bytes(src.n)))
			defer codes.Release()
			weave(codes.Bytes, src)
			m.Coding.Decode(signal.As[float32](dst), codes.Bytes, 0)
		}
	}
	return out
}

func requireFilterbank(m signal.Meta, extension string) error {
	if m.Kind != signal.Filterbank {
		return errs.Invalid.Errorf("%s holds detected power against time, and this signal is a %s; export the result of dedisperse --output filterbank, or export to .npy", extension, m.Kind)
	}
	if m.Coding.Complex || m.Coding.Bits != 32 {
		return errs.Invalid.Errorf("%s is made from power in floats, and this filterbank was stored as complex numbers or 8-bit integers; store it as float32, or export to .npy", extension)
	}
	return nil
}

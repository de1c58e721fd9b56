package transpose

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/signal"
	"github.com/kestrel-ridge/chirpdb/internal/transform"
)

// BenchmarkWireErrors reports the relative L2 error of each wire format.
func BenchmarkWireErrors(b *testing.B) {
	const n = 1 << 22
	defer func(was wireFormat) { wire = was }(wire)
	for _, c := range []struct {
		name string
		w    waveform
	}{
		{"noise", noise(1, 20)},
		{"tone", tone(1e4, 0.123456).plus(noise(1, 1))},
		{"pulse", pulse(1e6, 1234567).plus(noise(1, 1))},
		{"tone and pulse", tone(1e3, 0.49).plus(pulse(1e6, 7654)).plus(noise(1, 1))},
		{"comb", func(_ int, i int64) complex128 { return noise(uint64(i), 1+999*float64(1-min(1, i%64)))(0, 0) }},
	} {
		for _, samples := range []int64{n, n - 3} {
			in := record(signal.Complex64, samples, 1, 1, c.w)
			for _, dm := range []float64{0, 500} {
				b.Run(fmt.Sprintf("%s/%d/dm%g", c.name, samples, dm), func(b *testing.B) {
					for _, wire = range []wireFormat{fourBytes, threeBytes} {
						_, worst := newJob(dedisperse(transform.Wrap, dm), 32, in).verify(b)
						b.ReportMetric(worst*1e7, fmt.Sprintf("e-7/%dB", wire.bytes/128))
					}
				})
			}
		}
	}
}

package bank

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// timeEach reports the mean and the least time for each of the n numbers that a step does. On
// a shared machine, only the least repeats.
func timeEach(b *testing.B, n int, step func(i int)) {
	least := time.Duration(math.MaxInt64)
	for i := 0; b.Loop(); i++ {
		began := time.Now()
		step(i)
		least = min(least, time.Since(began))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/number")
	b.ReportMetric(float64(least)/float64(n), "least-ns/number")
}

// large returns memory as tasks get it, filled with noise.
func large(b *testing.B, bytes int) []byte {
	buffer := memory.Get(bytes)
	b.Cleanup(buffer.Release)
	some, _ := noise(signal.Complex64, 1<<12)
	for at := 0; at < bytes; at += len(some) {
		copy(buffer.Bytes[at:], some)
	}
	return buffer.Bytes
}

// inAndOutOfCache runs a benchmark on one batch, and on as many as make 2^24 samples.
func inAndOutOfCache(b *testing.B, name string, bank *Bank, run func(b *testing.B, batches int)) {
	b.Run(fmt.Sprint(name, "/", bank.Bands, "/cache"), func(b *testing.B) { run(b, 1) })
	b.Run(fmt.Sprint(name, "/", bank.Bands, "/memory"), func(b *testing.B) { run(b, 1<<24/bank.Step/Batch|1) })
}

func cut[T any](all []T, parts int) (each [][]T) {
	for i := range parts {
		each = append(each, all[i*len(all)/parts:(i+1)*len(all)/parts])
	}
	return each
}

func BenchmarkSplit(b *testing.B) {
	for _, bank := range []*Bank{New(Voltages, 160), New(Voltages, 320), New(Voltages, 640), New(Channels, 512), New(Channels, 4096)} {
		for _, c := range []signal.Coding{{Bits: 8, Complex: true}, {Bits: 8}} {
			inAndOutOfCache(b, map[bool]string{true: "complex", false: "real"}[c.Complex], bank, func(b *testing.B, batches int) {
				each, s := Batch*bank.Step, bank.NewSplitter(c, large(b, bank.SplitterBytes()))
				src := large(b, 2*(batches*each+bank.Reach()))
				if bank.Design == Voltages {
					dst := cut(large(b, bank.Bands*batches*PackedBytes), bank.Bands)
					timeEach(b, each, func(i int) { s.SplitPacked(dst, i%batches, src[2*each*(i%batches):]) })
				} else {
					dst := cut(fft.Vecs(large(b, bank.Bands*batches*batchBytes)), bank.Bands)
					timeEach(b, each, func(i int) { s.Split(dst, i%batches*Batch, src[2*each*(i%batches):]) })
				}
			})
		}
	}
}

func BenchmarkJoin(b *testing.B) {
	for _, bands := range []int{160, 320, 640} {
		bank := New(Voltages, bands)
		inAndOutOfCache(b, "complex", bank, func(b *testing.B, batches int) {
			j, dst := bank.NewJoiner(large(b, bank.JoinerBytes())), signal.As[complex64](large(b, 8*Batch*bank.Step))
			src := cut(fft.Vecs(large(b, bands*batches*batchBytes)), bands)
			timeEach(b, len(dst), func(i int) { j.Join(dst, src, i%batches*Batch) })
		})
	}
}

func BenchmarkFilter(b *testing.B) {
	for _, n := range []int{2048, 8192} {
		c, blocks := NewConvolver(n), cut(fft.Vecs(large(b, 4*8*n)), 4)
		dst, src, work, h := blocks[0], blocks[1], blocks[2], blocks[3]
		shape, phase, packed := c.NewShape(0.2, Weight), Phase{0.1, 3, 500, 1e-3}, large(b, n/Batch*PackedBytes)
		run := func(name string, step func()) {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) { timeEach(b, n, func(int) { step() }) })
		}
		run("pack", func() { fft.Pack([][]byte{packed}, 0, src, []int32{0}) })
		run("unpack", func() { fft.UnpackRun(dst, packed) })
		chirp := newChirp(phase)
		run("multipliers", func() { shape.multipliers(h, 0, &chirp) })
		run("dechirp", func() { c.Dechirp(dst, src, work, shape, phase) })
		run("plan", func() { NewConvolver(n) })
		run("shape", func() { c.NewShape(0.2, Weight) })
	}
}

func BenchmarkNew(b *testing.B) {
	scratch := large(b, New(Voltages, 320).SplitterBytes())
	timeEach(b, 1, func(int) { New(Voltages, 320).NewSplitter(signal.Complex64, scratch) })
}

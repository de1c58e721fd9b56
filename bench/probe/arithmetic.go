package probe

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// The bank and block that are timed are small enough to stay in a core's cache.
const (
	bands, blockFrames = 160, 2048
	kernelTime         = 150 * time.Millisecond
)

// arithmetic times the steps of dedispersion by sub-bands on all cores, with no overlap between blocks.
func (r *Rates) arithmetic() {
	b, c := bank.New(bank.Voltages, bands), bank.NewConvolver(blockFrames)
	batch := bank.Batch * b.Step
	r.Split = onAllCores(batch, func() func() {
		splitter, series := b.NewSplitter(signal.ComplexInt8, fft.Aligned[byte](b.SplitterBytes())), noise(bands, bank.Batch)
		input := payload()[:2*b.Reach()]
		return func() { splitter.Split(series, 0, input) }
	})
	shape, phase := c.NewShape(b.Centre(1)*float64(b.Step), bank.Weight), b.Phase(1, 1e5, 0.3, 0, 0)
	r.Power = onAllCores(blockFrames*b.Step/bands, func() func() {
		blocks := noise(2, blockFrames)
		return func() { c.Dechirp(blocks[0], blocks[1], blocks[0], shape, phase) }
	})
	join := onAllCores(batch, func() func() {
		joiner, series, output := b.NewJoiner(fft.Aligned[byte](b.JoinerBytes())), noise(bands, bank.Batch), fft.Aligned[complex64](batch)
		joiner.Join(nil, series, 0)
		return func() { joiner.Join(output, series, 0) }
	})
	r.Voltages = 1 / (1/r.Power + 1/join)
}

func noise(count, frames int) (series [][]fft.Vec) {
	for range count {
		values := fft.Aligned[float32](2 * frames)
		for i := range values {
			values[i] = rand.Float32()
		}
		series = append(series, fft.Vecs(signal.As[byte](values)))
	}
	return series
}

// onAllCores returns the samples a second of a step that each core prepares and then repeats.
func onAllCores(samples int, prepare func() (step func())) (rate float64) {
	var cores sync.WaitGroup
	var mu sync.Mutex
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			step, steps := prepare(), 0
			began := time.Now()
			for ; time.Since(began) < kernelTime; steps++ {
				step()
			}
			own := float64(steps*samples) / time.Since(began).Seconds()
			mu.Lock()
			defer mu.Unlock()
			rate += own
		})
	}
	cores.Wait()
	return rate
}

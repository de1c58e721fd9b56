// Command rowstep times the fused row step (transform, chirp, inverse) on one
// core, for a row of 2^BITS complex64 samples. It prints the median nanoseconds a
// sample. run.sh sets it beside FFTW and MKL.
package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

const (
	rounds        = 9
	samplesARound = 1 << 24
)

func main() {
	bits, err := strconv.Atoi(os.Args[len(os.Args)-1])
	if err != nil || bits < 12 || bits > 24 {
		log.Fatal("usage: rowstep BITS, from 12 to 24")
	}
	n := 1 << bits
	row := fft.NewRow(n)
	raw, spectrum := memory.Get(8*n).Bytes, fft.Vecs(memory.Get(row.Size()*fft.VecBytes).Bytes)
	x := signal.As[complex64](raw)
	for i := range x {
		x[i] = complex(rand.Float32()-0.5, rand.Float32()-0.5)
	}
	chirp := &fft.Chirp{A: 1e6, B: 0.1, Length: int64(n), Stride: 1, Gain: 1 / float32(n)}
	var times []float64
	for range rounds {
		start := time.Now()
		for range samplesARound / n {
			row.Filter(x, raw, signal.Complex64, spectrum, func(p fft.Piece) { p.Chirp(p.Data, chirp) })
		}
		times = append(times, float64(time.Since(start))/samplesARound)
	}
	if energy := fft.Energy(fft.Vecs(raw)); !(math.Abs(6*energy/float64(n)-1) < 0.1) {
		log.Fatalf("a chirp keeps the power, but the energy is now %g", energy)
	}
	slices.Sort(times)
	fmt.Printf("%.2f\n", times[rounds/2])
}

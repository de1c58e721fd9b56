package fft

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/memory"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// BenchmarkShapes filters long rows on every core at once, with each shape of matrix in
// turn, so that all shapes meet the same neighbours. It prints medians. Use -benchtime 9x.
func BenchmarkShapes(b *testing.B) {
	for _, bits := range []int{17, 20, 22, 23} {
		n, cores := 1<<bits, runtime.GOMAXPROCS(0)
		var rows []*Row
		for _, s := range [][2]int{{256, 256}, {256, 64}, {512, 128}, {512, 64}, {1024, 128}, {1024, 64}, {1024, 32}, {2048, 64}, {2048, 32}, {2048, 16}} {
			for _, apart := range []bool{false, true} {
				if s[1] <= n/s[0] && (apart || n >= inPlaceFrom) {
					rows = append(rows, (&Row{height: s[0], width: n / s[0], groups: s[0] / Lanes, columns: s[1], apart: apart}).withTables())
				}
			}
		}
		b.Run(fmt.Sprint(bits), func(b *testing.B) {
			const all = 1 << 23
			each := 10*all + 8*n + 4<<20
			buffer, chirp := memory.Get(cores*each), &Chirp{A: 1e6, B: 0.1, Length: int64(n), Stride: 1, Gain: 1 / float32(n)}
			defer buffer.Release()
			for i := range buffer.Bytes {
				buffer.Bytes[i] = byte(i * i >> 7)
			}
			times := make([][]float64, len(rows))
			for b.Loop() {
				for i, r := range rows {
					var running sync.WaitGroup
					start := time.Now()
					for own := range slices.Chunk(buffer.Bytes, each) {
						running.Go(func() {
							for at := 0; at < all; at += n {
								r.Filter(signal.As[complex64](own)[at:], own[8*all+2*at:], signal.ComplexInt8, Vecs(own[10*all:]), func(p Piece) { p.Chirp(p.Data, chirp) })
							}
						})
					}
					running.Wait()
					times[i] = append(times[i], float64(time.Since(start))/all)
				}
			}
			for i, r := range rows {
				slices.Sort(times[i])
				fmt.Printf("%dx%d%.1s:%.1f ", r.height, r.columns, fmt.Sprint(r.apart), times[i][len(times[i])/2])
			}
			fmt.Println()
		})
	}
}

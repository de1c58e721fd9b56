package search

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestLevelsThatFitInBytesAreKeptAtHalfTheSize(t *testing.T) {
	for _, n := range []int{16, 19} {
		for place := range n {
			for level := int16(-recipe.MostLevel); level <= recipe.MostLevel; level++ {
				levels, got := slices.Repeat([]int16{-128, 127, -1}, n)[:n], make([]int16, n)
				levels[place] = level
				tile := make([]byte, keptSize(signal.As[byte](levels)))
				narrow(tile, signal.As[byte](levels))
				widen(signal.As[byte](got), tile)
				if fits := n%8 == 0 && level == int16(int8(level)); !slices.Equal(got, levels) || fits != (len(tile) == n) {
					t.Fatalf("%v are kept in %d bytes, and come back as %v", levels, len(tile), got)
				}
			}
		}
	}
}

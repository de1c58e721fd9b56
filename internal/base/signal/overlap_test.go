package signal

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestGapsWithoutOverlapsCoverEachSampleOnce(t *testing.T) {
	const side = 12
	cover := func(gaps []Gap) (counts [side * side]int) {
		for _, g := range gaps {
			for stream := range g.Streams {
				for at := g.From; at < g.To; at++ {
					counts[(g.Stream+stream)*side+int(at)]++
				}
			}
		}
		return counts
	}
	r := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		gaps := make([]Gap, r.IntN(7))
		for i := range gaps {
			stream, from := r.IntN(side), r.Int64N(side)
			gaps[i] = Gap{Stream: stream, Streams: 1 + r.IntN(side-stream), From: from, To: from + 1 + r.Int64N(side-from)}
		}
		got, want := WithoutOverlaps(slices.Clone(gaps), 1000), cover(gaps)
		if slices.Max(want[:]) <= 1 && !slices.Equal(got, gaps) {
			t.Fatalf("%v don't overlap, but became %v", gaps, got)
		}
		for i := range want {
			want[i] = min(want[i], 1)
		}
		if n := Covered(gaps); n != int64(len(slices.DeleteFunc(slices.Clone(want[:]), func(n int) bool { return n == 0 }))) {
			t.Fatalf("%v are said to cover %d samples", gaps, n)
		}
		if cover(got) != want {
			t.Fatalf("%v became %v", gaps, got)
		}
	}
}

func TestGapsThatCrossTooOftenStayAsTheyAre(t *testing.T) {
	const most = 1 << 14
	var gaps []Gap
	for i := range most / 2 {
		gaps = append(gaps, Gap{Stream: 2 * i, Streams: 1, To: most}, Gap{Streams: most, From: 2 * int64(i), To: 2*int64(i) + 1})
	}
	if got := WithoutOverlaps(slices.Clone(gaps), most); !slices.Equal(got, gaps) {
		t.Errorf("%d gaps became %d", len(gaps), len(got))
	}
}

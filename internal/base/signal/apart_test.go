package signal

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestGapsApartHaveEachSampleOnce(t *testing.T) {
	const side = 12
	kinds := []Gap{{}, {Inherited: true}, {Inherited: true, Swept: true}} // the first takes a sample from the later
	kindsAt := func(gaps []Gap, stream int, at int64) (found []int) {
		for _, g := range ClipGaps(nil, gaps, Box{Stream: stream, Streams: 1, From: at, To: at + 1}) {
			found = append(found, slices.Index(kinds, Gap{Inherited: g.Inherited, Swept: g.Swept, Weighed: g.Weighed}))
		}
		slices.Sort(found)
		return found
	}
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		gaps := make([]Gap, r.IntN(7))
		for i := range gaps {
			g := kinds[r.IntN(len(kinds))]
			g.Stream, g.From = r.IntN(side), r.Int64N(2*side)-side
			g.Streams, g.To = 1+r.IntN(side-g.Stream), g.From+1+r.Int64N(side-g.From)
			gaps[i] = g
		}
		gaps = MergeGaps(gaps)
		got, err := Apart(slices.Clone(gaps))
		if err != nil || !slices.IsSortedFunc(got, func(a, b Gap) int { return cmp.Compare(a.From, b.From) }) {
			t.Fatalf("%v became %v, %v", gaps, got, err)
		}
		overlap := false
		for stream := range side {
			for at := int64(-side); at < side; at++ {
				stored := kindsAt(gaps, stream, at)
				if overlap = overlap || len(stored) > 1; !slices.Equal(kindsAt(got, stream, at), stored[:min(1, len(stored))]) {
					t.Fatalf("%v became %v, which is wrong at sample %d of stream %d", gaps, got, at, stream)
				}
			}
		}
		if !overlap && !slices.Equal(got, gaps) {
			t.Fatalf("%v don't overlap, but became %v", gaps, got)
		}
	}
}

func TestGapsThatCrossTooOftenAreNotListed(t *testing.T) {
	const side = 1 << 12
	var gaps []Gap
	for i := range side / 2 {
		gaps = append(gaps, Gap{Stream: 2 * i, Streams: 1, To: side}, Gap{Streams: side, From: 2 * int64(i), To: 2*int64(i) + 1})
	}
	if got, err := Apart(gaps); !errors.Is(err, errs.Invalid) {
		t.Errorf("%d gaps became %d, with error %v", len(gaps), len(got), err)
	}
}

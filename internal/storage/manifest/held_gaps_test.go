package manifest

import (
	"fmt"
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// A commit tallies a result to sum up its pages, and info to describe it.
func TestATallyOfStripesHoldsOnlySomeOfTheirGaps(t *testing.T) {
	const stripes, each = 16, mergedAtOnce / 4
	const gaps = stripes * each
	tally, held := Tally{Within: signal.Box{Streams: 1, To: 4 * gaps}}, 0
	for stripe := range int64(stripes) {
		p := replica.Piece{Box: signal.Box{Streams: 1, To: 4 * gaps, Stride: stripes, Run: 1, Offset: stripe}, Copies: make([]replica.Copy, replica.Copies)}
		for i := stripe * each; i < (stripe+1)*each; i++ {
			p.Gaps = append(p.Gaps, signal.Gap{Streams: 1, From: 4 * i, To: 4*i + 2, Inherited: true})
		}
		tally.addPiece(&p)
		held = max(held, len(tally.sum.Edges))
	}
	if got := tally.Finish(math.MaxInt64).GapCount; got != gaps {
		t.Fatalf("it counted %d gaps, want %d", got, gaps)
	}
	var broken error
	if held > gaps*3/4 {
		broken = fmt.Errorf("%d of the %d gaps were held at once", held, gaps)
	}
	knownbug.Expect(t, "A commit or `info` can hold all of a result's gaps in memory", broken)
}

package manifest

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A commit tallies a result to sum up its pages, and info to describe it.
func TestATallyOfStripesHoldsOnlySomeOfTheirGaps(t *testing.T) {
	const stripes, each = Fanout + 1, mergedAtOnce / 4
	const gaps = stripes * each
	for name, share := range map[string]func(stripe, i int64) int64{
		"consecutive": func(stripe, i int64) int64 { return stripe*each + i },
		"interleaved": func(stripe, i int64) int64 { return i*stripes + stripe }, // as earlier releases stored them
	} {
		t.Run(name, func(t *testing.T) {
			s := &pageFiles{files: map[segment.Name][]byte{}}
			b := s.builder(4)
			var edges []signal.Gap
			for stripe := range int64(stripes) {
				p := replica.Piece{Box: signal.Box{Streams: 1, To: 4 * gaps, Stride: stripes, Run: 1, Offset: stripe}, Size: 1, Copies: make([]replica.Copy, replica.Copies)}
				for i := range int64(each) { // each pair of neighbours meets
					from := 4*((share(stripe, i)+1)/2) + (share(stripe, i)+1)%2
					p.Gaps = append(p.Gaps, signal.Gap{Streams: 1, From: from, To: from + 1, Inherited: true})
				}
				must(0, b.Add(p))
				edges = append(edges, p.Gaps...)
			}
			top, tally, held := &Page{Children: []Child{must(b.Finish(nil))}}, Tally{Within: signal.Box{Streams: 1, To: 4 * gaps}}, 0
			for file, data := range s.files {
				if page := must(Decode(data)); name == "interleaved" && len(page.Children) == Fanout { // and as they summed them up
					page.Summary = &Summary{Edges: edges[:Fanout*each]}
					s.files[file] = page.Encode()
				}
			}
			open := func(file replica.Piece) (*Page, error) {
				page := must(s.open(file))
				if held = max(held, len(tally.sum.Edges)); page.Summary != nil {
					held = max(held, len(page.Summary.Edges))
				}
				return page, nil
			}
			all := func(Totals) bool { return true }
			must(0, tally.AddPage(top, open, all, all))
			if got := tally.Finish(math.MaxInt64); got.GapCount != gaps/2+1 || got.GapSamples != gaps {
				t.Errorf("it counted %d gaps of %d samples, want %d of %d", got.GapCount, got.GapSamples, gaps/2+1, gaps)
			}
			if held = max(held, cap(tally.sum.Edges)); held > gaps*3/8 { // it merges in place
				t.Errorf("%d of the %d gaps were held at once", held, gaps)
			}
		})
	}
}

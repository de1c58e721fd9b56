package manifest

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// GapSum returns a checksum of the gaps in the rows that begin before a sample. Like that of the rows, it does not depend on how they are grouped into pieces.
func GapSum(top *Page, open Opener, before int64) (sum uint64, _ error) {
	for p, err := range top.Search(open, func(t Totals) bool { return t.Gapped && t.From < before }) {
		if err != nil {
			return 0, err
		}
		for _, g := range p.Part(p.Box.Stream, p.Box.Stream+p.Box.Streams).Gaps {
			sum += sumOfGap(g)
		}
	}
	return sum, nil
}

// sumOfGap is the sum of a number for each of the gap's streams. It takes one step for the even streams and one for the odd, since the terms between their ends cancel.
func sumOfGap(g signal.Gap) (sum uint64) {
	upTo := func(stream int) uint64 {
		return xxh3.Hash(fmt.Append(nil, stream, g.From, g.To, g.Inherited, g.Swept, g.Weighed))
	}
	end := g.Stream + g.Streams
	sum = upTo(end+(end-g.Stream)%2) - upTo(g.Stream)
	if !g.Alternate {
		sum += upTo(end+(end-g.Stream+1)%2) - upTo(g.Stream+1)
	}
	return sum
}

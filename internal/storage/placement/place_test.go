package placement

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestRunsShareANodeAndKeepSegmentsEven(t *testing.T) {
	const segmentsEach = 4
	for _, c := range []struct{ nodes, pieces, run int }{
		{4, 0, 1}, {4, 16, 1}, {4, 32, 2}, {4, 128, 8}, {4, 4096, 8}, {3, 96, 8}, {8, 4096, 4}, {75, 4200, 1},
	} {
		roster := &replica.Roster{}
		for i := range c.nodes * segmentsEach {
			roster.Sites = append(roster.Sites, replica.Site{Segment: i, Node: i % c.nodes})
		}
		p, held := New(roster, api.Signal{Meta: signal.Meta{NChan: 1, NPol: 1}}, int64(c.pieces)), map[int]int{}
		site := func(ordinal int) replica.Site {
			return *p.Place(replica.Piece{Box: signal.Box{Streams: 1}}, ordinal)[0].Want[0]
		}
		route := p.Route(0, 0)
		for i := range c.pieces {
			held[site(i).Segment]++
			if i > 0 && (site(i).Node == site(i-1).Node) != (i%c.run > 0) {
				t.Fatalf("%+v: pieces %d and %d are on nodes %d and %d", c, i-1, i, site(i-1).Node, site(i).Node)
			}
			if route[i%len(route)] != site(i).Node {
				t.Fatalf("%+v: batch %d is sent to a node that won't store it", c, i)
			}
		}
		for segment, n := range held {
			if n != c.pieces/len(roster.Sites) {
				t.Errorf("%+v: segment %d has %d pieces", c, segment, n)
			}
		}
	}
}

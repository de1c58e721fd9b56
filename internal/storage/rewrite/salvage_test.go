package rewrite

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestTheHolesAreWhatNoSpanCovers(t *testing.T) {
	got := holesAmong([]segment.Span{{From: 6, To: 8}, {From: 1, To: 5}, {From: 2, To: 3}}, 10)
	if want := []segment.Span{{From: 0, To: 1}, {From: 5, To: 6}, {From: 8, To: 10}}; !slices.Equal(got, want) {
		t.Errorf("the holes are %v, want %v", got, want)
	}
}

func TestTheGapsOfLostBytesAreExactlyTheSamplesThatTouchThem(t *testing.T) {
	const streams, samples, first = 3, 16, 100
	for _, bits := range []int64{2, 16, 24} {
		row := samples * bits / 8
		p := replica.Piece{Box: signal.Box{Stream: 1, Streams: streams, From: first, To: first + samples}, Size: streams * row}
		for from := range p.Size {
			for to := from + 1; to <= p.Size; to++ {
				middle := (from + to) / 2 // the halves may both touch one sample
				gaps := gapsOf(p, segment.Span{From: middle, To: to}, bits)
				if middle > from {
					gaps = append(gaps, gapsOf(p, segment.Span{From: from, To: middle}, bits)...)
				}
				gaps = signal.MergeGaps(gaps)
				for i := range int64(streams * samples) {
					in := func(g signal.Gap) bool {
						return g.Stream <= 1+int(i/samples) && 1+int(i/samples) < g.Stream+g.Streams && g.From <= first+i%samples && first+i%samples < g.To
					}
					if lost := i*bits < 8*to && (i+1)*bits > 8*from; slices.ContainsFunc(gaps, in) != lost || len(gaps) > streams {
						t.Fatalf("at %d bits, bytes %d to %d give the gaps %+v", bits, from, to, gaps)
					}
				}
			}
		}
	}
}

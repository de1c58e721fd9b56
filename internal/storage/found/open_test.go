package found

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestBatchTotalsCountEachSampleOutsideGapsOnce(t *testing.T) {
	const streams, samples, base, step = 10, 50, 7, 16
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		p := replica.Piece{Box: signal.Box{Stream: 1, Streams: streams - 2, From: 3, To: samples - 3}}
		for range random.IntN(12) {
			g := signal.Gap{Stream: random.IntN(streams), From: random.Int64N(samples), Inherited: random.IntN(4) == 0}
			g.Streams, g.To = 1+random.IntN(streams-g.Stream), g.From+1+random.Int64N(samples-g.From)
			g.Alternate = g.Streams > 1 && g.Streams%2 == 1
			p.Gaps = append(p.Gaps, g)
		}
		want := map[int64]int64{}
		for stream := p.Box.Stream; stream < p.Box.Stream+p.Box.Streams; stream++ {
			for at := int64(base); at < p.Box.To; at++ {
				kept := int64(1)
				for _, g := range signal.ClipGaps(nil, p.Gaps, signal.Box{Stream: stream, Streams: 1, From: at, To: at + 1}) {
					if !g.Inherited {
						kept = 0
					}
				}
				want[(at-base)/step] += kept
			}
		}
		got := batchTotals{base, step, map[int64]int64{}, map[int64]uint64{}}
		if got.add(p); !maps.Equal(got.samples, want) {
			t.Errorf("seed %d: the batches have %v samples, want %v", seed, got.samples, want)
		}
	}
}

// A pass over the gaps for each stream would allocate in each.
func TestBatchTotalsDoNoWorkForEachStream(t *testing.T) {
	const streams, gaps = 1 << 12, 16
	p := replica.Piece{Box: signal.Box{Streams: streams, To: 2 * gaps}}
	for i := range int64(gaps) {
		p.Gaps = append(p.Gaps, signal.Gap{Streams: streams, From: 2 * i, To: 2*i + 1})
	}
	totals := batchTotals{0, 2 * gaps, map[int64]int64{}, map[int64]uint64{}}
	if allocations := testing.AllocsPerRun(1, func() { totals.add(p) }); allocations > streams/16 {
		t.Errorf("it allocated %g times for %d gaps", allocations, gaps)
	}
}

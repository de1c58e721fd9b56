package manifest

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestTheSumOfAGapIsThatOfItsStreams(t *testing.T) {
	for streams := 1; streams < 8; streams++ {
		for _, alternate := range []bool{false, streams%2 == 1} {
			g := signal.Gap{Stream: 3, Streams: streams, From: 5, To: 9, Alternate: alternate}
			var sum uint64
			for stream := range 12 {
				if one, ok := g.Clip(signal.Box{Stream: stream, Streams: 1, To: 100}); ok {
					sum += sumOfGap(one)
				}
			}
			if sum != sumOfGap(g) || sum == 0 {
				t.Errorf("%+v has the sum %d, and its streams %d", g, sumOfGap(g), sum)
			}
		}
	}
}

package weight

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A profile's bins may be given up for lost while their counts, in another piece, are not.
func TestAGapTakesAllOfABinsCount(t *testing.T) {
	m, weights := signal.Meta{Kind: signal.Profile, Samples: 3, NChan: 1, NPol: 1}, []float32{500, 500, 500}
	gaps := func(context.Context, signal.Box) ([]signal.Gap, error) {
		return []signal.Gap{{Streams: 1, From: 1, To: 2}}, nil
	}
	if err := Apply(t.Context(), m, gaps, m.Range(0, 3), weights); err != nil || !slices.Equal(weights, []float32{500, 0, 500}) {
		t.Errorf("the weights are %v, %v", weights, err)
	}
}

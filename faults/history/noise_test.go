package history

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
)

func TestGapsStopAtARecordingsEnds(t *testing.T) {
	got := Noise{GapEvery: 1000}.Gaps(1500, client.Box{Streams: 1, From: math.MinInt16, To: math.MaxInt16})
	if want := []client.Gap{{Streams: 1, From: 223, To: 1000}, {Streams: 1, From: 1223, To: 1500}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

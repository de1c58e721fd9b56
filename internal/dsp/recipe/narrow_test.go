package recipe

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestANarrowBandsGapsAreExact(t *testing.T) {
	v, err := Selection{Band: "392:406.4"}.ViewOf(voltages(400, 16, 1, 1<<40))
	if err != nil {
		t.Fatal(err)
	}
	stored := []signal.Gap{{Streams: 1, From: 90_000, To: 180_000}, {Streams: 1, From: 1e12 + 1, To: 1e12 + 9}}
	read := v.Gaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
		return signal.ClipGaps(nil, stored, box), nil
	})
	got, err := read(t.Context(), v.Meta.Range(math.MinInt64, math.MaxInt64))
	if want := []signal.Gap{{Streams: 1, From: 81_000, To: 162_000}, {Streams: 1, From: 9e11, To: 9e11 + 9}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("at nine tenths of the rate the gaps are %+v: %v", got, err)
	}
}

func TestAPartOfAnOversampledChannelIsNotOversampled(t *testing.T) {
	m := voltages(400, 16, 2, 1<<20)
	m.Rate, m.Header = m.Rate*32/27, map[string]string{"OS_FACTOR": "32/27", "SOURCE": "B1937+21"}
	for band, want := range map[string]string{"401:403": "", "400:408": "32/27"} {
		v, err := Selection{Band: band}.ViewOf(m)
		if err != nil {
			t.Fatal(err)
		}
		if got := v.Meta.Header; got["OS_FACTOR"] != want || got["SOURCE"] != "B1937+21" || m.Header["OS_FACTOR"] != "32/27" {
			t.Errorf("%s has the header %v, and the whole signal %v", band, got, m.Header)
		}
	}
}

func TestOnlyAProfilesBinsRoundASelection(t *testing.T) {
	for kind, want := range map[signal.Kind][2]int64{signal.Voltage: {10, 13}, signal.Profile: {8, 16}} {
		m := signal.Meta{Kind: kind, Samples: 64, Rate: 1, Bins: 8}
		if from, to, err := (Selection{From: "10", Duration: 3}).Samples(m); err != nil || [2]int64{from, to} != want {
			t.Errorf("of a %s, got %d to %d and %v, want %v", kind, from, to, err, want)
		}
	}
}

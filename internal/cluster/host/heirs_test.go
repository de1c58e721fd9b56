package host

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

func TestOnlyAnUnfitLeaderHandsOverAndOnlyToFitSeats(t *testing.T) {
	slow := func(v health.Verdict) health.Standing {
		v.State = health.Slow
		return health.Standing{Live: true, Verdicts: []health.Verdict{v}}
	}
	const sound, otherDisk, down, link, log = 0, 1, 2, 3, 4
	picture := health.NewPicture([]health.Standing{
		sound: {Live: true}, otherDisk: slow(health.Verdict{Part: health.OfDisk}), down: {},
		link: slow(health.Verdict{Part: health.OfLink}), log: slow(health.Verdict{Part: health.OfCatalog}), {Live: true}, {Live: true},
	})
	for leader, want := range [][]int{sound: nil, otherDisk: nil, down: nil, link: {sound, otherDisk}, log: {sound, otherDisk}} {
		if got := heirs(leader, []int{sound, otherDisk, down, link, log}, picture); !slices.Equal(got, want) {
			t.Errorf("node %d would hand over to %v, want %v", leader, got, want)
		}
	}
}

package etcd

import (
	"testing"
	"time"
)

func TestOnlyLastingSlownessShowsInAMembersLag(t *testing.T) {
	const quick, slow = time.Millisecond, 100 * time.Millisecond
	var times lagTimes
	now := time.Now()
	expect := func(rounds int, took, want time.Duration) {
		t.Helper()
		for range 2 * rounds {
			times.note(now, took)
			now = now.Add(lagRound / 2)
		}
		if got := times.best(now); got != want {
			t.Errorf("after %d rounds of %v, a sync takes %v, want %v", rounds, took, got, want)
		}
	}
	expect(keptRounds-1, slow, 0)
	expect(1, quick, quick)
	expect(keptRounds-1, slow, quick)
	expect(1, slow, slow)
	now = now.Add(roundLasts)
	expect(0, 0, 0)
}

package etcd

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
)

func TestALeaseRunsOutAfterItsLifetimeAndNotForAStall(t *testing.T) {
	const kept, abandoned, seconds = 1, 2, 3
	leases := []*lease.Lease{lease.NewLease(kept, seconds), lease.NewLease(abandoned, seconds)}
	var leader tenure
	for silent := time.Duration(0); silent <= seconds*time.Second; silent += sweepEvery {
		expired := leader.charge(leases, sweepEvery)
		if slices.Contains(expired, abandoned) != (silent == seconds*time.Second) || !leader.renew(kept) {
			t.Fatalf("after %v, leases %v have run out", silent, expired)
		}
	}
	if leader.renew(abandoned) {
		t.Error("a lease was renewed while its revocation could still commit")
	}
	leader.charge(leases, sweepEvery)
	if expired := leader.charge(leases, time.Hour); !slices.Equal(expired, []lease.LeaseID{abandoned}) {
		t.Errorf("after a stall, leases %v have run out", expired)
	}
}

func TestAHolderThatHasBeenLateIsGivenLongerForAWhile(t *testing.T) {
	const s, prompt = time.Second, time.Second / 2
	leases := []*lease.Lease{lease.NewLease(1, 3)}
	for name, c := range map[string]struct {
		silences []time.Duration
		lasts    time.Duration
	}{
		"prompt":        {[]time.Duration{prompt, prompt}, 3 * s},
		"once late":     {[]time.Duration{s, prompt}, 5 * s},
		"ever later":    {[]time.Duration{s, 4 * s, 8 * s}, 9 * s},
		"late long ago": {append([]time.Duration{2 * s}, slices.Repeat([]time.Duration{prompt}, 100)...), 3 * s},
	} {
		var leader tenure
		// keepSilent returns how long the lease has lasted.
		keepSilent := func(limit time.Duration) (silent time.Duration) {
			for leader.charge(leases, sweepEvery) == nil && silent < limit {
				silent += sweepEvery
			}
			return silent
		}
		for _, silence := range c.silences {
			if keepSilent(silence); !leader.renew(1) {
				t.Errorf("%s: the lease ran out within %v", name, silence)
			}
		}
		if got := keepSilent(time.Hour); got != c.lasts {
			t.Errorf("%s: the lease lasted %v, want %v", name, got, c.lasts)
		}
	}
}

func TestARevocationFromAnEarlierTermIsDropped(t *testing.T) {
	t.Parallel()
	s, ctx := foundAlone(t.TempDir(), ""), t.Context()
	defer s.HardStop()
	<-s.ReadyNotify()
	timer := (*field[lease.Lessor](s, "lessor")).(*leaseTimer)
	const stale, current, last = 1, 2, 3
	grant := func(id int64) { must(s.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 3600})) }
	grant(stale)
	grant(current)
	check(timer.revoke(ctx, timer.termLed()-1, []lease.LeaseID{stale}))
	check(timer.revoke(ctx, timer.termLed(), []lease.LeaseID{current}))
	grant(last) // it is applied after both
	if timer.Lookup(stale) == nil || timer.Lookup(current) != nil {
		t.Errorf("the earlier term's revocation left %v, and the present term's left %v", timer.Lookup(stale), timer.Lookup(current))
	}
}

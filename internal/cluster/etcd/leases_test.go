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

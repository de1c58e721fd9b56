package etcd

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/lease"
)

func TestAFollowerPassesOnOneBatchOfRenewalsAtATimeAndSeesItThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan error)
		var calls, passed, renewed atomic.Int32
		b := &batcher{rest: time.Second, send: func(ids []lease.LeaseID) (receipt, error) {
			calls.Add(1)
			passed.Add(int32(len(ids)))
			return receipt{}, <-answers
		}}
		send := func(ctx context.Context, leases lease.LeaseID) {
			for id := range leases {
				go func() {
					if _, err := b.renew(ctx, id); err == nil {
						renewed.Add(1)
					}
				}()
			}
		}
		expect := func(when string, want [3]int32) {
			t.Helper()
			synctest.Wait()
			if got := [3]int32{calls.Load(), passed.Load(), renewed.Load()}; got != want {
				t.Errorf("%s, the calls, the renewals in them and those confirmed were %v, want %v", when, got, want)
			}
		}
		send(t.Context(), 1)
		expect("at first", [3]int32{1, 1, 0})
		clients, hangUp := context.WithCancel(t.Context())
		send(clients, 100)
		send(t.Context(), 50) // the same leases again
		time.Sleep(time.Minute)
		expect("while the leader was slow", [3]int32{1, 1, 0})
		hangUp()
		answers <- nil
		expect("after an answer", [3]int32{1, 1, 1})
		time.Sleep(b.rest)
		expect("after a rest", [3]int32{2, 101, 1})
		answers <- lease.ErrNotPrimary
		time.Sleep(time.Minute)
		expect("after a failure", [3]int32{2, 101, 1})
	})
}

func TestAFollowerThatIsBehindConfirmsNoRenewal(t *testing.T) {
	t.Parallel()
	s := foundAlone(t.TempDir(), "")
	defer s.HardStop()
	<-s.ReadyNotify()
	const id, seconds, behind = 1, 3, 20
	ahead, r := receipt{lifetimes{id: seconds}, s.AppliedIndex() + behind}, newRenewer(s)
	r.batches.send = func([]lease.LeaseID) (receipt, error) { return ahead, nil }
	brief, cancel := context.WithTimeout(t.Context(), 4*tick)
	defer cancel()
	if _, err := r.renewAtLeader(brief, id); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while it was behind, it gave error %v", err)
	}
	for range behind {
		must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 3600}))
	}
	if got := must(r.renewAtLeader(t.Context(), id)); got != seconds {
		t.Errorf("once it had caught up, it gave %d s", got)
	}
}

func TestALeaseThatHasRunOutDoesNotHoldUpItsBatch(t *testing.T) {
	t.Parallel()
	s := foundAlone(t.TempDir(), "")
	defer s.HardStop()
	<-s.ReadyNotify()
	const over, kept, unknown = 1, 2, 3
	for _, id := range []int64{over, kept} {
		must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: 3600}))
	}
	timer := &leaseTimer{Lessor: leaseTimerOf(s)} // it does not sweep, so the revocation never commits
	if renewed := timer.renewAll(kept); len(renewed) > 0 {
		t.Errorf("a member that does not lead renewed %v", renewed)
	}
	timer.tenure.Store(&tenure{holders: map[lease.LeaseID]holder{over: {over: true}}})
	if renewed := timer.renewAll(over, unknown, kept); len(renewed) != 1 || renewed[kept] != 3600 {
		t.Errorf("the leader renewed %v", renewed)
	}
}

// deposedLeader loses an election as soon as it is called, and never answers.
type deposedLeader struct{ elections *notify.Notifier }

func (l deposedLeader) RoundTrip(r *http.Request) (*http.Response, error) {
	l.elections.Notify()
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAnElectionAbandonsABatchOfRenewals(t *testing.T) {
	t.Parallel()
	s := foundAlone(t.TempDir(), "")
	defer s.HardStop()
	<-s.ReadyNotify()
	*field[http.RoundTripper](s, "peerRt") = deposedLeader{*field[*notify.Notifier](s, "leaderChanged")}
	if _, err := newRenewer(s).sendToLeader([]lease.LeaseID{1}); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with error %v", err)
	}
}

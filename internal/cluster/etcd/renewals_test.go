package etcd

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// renewer always has a renewal to send.
type renewer struct {
	grpc.ServerStream
	ctx context.Context
}

func (r renewer) Context() context.Context { return r.ctx }
func (r renewer) RecvMsg(any) error        { return nil }
func (r renewer) SendMsg(any) error        { return nil }

func TestAFollowerPassesOnFewRenewalsAtOnceAndSeesThemThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers, elections := make(chan struct{}), make(chan struct{})
		var leads atomic.Bool
		var passed, abandoned atomic.Int32
		intercept := queueRenewals(leadership{leads.Load, func() <-chan struct{} { return elections }})
		renew := func(_ any, stream grpc.ServerStream) error {
			if err := stream.RecvMsg(nil); err != nil {
				return err
			}
			passed.Add(1)
			select {
			case <-answers:
				return stream.SendMsg(nil)
			case <-stream.Context().Done():
				abandoned.Add(1)
				return stream.Context().Err()
			}
		}
		clients, hangUp := context.WithCancel(t.Context())
		send := func(ctx context.Context, renewals int) {
			for range renewals {
				go func() {
					_ = intercept(nil, renewer{ctx: ctx}, &grpc.StreamServerInfo{FullMethod: pb.Lease_LeaseKeepAlive_FullMethodName}, renew)
				}()
			}
		}
		expect := func(when string, wantPassed, wantAbandoned int32) {
			t.Helper()
			if synctest.Wait(); passed.Load() != wantPassed || abandoned.Load() != wantAbandoned {
				t.Errorf("%s, %d had been passed on and %d abandoned", when, passed.Load(), abandoned.Load())
			}
		}
		send(clients, 100)
		expect("at first", mostForwarded, 0)
		answers <- struct{}{}
		expect("after an answer", mostForwarded+1, 0)
		hangUp()
		expect("once the clients had gone", mostForwarded+1, 0)
		close(elections)
		expect("after an election", mostForwarded+1, mostForwarded)
		leads.Store(true)
		send(t.Context(), 100)
		expect("on the leader", mostForwarded+101, mostForwarded)
		close(answers)
	})
}

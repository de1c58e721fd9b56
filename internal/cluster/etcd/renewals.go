package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// mostForwarded is how many renewals a follower has at the leader at once.
const mostForwarded = 8

// leadership is what a member knows of who leads.
type leadership struct {
	leads func() bool
	// changed returns a channel that is closed when another member takes over.
	changed func() <-chan struct{}
}

// queueRenewals returns an interceptor under which a follower passes on only a few renewals at a time.
//
// etcd gives each a connection of its own, and closes that if the client hangs up. Nodes turn to the followers
// just when the leader is slow, so it would be sent a handshake for every node, and lose its place.
func queueRenewals(l leadership) grpc.StreamServerInterceptor {
	slots := make(chan struct{}, mostForwarded)
	return func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod != pb.Lease_LeaseKeepAlive_FullMethodName {
			return handle(server, stream)
		}
		r := &renewals{ServerStream: stream, leadership: l, slots: slots}
		r.ctx, r.cancel = context.WithCancel(context.WithoutCancel(stream.Context()))
		defer r.cancel()
		return handle(server, r)
	}
}

// renewals is one client's stream of them. Only one goroutine receives and sends.
type renewals struct {
	grpc.ServerStream
	leadership
	slots chan struct{}
	// ctx outlasts the client, so that a renewal which has been passed on is seen through.
	ctx    context.Context
	cancel context.CancelFunc
	// answered is closed when the present renewal has been.
	answered chan struct{}
}

func (r *renewals) Context() context.Context { return r.ctx }

func (r *renewals) RecvMsg(m any) error {
	if err := r.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	client, answered := r.ServerStream.Context(), make(chan struct{})
	if r.answered = answered; r.leads() {
		return nil
	}
	if client.Err() != nil {
		return client.Err()
	}
	select {
	case r.slots <- struct{}{}:
	case <-client.Done():
		return client.Err()
	}
	changed := r.changed()
	go func() {
		select {
		case <-answered:
		case <-r.ctx.Done():
		case <-changed: // the old leader may never answer
			r.cancel()
		}
		<-r.slots
	}()
	return nil
}

func (r *renewals) SendMsg(m any) error {
	close(r.answered)
	return r.ServerStream.SendMsg(m)
}

package catalog_test

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// behindACut is a member whose requests for a lease are held up.
type behindACut struct {
	pb.UnimplementedLeaseServer
	held chan *pb.LeaseGrantRequest
}

func (m behindACut) LeaseGrant(_ context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	m.held <- r
	return nil, context.DeadlineExceeded
}

// etcd grants a lease's number again once it has run out, but the keys that it had stay gone.
func TestALateRequestForALeaseDoesNotHideALostClaim(t *testing.T) {
	t.Parallel()
	ctx, sound, cut := t.Context(), catalogtest.Start(t), behindACut{held: make(chan *pb.LeaseGrantRequest, 100)}
	port, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterLeaseServer(server, cut)
	go server.Serve(port) //nolint:errcheck // it ends with the test
	defer server.Stop()
	claim := must(catalogtest.Client(t, 0, catalog.Member{Addr: port.Addr().String()}, sound).Claim(ctx, nil, "claimed", 0))

	conn := must(grpc.NewClient(sound.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	defer conn.Close()
	leases := pb.NewLeaseClient(conn)
	for _, l := range must(leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})).Leases {
		must(leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: l.ID}))
	}
	must(leases.LeaseGrant(ctx, <-cut.held))
	select {
	case <-claim.Lost():
	case <-time.After(10 * time.Second):
		t.Error("the node still believes in a claim that has gone")
	}
}

// ofAnEarlierRelease is a member that grants leases without naming its protocol.
type ofAnEarlierRelease struct{ pb.UnimplementedLeaseServer }

func (ofAnEarlierRelease) LeaseGrant(_ context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: r.ID, TTL: r.TTL}, nil
}

func TestANodeDoesNotJoinTheCatalogOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	port, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterLeaseServer(server, ofAnEarlierRelease{})
	go server.Serve(port) //nolint:errcheck // it ends with the test
	defer server.Stop()
	_, err := catalogtest.Client(t, 0, catalog.Member{Addr: port.Addr().String()}).Claim(t.Context(), nil, "claimed", 0)
	if err == nil || !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("got %v, want a refusal", err)
	}
}

// delaying is a member that passes its calls on to another, but hands over the commits of one value and never answers them.
type delaying struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	to   *grpc.ClientConn
	held chan *pb.TxnRequest
}

const delayedValue = "delayed"

func (m delaying) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	granted, err := pb.NewLeaseClient(m.to).LeaseGrant(ctx, r)
	return granted, cmp.Or(err, catalog.NameProtocol(ctx))
}

func (m delaying) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !strings.Contains(r.String(), delayedValue) {
		return pb.NewKVClient(m.to).Txn(ctx, r)
	}
	m.held <- r
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestALateCopyOfAPutDoesNotBringBackASessionsKey(t *testing.T) {
	t.Parallel()
	ctx, sound := t.Context(), catalogtest.Start(t)
	conn := must(grpc.NewClient(sound.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	defer conn.Close()
	port, server, cut := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer(), delaying{to: conn, held: make(chan *pb.TxnRequest, 100)}
	pb.RegisterKVServer(server, cut)
	pb.RegisterLeaseServer(server, cut)
	go server.Serve(port) //nolint:errcheck // it ends with the test
	defer server.Stop()
	c := catalogtest.Client(t, 0, catalog.Member{Addr: port.Addr().String()})

	waiting, giveUp := context.WithCancel(ctx)
	var puts sync.WaitGroup
	keys, late := []string{"pin/a", "pin/b"}, map[string]*pb.TxnRequest{} // two, since the deletion reuses the slot of one
	for _, key := range keys {
		puts.Go(func() { _, _ = c.Commit(waiting, nil, catalog.Put(key, []byte(delayedValue)).InSession()) })
	}
	for len(late) < len(keys) {
		r := <-cut.held
		late[string(r.Compare[0].Key)] = r
	}
	giveUp()
	puts.Wait()
	must(c.Commit(ctx, nil, catalog.DeletePrefix("pin/")))
	for _, r := range late {
		must(pb.NewKVClient(conn).Txn(ctx, r))
	}
	for _, e := range must(catalogtest.Client(t, 1, sound).GetMany(ctx, keys...)) {
		if e.Rev != 0 {
			t.Errorf("%s has come back", e.Key)
		}
	}
}

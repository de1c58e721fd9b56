package catalog_test

import (
	"context"
	"net"
	"strings"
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

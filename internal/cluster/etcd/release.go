package etcd

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// admit screens each call of a client. A member learns its origin from its own copy of the catalog, and until then can vouch for none.
func (c *child) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	switch caller, own := strings.Join(call.Header.Get(trust.OriginHeader), ""), c.origin.Load(); {
	case caller == "":
	case own == nil:
		return ctx, status.Error(codes.FailedPrecondition, "it is still copying the catalog")
	case own.Admit(caller) != nil:
		return ctx, status.Error(codes.PermissionDenied, "it belongs to another catalog, founded separately")
	}
	return refuseOtherReleases(ctx, call)
}

// refuseOtherReleases gives a node of another release neither a session nor a commit, so that it never joins the cluster.
// It would count as up, fail its share of every job, and take files that it does not understand for garbage.
// One that was left running through an upgrade loses the session that it had.
func refuseOtherReleases(ctx context.Context, call *tap.Info) (context.Context, error) {
	protocol, _, _ := strings.Cut(strings.Join(call.Header.Get("user-agent"), ""), " ")
	guarded := []string{pb.KV_Txn_FullMethodName, pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName}
	if protocol != catalog.Protocol && slices.Contains(guarded, call.FullMethodName) {
		return ctx, status.Error(codes.PermissionDenied, "the cluster runs another release of ChirpDB than this node: install the same one on both")
	}
	return ctx, nil
}

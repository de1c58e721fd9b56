package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// Scheme turns a member's address into the URL that Raft knows it by.
const Scheme = "https://"

// Replica is a member as Raft knows it. A node that starts again with no data is a new replica.
type Replica struct {
	ID      uint64
	Addr    string
	Learner bool
}

// Replicas returns Raft's present membership.
func (c *Catalog) Replicas(ctx context.Context) ([]Replica, error) {
	resp, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	var replicas []Replica
	for _, m := range resp.GetMembers() {
		replicas = append(replicas, Replica{m.ID, strings.TrimPrefix(m.PeerURLs[0], Scheme), m.IsLearner})
	}
	return replicas, err
}

// AddLearner makes room for a replica that receives the log but has no vote.
func (c *Catalog) AddLearner(ctx context.Context, addr string) error {
	return c.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{Scheme + addr}, IsLearner: true})
	}, rpctypes.ErrPeerURLExist, rpctypes.ErrMemberExist)
}

// Promote gives a learner its vote, waiting a while for it to catch up.
func (c *Catalog) Promote(ctx context.Context, id uint64) error {
	return c.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	}, rpctypes.ErrMemberNotLearner)
}

// RemoveReplica takes a replica out for good.
func (c *Catalog) RemoveReplica(ctx context.Context, id uint64) error {
	return c.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	}, rpctypes.ErrMemberNotFound)
}

// reconfigure counts as success the errors that mean that the change has been made already.
func (c *Catalog) reconfigure(ctx context.Context, change func(context.Context, pb.ClusterClient) (any, error), done ...error) error {
	_, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		_, err := change(ctx, pb.NewClusterClient(conn))
		if slices.ContainsFunc(done, func(e error) bool { return errors.Is(rpctypes.Error(err), e) }) {
			err = nil
		}
		return nil, err
	})
	return err
}

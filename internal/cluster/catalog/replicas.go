package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// RosterKey holds the recovery.Roster.
	RosterKey = OwnPrefix + "roster"
	// ReplicaHeader gives, in gRPC's metadata, the id of a learner that is being added.
	ReplicaHeader = "chirpdb-replica"

	scheme = "https://"
)

// URL returns what Raft knows a replica's address as. A dead one is a local socket that does not exist.
func URL(r recovery.Replica) string {
	if r.Addr == "" {
		return fmt.Sprintf("unix://gone-%x:0", r.ID)
	}
	return scheme + r.Addr
}

// Raft reads and changes the catalog's membership, as recovery.Raft.
type Raft struct{ *Catalog }

// Roster returns the catalog's record of its members' nodes.
func (r Raft) Roster(ctx context.Context) (roster recovery.Roster, err error) {
	e, err := r.Get(ctx, RosterKey)
	if err != nil {
		return roster, err
	}
	return roster, e.Decode(&roster)
}

// Cluster returns Raft's present membership.
func (r Raft) Cluster(ctx context.Context) (recovery.Cluster, error) {
	resp, err := call(ctx, r.Catalog, func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	c := recovery.Cluster{Incarnation: resp.GetHeader().GetClusterId()}
	for _, m := range resp.GetMembers() {
		replica := recovery.Replica{ID: m.ID, Learner: m.IsLearner}
		if addr, alive := strings.CutPrefix(m.PeerURLs[0], scheme); alive {
			replica.Addr = addr
		}
		c.Replicas = append(c.Replicas, replica)
	}
	return c, err
}

// AddLearner makes room for a replica that receives the log but has no vote.
func (r Raft) AddLearner(ctx context.Context, replica recovery.Replica) error {
	ctx = metadata.AppendToOutgoingContext(ctx, ReplicaHeader, fmt.Sprintf("%x", replica.ID))
	return r.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{URL(replica)}, IsLearner: true})
	})
}

// Promote gives a learner its vote, waiting a while for it to catch up.
func (r Raft) Promote(ctx context.Context, id uint64) error {
	return r.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	}, rpctypes.ErrMemberNotLearner)
}

// Move gives a voter another address.
func (r Raft) Move(ctx context.Context, replica recovery.Replica) error {
	return r.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberUpdate(ctx, &pb.MemberUpdateRequest{ID: replica.ID, PeerURLs: []string{URL(replica)}})
	})
}

// Remove takes a replica out for good.
func (r Raft) Remove(ctx context.Context, id uint64) error {
	return r.reconfigure(ctx, func(ctx context.Context, cluster pb.ClusterClient) (any, error) {
		return cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	}, rpctypes.ErrMemberNotFound)
}

// reconfigure counts as success the errors that mean that the change has been made already.
func (r Raft) reconfigure(ctx context.Context, change func(context.Context, pb.ClusterClient) (any, error), done ...error) error {
	_, err := call(ctx, r.Catalog, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		_, err := change(ctx, pb.NewClusterClient(conn))
		if slices.ContainsFunc(done, func(e error) bool { return errors.Is(rpctypes.Error(err), e) }) {
			err = nil
		}
		return nil, err
	})
	return err
}

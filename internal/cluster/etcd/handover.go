package etcd

import (
	"context"
	"log/slog"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// handOver passes the leadership to whichever of some nodes has most of the log. It does nothing
// unless this member leads, and one of them has a voter that is keeping up.
func handOver(s *etcdserver.EtcdServer, nodes []int) {
	var heir, reached uint64
	for id, p := range raftNode(s).Status().Progress {
		if slices.Contains(nodes, recovery.Replica{ID: id}.Node()) && !p.IsLearner && p.State == tracker.StateReplicate && p.Match > reached {
			heir, reached = id, p.Match
		}
	}
	if heir == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.Cfg.ReqTimeout())
	defer cancel()
	err := s.MoveLeader(ctx, uint64(s.MemberID()), heir)
	slog.Warn("the catalog's leader hands over, because it is slow or flapping", "to", recovery.Replica{ID: heir}.Node(), "error", err)
}

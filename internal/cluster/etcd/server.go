// Package etcd runs one member of the catalog: an etcd server that speaks
// Raft and the client protocol on a single port.
package etcd

import (
	"context"
	"errors"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// history is how long old revisions stay readable, if they have room.
	history = 5 * time.Minute
	// tick is the pace of a member's looks at itself, and the least of Raft's.
	tick = 50 * time.Millisecond
	// electionTicks is the election timeout in Raft's ticks.
	electionTicks = 10
	// The log makes a commit durable, so the database is synced seldom, which spares a busy disk. Each
	// read after a commit copies the list of changes that wait for that sync, so their number is bounded too.
	flushEvery   = 5 * time.Second
	flushChanges = 1000
)

// raftTick is the time between a leader's heartbeats, without any drag. It grows with the election timeout.
// A member's process sets it once, before it makes its server.
var raftTick = tick

// Settings returns the configuration of the member called name, one of peers, kept in dir.
func Settings(dir, name string, peers types.URLsMap, log *zap.Logger) config.ServerConfig {
	defaults := embed.NewConfig()
	return config.ServerConfig{
		Name:                name,
		DataDir:             dir,
		PeerURLs:            peers[name],
		ClientURLs:          peers[name],
		InitialPeerURLsMap:  peers,
		Logger:              log,
		TickMs:              uint(tick.Milliseconds()),
		ElectionTicks:       electionTicks,
		PreVote:             true,
		QuotaBackendBytes:   -1, // once reached, etcd's own quota also refuses the commits that drop things
		MaxTxnOps:           catalog.MaxOps + 16,
		MaxRequestBytes:     2 * catalog.MaxBytes,
		AutoCompactionMode:  embed.CompactorModePeriodic,
		BackendFreelistType: "hashmap",
		MaxLearners:         2 * recovery.MaxSeats,
		MaxSnapFiles:        2,
		MaxWALFiles:         2,

		BackendBatchInterval:        flushEvery,
		BackendBatchLimit:           flushChanges,
		InitialElectionTickAdvance:  true,
		AutoCompactionRetention:     history,
		SnapshotCount:               defaults.SnapshotCount,
		SnapshotCatchUpEntries:      defaults.SnapshotCatchUpEntries,
		MaxConcurrentStreams:        defaults.MaxConcurrentStreams,
		AuthToken:                   defaults.AuthToken,
		BcryptCost:                  defaults.BcryptCost,
		TokenTTL:                    defaults.AuthTokenTTL,
		DowngradeCheckTime:          defaults.DowngradeCheckTime,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
	}
}

// NewServer returns a member that has yet to start, and that ends its process if it reads a rotten record.
func NewServer(cfg config.ServerConfig) (*etcdserver.EtcdServer, error) {
	s, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	replaceLeaseTimer(s)
	store := &checkedStore{WatchableKV: s.KV()}
	replaceStore(s, store)
	return s, store.Restore(s.Backend()) // nothing else puts a checkedHistory under it
}

// Clients returns the server for a member's clients. The catalog is full past quota bytes.
func Clients(s *etcdserver.EtcdServer, quota func() int64, more ...grpc.ServerOption) *grpc.Server {
	intercept := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if len(metadata.ValueFromIncomingContext(ctx, catalog.GrowsHeader)) > 0 && s.Backend().SizeInUse() > quota() {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		reply, err := answer(ctx, s, req, handle)
		if status, ok := reply.(*pb.StatusResponse); ok && err == nil {
			status.DbSizeQuota = quota()
		}
		return reply, err
	}
	return v3rpc.Server(s, nil, intercept, append(more, grpc.ChainStreamInterceptor(batchWatches(), newRenewer(s).intercept),
		grpc.StaticStreamWindowSize(catalog.Window), grpc.StaticConnWindowSize(catalog.Window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))...)
}

// electionOf returns a server's election timeout without any drag.
func electionOf(s *etcdserver.EtcdServer) time.Duration {
	return time.Duration(s.Cfg.ElectionTicks) * raftTick
}

func leads(s *etcdserver.EtcdServer) bool { return s.Leader() == s.MemberID() }

// addLearner takes the id from the caller, where etcd would make one from the time of day.
func addLearner(ctx context.Context, s *etcdserver.EtcdServer, req *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	id, err := types.IDFromString(strings.Join(metadata.ValueFromIncomingContext(ctx, catalog.ReplicaHeader), ""))
	if err != nil {
		return nil, err
	}
	_, err = s.AddMember(ctx, membership.Member{ID: id, RaftAttributes: membership.RaftAttributes{PeerURLs: req.PeerURLs, IsLearner: true}})
	if errors.Is(err, membership.ErrIDExists) {
		err = nil
	}
	return &pb.MemberAddResponse{}, err
}

func answer(ctx context.Context, s *etcdserver.EtcdServer, req any, handle grpc.UnaryHandler) (any, error) {
	if add, ok := req.(*pb.MemberAddRequest); ok {
		return addLearner(ctx, s, add)
	}
	if _, ok := req.(*pb.LeaseGrantRequest); ok {
		if err := catalog.NameProtocol(ctx); err != nil {
			return nil, err
		}
	}
	if read, ok := req.(*pb.TxnRequest); ok && isPage(read) {
		if resp, err := readPage(ctx, s, read); err == nil {
			return resp, nil
		} // the usual way gives the error in its proper form
	}
	return handle(ctx, req)
}

// Package replica runs one member of the catalog: an etcd server that speaks
// Raft and the client protocol on a single port.
package replica

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
)

const (
	// quota is the most bytes in use at which commits that begin new work are accepted.
	// etcd's own quota is off, because once reached it also refuses the commits that drop things.
	quota = 8 << 30
	// history is how long old revisions stay readable.
	history = 5 * time.Minute
	// A follower stands for election after 10 to 20 silent ticks.
	tick          = 50 * time.Millisecond
	electionTicks = 10
)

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
		QuotaBackendBytes:   -1,
		MaxTxnOps:           catalog.MaxOps + 16,
		MaxRequestBytes:     2 * catalog.MaxBytes,
		AutoCompactionMode:  embed.CompactorModePeriodic,
		BackendFreelistType: "hashmap",
		MaxLearners:         2,
		MaxSnapFiles:        2,
		MaxWALFiles:         2,

		InitialElectionTickAdvance:  true,
		AutoCompactionRetention:     history,
		WatchProgressNotifyInterval: history / 4,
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

// Clients returns the server for the catalog's clients, which is full past quota bytes.
func Clients(s *etcdserver.EtcdServer, incarnation uint64, quota int64) *grpc.Server {
	intercept := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (resp any, err error) {
		defer func() { inspect(req, resp) }()
		// etcd would count every key in the range, whatever the limit, and hold up commits meanwhile.
		if page, ok := req.(*pb.RangeRequest); ok && page.Limit > 0 && s.LinearizableReadNotify(ctx) == nil {
			if resp, _, err := txn.Range(ctx, s.Logger(), s.KV(), page, false); err == nil {
				return resp, nil
			} // the usual way gives the error in its proper form
		}
		if commit, ok := req.(*pb.TxnRequest); !ok || len(commit.Compare) == 0 { // only those that want a mark have conditions
			return handle(ctx, req)
		}
		if len(metadata.ValueFromIncomingContext(ctx, catalog.GrowsHeader)) > 0 && s.Backend().SizeInUse() > quota {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		if resp, err = handle(ctx, req); err != nil {
			return nil, err
		}
		mark, err := committed(ctx, s)
		if err != nil {
			return nil, err
		}
		mark.Incarnation = incarnation
		return resp, grpc.SetTrailer(ctx, metadata.Pairs(catalog.MarkTrailer, mark.String()))
	}
	return v3rpc.Server(s, nil, intercept, grpc.ChainStreamInterceptor(batchWatches()),
		grpc.StaticStreamWindowSize(catalog.Window), grpc.StaticConnWindowSize(catalog.Window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
}

// committed returns a mark that covers every entry applied so far, and that a majority has reached.
func committed(ctx context.Context, s *etcdserver.EtcdServer) (catalog.Mark, error) {
	index := s.CommittedIndex()
	select {
	case <-s.ApplyWaitCommit(): // Term is that of the last entry applied
		return catalog.Mark{Term: s.Term(), Index: index}, nil
	case <-ctx.Done():
		return catalog.Mark{}, ctx.Err()
	}
}

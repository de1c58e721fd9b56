// Package etcd runs one member of the catalog: an etcd server that speaks
// Raft and the client protocol on a single port.
package etcd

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

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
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

// Clients returns the server for the clients of a notary's member, which is full past quota bytes.
func Clients(n *Notary, quota int64) *grpc.Server {
	s := n.server
	intercept := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if marked(ctx, catalog.GrowsHeader) && s.Backend().SizeInUse() > quota {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		resp, err := answer(ctx, s, req, handle)
		if err != nil {
			return nil, err
		}
		inspect(req, resp)
		switch resp := resp.(type) {
		case *pb.RangeResponse:
			if err = n.release(ctx, req, resp.Header, nil); err == nil && marked(ctx, catalog.MarkKey) {
				err = grpc.SetTrailer(ctx, metadata.Pairs(catalog.MarkKey, n.last.Load().mark.String()))
			}
		case *pb.TxnResponse:
			if marked(ctx, catalog.FleetingHeader) && applied(resp) {
				n.hurry()
			} else {
				err = n.release(ctx, req, resp.Header, resp.Responses)
			}
		}
		return resp, err
	}
	return v3rpc.Server(s, nil, intercept, grpc.ChainStreamInterceptor(n.holdWatches, batchWatches()),
		grpc.StaticStreamWindowSize(catalog.Window), grpc.StaticConnWindowSize(catalog.Window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
}

func marked(ctx context.Context, header string) bool {
	return len(metadata.ValueFromIncomingContext(ctx, header)) > 0
}

// applied reports whether this copy of a commit made its changes.
func applied(resp *pb.TxnResponse) bool {
	return len(resp.Responses) > 0 && resp.Responses[0].GetResponseTxn().GetSucceeded()
}

func answer(ctx context.Context, s *etcdserver.EtcdServer, req any, handle grpc.UnaryHandler) (any, error) {
	// etcd would count every key in the range, whatever the limit, and hold up commits meanwhile.
	if page, ok := req.(*pb.RangeRequest); ok && page.Limit > 0 && s.LinearizableReadNotify(ctx) == nil {
		if resp, _, err := txn.Range(ctx, s.Logger(), s.KV(), page, false); err == nil {
			return resp, nil
		} // the usual way gives the error in its proper form
	}
	return handle(ctx, req)
}

package etcd

// etcd bounds its log and its history by counts and by time, while a commit may have megabytes. Every member stores the same,
// so all would fill their disks together, and none would be left to tidy up. This file bounds each part by bytes:
//
//   - A member's quota is a quarter of the room that it has, so that its reserve and its log fit too.
//   - The catalog's is the largest that a majority of the voters have. Past it, commits that begin new work are refused.
//   - The leader compacts history early when that takes much of the quota, and large commits wait until it has.
//   - The log is cut by its bytes, on disk and in memory (bounded_log.go).

import (
	"context"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// quotaHeader, in the answer about a tally, has the member's own quota.
	quotaHeader = "Chirpdb-Quota"
	// mostHistory is the most bytes of commits that stay readable, whatever the quota, and leastHistory the least time for which they do.
	mostHistory  = 1 << 30
	leastHistory = 2 * time.Second
	// A commit of up to smallCommit bytes never waits for a compaction. Leases and claims need such commits.
	smallCommit = 2 << 10
	// roomEvery is the time between looks at the disk.
	roomEvery = 5 * tick
)

// room keeps one member within its disk.
type room struct {
	server *etcdserver.EtcdServer
	log    *boundedLog
	// space returns the bytes that the member's disk has for it, its own files included.
	space func() (int64, error)

	mu     sync.Mutex
	own    int64              // this member's quota
	others map[types.ID]int64 // as each last said
	// marks has one for each look at which the revision had changed since the last compaction, and the one before those.
	marks []mark
}

// mark is how many bytes had been logged by some revision.
type mark struct {
	rev, bytes int64
	at         time.Time
}

// newRoom takes all of a database that the member starts with for history, until a compaction shows otherwise.
func newRoom(s *etcdserver.EtcdServer, log *boundedLog, space func() (int64, error)) *room {
	r := &room{server: s, log: log, space: space, own: catalog.Quota, others: map[types.ID]int64{}}
	r.marks = []mark{{bytes: log.bytes() - s.Backend().SizeInUse()}}
	r.look()
	return r
}

// spaceIn returns what is free in the folder that has a member's directory and its reserve, and what those have taken.
func spaceIn(home string) (int64, error) {
	space, _, err := disk.Space(home)
	_ = filepath.WalkDir(home, func(path string, _ fs.DirEntry, _ error) error { // files come and go
		space += allocated(path)
		return nil
	})
	return space, err
}

// look brings the member's quota and its marks up to date.
func (r *room) look() {
	space, err := r.space()
	now := mark{r.server.KV().Rev(), r.log.bytes(), monotonic.Now()}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.own = min(space/4, catalog.Quota)
		r.log.limitTo(r.own / 8)
	}
	if now.rev > r.marks[len(r.marks)-1].rev {
		r.marks = append(r.marks, now)
	}
}

// quota returns the most bytes that a majority of the voters have room for. One that has not been heard is taken to be like this one.
func (r *room) quota() int64 {
	members := r.server.Cluster().Members()
	r.mu.Lock()
	defer r.mu.Unlock()
	var quotas []int64
	for _, m := range members {
		quota, heard := r.others[m.ID]
		if !heard {
			quota = r.own
		}
		if !m.IsLearner {
			quotas = append(quotas, quota)
		}
	}
	if len(quotas) == 0 {
		return r.own
	}
	slices.Sort(quotas)
	return quotas[len(quotas)-recovery.Majority(len(quotas))]
}

// telling adds the member's own quota to a handler's answers.
func (r *room) telling(tallies http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.mu.Lock()
		w.Header().Set(quotaHeader, strconv.FormatInt(r.own, 10))
		r.mu.Unlock()
		tallies.ServeHTTP(w, req)
	})
}

// hear takes in another member's answer.
func (r *room) hear(from types.ID, answer http.Header) {
	if quota, err := strconv.ParseInt(answer.Get(quotaHeader), 10, 64); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.others[from] = quota
	}
}

// history returns the bytes that have been logged since the last compaction.
func (r *room) history() int64 {
	compacted := r.server.KV().FirstRev()
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.marks) > 1 && r.marks[1].rev <= compacted {
		r.marks = r.marks[1:]
	}
	return r.log.bytes() - r.marks[0].bytes
}

// dueCompaction returns the revision up to which history should go now, or 0.
func (r *room) dueCompaction() (rev int64) {
	quota, history := r.quota(), r.history()
	if history <= mostHistory && (history <= quota/8 || r.server.Backend().SizeInUse() <= quota/2) {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.marks[1:] {
		if time.Since(m.at) < leastHistory {
			break
		}
		if rev = m.rev; r.log.bytes()-m.bytes <= quota/16 {
			break
		}
	}
	return rev
}

// keep runs until ctx ends.
func (r *room) keep(ctx context.Context) {
	for sleep.For(ctx, roomEvery) {
		r.look()
		if rev := r.dueCompaction(); rev > 0 && leads(r.server) {
			_, _ = r.server.Compact(ctx, &pb.CompactionRequest{Revision: rev, Physical: true}) // or it is still due at the next look
		}
	}
}

// screen returns the option under which large commits wait while history has taken the catalog past its quota.
// They are not refused, since drops and repairs are among them.
func (r *room) screen() grpc.ServerOption {
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if txn, ok := req.(*pb.TxnRequest); ok && len(txn.Compare) > 0 && proto.Size(txn) > smallCommit {
			for r.isFloodedByHistory() {
				if !sleep.For(ctx, tick) {
					return nil, ctx.Err()
				}
			}
		}
		return handle(ctx, req)
	})
}

// isFloodedByHistory turns true a little short of the quota, so that history alone gets no new work refused.
func (r *room) isFloodedByHistory() bool {
	quota := r.quota()
	return r.server.Backend().SizeInUse() > quota/4*3 && r.history() > quota/4
}

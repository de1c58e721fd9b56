package etcd

import (
	"io"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// peerHandler serves Raft's calls. etcd answers 403 to a message for another id, at which the sender stops as if it had
// been removed. But the sender may only be late to learn that this address has a new member, so it is told to try later.
func peerHandler(s *etcdserver.EtcdServer, tallies http.Handler, copying *transfers, failed chan<- error) http.Handler {
	peers := etcdhttp.NewPeerHandler(s.Logger(), s)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case renewPath:
			serveRenewals(s, w, r)
		case "/debug/pprof/profile":
			pprof.Profile(w, r)
		case tallyPath:
			tallies.ServeHTTP(w, r)
		case rafthttp.RaftSnapshotPrefix:
			w, r.Body = copyReply{w, failed}, timedBody{r.Body, copying}
			defer copying.lastRead.Store(nil)
			fallthrough
		case rafthttp.RaftPrefix:
			peers.ServeHTTP(neverForbids{w}, r)
		default:
			peers.ServeHTTP(w, r)
		}
	})
}

// transfers tells whether a copy of the catalog is arriving.
type transfers struct {
	lastRead atomic.Pointer[time.Time] // nil between copies
}

// within reports whether one is, and has made progress in some time.
func (t *transfers) within(limit time.Duration) bool {
	last := t.lastRead.Load()
	return last != nil && time.Since(*last) < limit
}

type timedBody struct {
	io.ReadCloser
	transfers *transfers
}

func (b timedBody) Read(p []byte) (int, error) {
	b.transfers.lastRead.Store(new(monotonic.Now()))
	return b.ReadCloser.Read(p)
}

type neverForbids struct{ http.ResponseWriter }

func (w neverForbids) WriteHeader(status int) {
	if status == http.StatusForbidden {
		status = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(status)
}

// Flush is called by etcd before it disconnects.
func (w neverForbids) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// skipBacklogs drops what was held up while the member was paused or cut off. That is thousands of
// heartbeats, one for each read. A leader that has yet to find where this log ends would answer
// every reply with another megabyte of entries, and new ones would queue behind them.
func skipBacklogs(s *etcdserver.EtcdServer) {
	election := electionOf(s)
	eachPeer := func(do func(types.ID)) {
		for _, m := range s.Cluster().Members() {
			do(m.ID)
		}
	}
	for inTouch := monotonic.Now(); ; {
		select {
		case <-time.After(tick):
		case <-s.LeaderChanged():
		}
		if s.Leader() == 0 {
			continue
		}
		if time.Since(inTouch) > 6*election {
			eachPeer(s.CutPeer)
			time.Sleep(election / 2)
			eachPeer(s.MendPeer)
		}
		inTouch = monotonic.Now()
	}
}

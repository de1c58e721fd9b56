package etcd

import (
	"net/http"
	"reflect"
	"time"

	"github.com/xiang90/probing"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
)

// This file has all that reaches into etcd and bbolt, where they have no hook for what is needed.

// field returns the address of an unexported field, given a name for each level of nesting. It panics if
// another version of the library has renamed or retyped that, and so does every test that starts a member.
func field[T any](structPointer any, names ...string) *T {
	f := reflect.ValueOf(structPointer).Elem()
	for _, name := range names {
		f = f.FieldByName(name)
	}
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Interface().(*T)
}

// replaceStore has a server that has yet to start read and apply through store. etcd keeps that when it takes in a snapshot.
func replaceStore(s *etcdserver.EtcdServer, store mvcc.WatchableKV) {
	*field[mvcc.WatchableKV](s, "kv") = store
	*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier()
}

// replaceLeaseTimer has a server that has yet to start leave the renewal and expiry of leases to a leaseTimer.
func replaceLeaseTimer(s *etcdserver.EtcdServer) {
	lessor := field[lease.Lessor](s, "lessor")
	*lessor = &leaseTimer{Lessor: *lessor, server: s}
}

func leaseTimerOf(s *etcdserver.EtcdServer) *leaseTimer {
	return (*field[lease.Lessor](s, "lessor")).(*leaseTimer)
}

// peerTransport returns the way by which a server calls other members, outside Raft.
func peerTransport(s *etcdserver.EtcdServer) http.RoundTripper {
	return *field[http.RoundTripper](s, "peerRt")
}

// timeSyncs has a server that has yet to start note how long its log takes.
func timeSyncs(s *etcdserver.EtcdServer, times *lagTimes) {
	log := field[storage.Storage](s, "r", "storage")
	*log = timedLog{*log, times}
}

// boundLog has a server that has yet to start cut its log by bytes.
func boundLog(s *etcdserver.EtcdServer) *boundedLog {
	log := field[storage.Storage](s, "r", "storage")
	bounded := &boundedLog{Storage: *log, dir: s.Cfg.WALDir(), limit: mostLog}
	*log, s.KV().(*checkedStore).applying = bounded, func() { bounded.steer(s) }
	s.Cfg.MaxWALFiles = 0 // or etcd would delete them too, and end if one had gone
	return bounded
}

// raftClock returns the source of a server's ticks.
func raftClock(s *etcdserver.EtcdServer) *time.Ticker { return *field[*time.Ticker](s, "r", "ticker") }

// raftNode returns a server's Raft, which unlike the server takes proposals that are bound to a term.
func raftNode(s *etcdserver.EtcdServer) raft.Node { return *field[raft.Node](s, "r", "Node") }

// secureCalls has a server that has yet to start make its TLS connections to other members with secure, and probe none.
func secureCalls(s *etcdserver.EtcdServer, secure func(*http.Transport)) error {
	raft := (*field[rafthttp.Transporter](s, "r", "transport")).(*rafthttp.Transport)
	// It has begun to dial, so it is made afresh.
	raft.Stop()
	if err := raft.Start(); err != nil {
		return err
	}
	for _, name := range []string{"pipelineProber", "streamProber"} {
		*field[probing.Prober](raft, name) = noProber{}
	}
	for _, calls := range []http.RoundTripper{
		*field[http.RoundTripper](raft, "streamRt"), *field[http.RoundTripper](raft, "pipelineRt"), peerTransport(s),
	} {
		secure(calls.(*http.Transport))
	}
	for _, m := range s.Cluster().Members() {
		if m.ID != s.MemberID() {
			raft.AddPeer(m.ID, m.PeerURLs)
		}
	}
	return nil
}

// boltTx returns the transaction on the file that a read goes to, for all that is not in etcd's buffer.
func boltTx(read backend.ReadTx) *bbolt.Tx { return *field[*bbolt.Tx](read, "tx") }

// mappedFile returns the pages of the file as tx sees them, for as long as it is open. By then the file's name may be another's.
func mappedFile(tx *bbolt.Tx) []byte { return (*field[[]byte](tx.DB(), "dataref"))[:tx.Size()] }

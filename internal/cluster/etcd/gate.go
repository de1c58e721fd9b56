package etcd

import (
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A gate confines a member whose log ends before the floor, the last commit that
// was acknowledged. It may merely have been down, or it may have held that commit
// and come back with an old disk: nothing local can tell. So it talks only to peers
// whose logs are known to reach the floor. Raft stops it winning their votes, and
// any of them is safe to vote for. Once it has reached the floor, the gate opens.
type gate struct {
	server *etcdserver.EtcdServer

	mu      sync.Mutex
	trusted map[string]bool // nil once open
	hushed  bool            // every peer is cut, for a moment
}

// set changes the gate, and cuts or mends each peer to match.
func (g *gate) set(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	for _, m := range g.server.Cluster().Members() {
		if g.hushed || g.trusted != nil && !g.trusted[m.ID.String()] {
			g.server.CutPeer(m.ID)
		} else {
			g.server.MendPeer(m.ID)
		}
	}
}

// confine must be called before the server starts.
func (g *gate) confine() { g.set(func() { g.trusted = map[string]bool{} }) }

func (g *gate) trust(id types.ID) {
	g.set(func() {
		if g.trusted != nil {
			g.trusted[id.String()] = true
		}
	})
}

// openAt waits until the member has applied the floor.
func (g *gate) openAt(floor catalog.Mark) {
	for (catalog.Mark{Incarnation: floor.Incarnation, Term: g.server.Term(), Index: g.server.AppliedIndex()}).Before(floor) {
		time.Sleep(tick)
		g.set(func() {}) // etcd dials each member that it learns of from the log
	}
	g.set(func() { g.trusted = nil })
}

// skipBacklogs drops what was held up while the member was paused or cut off. That is thousands of
// heartbeats, one for each read. A leader that has yet to find where this log ends would answer
// every reply with another megabyte of entries, and new ones would queue behind them.
func (g *gate) skipBacklogs() {
	election := g.server.Cfg.ElectionTimeout()
	for inTouch := time.Now(); ; {
		select {
		case <-time.After(tick):
		case <-g.server.LeaderChanged():
		}
		if g.server.Leader() == 0 {
			continue
		}
		if time.Since(inTouch) > 6*election {
			g.set(func() { g.hushed = true })
			time.Sleep(election / 2)
			g.set(func() { g.hushed = false })
		}
		inTouch = time.Now()
	}
}

// guard also keeps out peers that joined after this member's disk was written, and that it has yet to learn of.
func (g *gate) guard(peers http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := r.Header.Get("X-Server-From") // on Raft's messages only
		g.mu.Lock()
		shut := g.trusted != nil && from != "" && !g.trusted[from]
		g.mu.Unlock()
		if shut {
			http.Error(w, "this member is catching up", http.StatusServiceUnavailable)
			return
		}
		peers.ServeHTTP(w, r)
	})
}

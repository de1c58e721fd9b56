package replica

import (
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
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
}

// confine must be called before the server starts.
func (g *gate) confine() {
	g.trusted = map[string]bool{}
	g.cutStrangers()
}

// cutStrangers must be repeated, because etcd dials each member that it learns of from the log.
func (g *gate) cutStrangers() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, m := range g.server.Cluster().Members() {
		if !g.trusted[m.ID.String()] {
			g.server.CutPeer(m.ID)
		}
	}
}

func (g *gate) trust(id types.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.trusted != nil {
		g.trusted[id.String()] = true
		g.server.MendPeer(id)
	}
}

// openAt waits until the member has applied the floor.
func (g *gate) openAt(floor catalog.Mark) {
	for (catalog.Mark{Incarnation: floor.Incarnation, Term: g.server.Term(), Index: g.server.AppliedIndex()}).Before(floor) {
		time.Sleep(tick)
		g.cutStrangers()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.trusted = nil
	for _, m := range g.server.Cluster().Members() {
		g.server.MendPeer(m.ID)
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

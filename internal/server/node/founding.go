package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// foundingWait is how long the administrator's first calls wait for the catalog that they bring about.
const foundingWait = 5 * time.Second

// heedFirstCall takes a call from an administrator who has known no catalog as leave to found one, if the cluster has just been made.
func (n *node) heedFirstCall(next http.Handler) http.HandlerFunc {
	first := sync.OnceValue(monotonic.Now)
	return func(w http.ResponseWriter, r *http.Request) {
		if n.joined.Load() == nil && r.Header.Get(trust.OriginHeader) == "" && n.isFounder(trust.PeerOf(r.TLS)) && n.host.AllowFounding(recovery.IfJustMade) {
			for n.joined.Load() == nil && time.Since(first()) < foundingWait && r.Context().Err() == nil {
				sleep.For(r.Context(), 10*time.Millisecond)
			}
		}
		next.ServeHTTP(w, r)
	}
}

// isFounder reports whether a caller has the cluster's directory, or the credential that was made with it.
func (n *node) isFounder(caller trust.Peer) bool {
	return config.IsProbe(caller) || !caller.IsNode && caller.Serial == n.FirstUser.Serial
}

func (n *node) serveCreate(_ context.Context, order config.Create) (none struct{}, _ error) {
	leave := recovery.DespiteSilence
	if order.IfAllAnswer {
		leave = recovery.IfAllAnswer
	}
	if !n.host.AllowFounding(leave) {
		return none, errs.Exists.Errorf("node %d already belongs to a catalog: start the other nodes, or see `chirpdb catalog restore --help`", n.ID)
	}
	return none, nil
}

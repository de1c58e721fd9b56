package pgwire

import (
	"context"
	"crypto/subtle"
	"log/slog"
	"net/http"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const (
	cancelPath = rpc.Prefix + "sql/cancel"
	// sessionNumbers is how many process IDs each node has, so an ID says which node has its session.
	sessionNumbers = 1 << 16
)

// errCancelled is the cause with which a cancel request ends a statement.
var errCancelled = pg.Cancelled.Errorf("canceling statement due to user request")

type cancellation struct {
	Session uint32 `json:"session"`
	Key     []byte `json:"key"`
}

// Routes adds the call that other nodes make.
func (s *Server) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+cancelPath, rpc.JSON(func(_ context.Context, request cancellation) (struct{}, error) {
		s.cancelHere(request)
		return struct{}{}, nil
	}))
}

// cancel passes a request to its session's node. It comes on a new connection, which a balancer may give to any.
func (s *Server) cancel(ctx context.Context, m *pgproto3.CancelRequest) {
	request, node := cancellation{m.ProcessID, m.SecretKey}, int(m.ProcessID/sessionNumbers)
	if node == s.Peers.Self() {
		s.cancelHere(request)
	} else if s.Live(node) { // anyone may send one, with any number
		if err := s.Peers.Call(ctx, node, cancelPath, request, nil); err != nil {
			slog.Warn("passing on a SQL cancel request", "to", node, "error", err)
		}
	}
}

func (s *Server) cancelHere(request cancellation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.sessions[request.Session]; c != nil && subtle.ConstantTimeCompare(c.key, request.Key) == 1 {
		if w := c.work.Load(); w != nil {
			w.cancel(errCancelled)
		}
	}
}

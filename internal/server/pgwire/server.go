// Package pgwire speaks the PostgreSQL protocol, version 3.0, over TLS.
package pgwire

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// maxSessions is how many sessions one user may have on a node.
const maxSessions = 100

// errCancelled is the cause with which a cancel request ends a statement.
var errCancelled = pg.Cancelled.Errorf("canceling statement due to user request")

// server is one node's SQL port.
type server struct {
	service *sql.Service
	users   *user.Registry
	tls     *tls.Config
	// decoy makes the salts of users who do not exist.
	decoy string

	mu       sync.Mutex
	lastID   uint32
	sessions map[uint32]*conn
	byUser   map[string]int
}

// Serve answers clients until ctx ends, and returns when their sessions have.
func Serve(ctx context.Context, l net.Listener, id *trust.Identity, users *user.Registry, service *sql.Service) {
	s := &server{service: service, users: users, tls: id.Server(), decoy: rand.Text(), sessions: map[uint32]*conn{}, byUser: map[string]int{}}
	s.tls.ClientAuth, s.tls.NextProtos = tls.NoClientCert, []string{"postgresql"}
	var open sync.WaitGroup
	defer open.Wait()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for ctx.Err() == nil {
		socket, err := l.Accept()
		if err == nil {
			open.Go(func() { s.serve(ctx, socket) })
		} else if !errors.Is(err, net.ErrClosed) {
			slog.Warn("accepting a SQL connection", "error", err)
			sleep.For(ctx, time.Second)
		}
	}
}

// register gives a session the number and the key by which it can be cancelled.
func (s *server) register(c *conn) (*pgproto3.BackendKeyData, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byUser[c.account.Name] >= maxSessions {
		return nil, pg.TooManySessions.Errorf("%s has %d sessions on this node already: close some", c.account.Name, maxSessions)
	}
	s.lastID++
	c.id, c.key = s.lastID, make([]byte, 4)
	_, _ = rand.Read(c.key) // it never fails
	s.sessions[c.id] = c
	s.byUser[c.account.Name]++
	return &pgproto3.BackendKeyData{ProcessID: c.id, SecretKey: bytes.Clone(c.key)}, nil
}

func (s *server) unregister(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, c.id)
	s.byUser[c.account.Name]--
}

func (s *server) cancel(request *pgproto3.CancelRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.sessions[request.ProcessID]; c != nil && subtle.ConstantTimeCompare(c.key, request.SecretKey) == 1 {
		if running := c.running.Load(); running != nil {
			running.cancel(errCancelled)
		}
	}
}

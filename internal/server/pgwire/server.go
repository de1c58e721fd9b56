// Package pgwire speaks the PostgreSQL protocol, version 3.0, over TLS.
package pgwire

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// maxSessions is how many sessions one user may have on a node.
const maxSessions = 100

// Config is what the SQL port is made of.
type Config struct {
	Identity *trust.Identity
	Users    *user.Registry
	Service  *sql.Service
	Peers    *rpc.Peers
	// Live reports whether a node exists and is up.
	Live func(node int) bool
	// Gate refuses a login while the cluster is being upgraded.
	Gate func(context.Context) error
}

// Server is one node's SQL port.
type Server struct {
	Config
	tls *tls.Config

	mu       sync.Mutex
	opened   uint16 // counts sessions, and wraps round
	sessions map[uint32]*conn
	byUser   map[string]int
}

// New returns a server that has no port yet.
func New(c Config) *Server {
	s := &Server{Config: c, tls: c.Identity.Server(), sessions: map[uint32]*conn{}, byUser: map[string]int{}}
	// A certificate is verified at the login, since libpq may send one that is meant for another database, and then a password.
	s.tls.ClientAuth, s.tls.NextProtos = tls.RequestClientCert, []string{"postgresql"}
	return s
}

// Serve answers clients until ctx ends, and returns when their sessions have.
func (s *Server) Serve(ctx context.Context, l net.Listener) {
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
func (s *Server) register(c *conn) (*pgproto3.BackendKeyData, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byUser[c.account.Name] >= maxSessions {
		return nil, pg.TooManySessions.Errorf("%s has %d sessions on this node already: close some", c.account.Name, maxSessions)
	}
	if len(s.sessions) == sessionNumbers {
		return nil, pg.TooManySessions.Errorf("this node has %d sessions already: connect to another", sessionNumbers)
	}
	for taken := true; taken; _, taken = s.sessions[c.id] {
		s.opened++
		c.id = uint32(s.Peers.Self())*sessionNumbers + uint32(s.opened)
	}
	c.key = make([]byte, 4)
	_, _ = rand.Read(c.key) // it never fails
	s.sessions[c.id] = c
	s.byUser[c.account.Name]++
	return &pgproto3.BackendKeyData{ProcessID: c.id, SecretKey: bytes.Clone(c.key)}, nil
}

func (s *Server) unregister(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, c.id)
	s.byUser[c.account.Name]--
}

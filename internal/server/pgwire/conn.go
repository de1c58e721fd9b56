package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const (
	loginLimit = 30 * time.Second
	// stallLimit is how long a client may leave rows unread.
	stallLimit = 2 * time.Minute
	// farewellLimit is how long a write may wait for it once its session has ended.
	farewellLimit = time.Second
	// maxMessage bounds a statement, or its parameters.
	maxMessage = 1 << 20
	// flushBytes of rows are sent together.
	flushBytes = 64 << 10
)

var errGone = errs.Unavailable.Errorf("the client has gone")

// conn is one client's connection. Other goroutines use only host, key and work.
type conn struct {
	server  *Server
	host    string // the client's
	socket  net.Conn
	backend *pgproto3.Backend
	unsent  int

	account api.Account
	id      uint32
	key     []byte
	session *sql.Session
	codec   pg.Codec
	// needsTypes is set for a client that can send a parameter only if it is told its type.
	needsTypes bool
	// end ends the session, with the cause that the client is told.
	end context.CancelCauseFunc

	statements map[string]*prepared
	portals    map[string]*portal
	running    *execution
	work       atomic.Pointer[work] // nil while the session waits for its client
	// skipping is set from an error in the extended protocol until the next Sync.
	skipping bool
}

func (c *conn) attach(socket net.Conn, in io.Reader, limit int) {
	c.socket, c.backend = socket, pgproto3.NewBackend(in, socket)
	c.backend.SetMaxBodyLen(limit)
}

func (s *Server) serve(node context.Context, socket net.Conn) {
	ctx, end := context.WithCancelCause(context.WithoutCancel(node))
	defer end(nil)
	defer context.AfterFunc(node, func() { end(pg.Shutdown.Errorf("this node is stopping: connect to another")) })()
	// A write to a client that has stopped reading must not hold the node up.
	var written atomic.Bool
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(farewellLimit, func() {
			if !written.Load() {
				_ = socket.Close()
			}
		})
	})()

	c := &conn{server: s, end: end, statements: map[string]*prepared{}, portals: map[string]*portal{}}
	c.host, _, _ = net.SplitHostPort(socket.RemoteAddr().String()) // it has both
	c.attach(socket, socket, maxLoginMessage)
	err := c.converse(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errGone) {
		c.sendError("FATAL", err)
	}
	c.flush()
	if tcp, ok := socket.(*net.TCPConn); ok && c.key != nil && c.socket.(*tls.Conn).CloseWrite() == nil {
		written.Store(true)
		linger(node, tcp)
	}
	_ = c.socket.Close() // TLS's own farewell, without which libpq fails a cancel request
}

func (c *conn) converse(ctx context.Context) (err error) {
	defer func() {
		if raised := recover(); raised != nil { // one session's bug must not stop the node's jobs
			slog.Error("SQL session crashed", "panic", raised, "stack", string(debug.Stack()))
			err = pg.Internal.Errorf("internal error: %v", raised)
		}
	}()
	_ = c.socket.SetDeadline(monotonic.Now().Add(loginLimit)) // fails only on a closed connection
	if err := c.login(ctx); err != nil {
		return err
	}
	key, err := c.server.register(c)
	if err != nil {
		return err
	}
	defer c.server.unregister(c)
	defer func() {
		c.closePortals()
		_ = c.session.Keep(0) // less is never refused
	}()
	c.codec = pg.NewCodec()
	c.backend.Send(key)
	c.ready(ctx)

	// Reading goes on during a statement, which thus ends if its client does.
	_ = c.socket.SetReadDeadline(time.Time{})
	in := readAhead(ctx, c.socket, func() { c.end(errGone) }, c.rest)
	c.attach(c.socket, in, maxMessage)
	go c.watchAccount(ctx)

	for ctx.Err() == nil {
		message, err := c.backend.Receive()
		if _, ok := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); ok {
			c.sendError("FATAL", pg.LimitExceeded.Errorf("a statement or its parameters may have at most %d bytes", maxMessage))
			c.flush()
			c.drain(in)
			return nil
		} else if err != nil {
			return pg.ProtocolViolation.Errorf("%v", err)
		}
		if _, ok := message.(*pgproto3.Terminate); ok {
			break
		}
		c.handle(ctx, message)
	}
	return nil
}

// drain discards what the client sends until it pauses. One client reads no error until it has sent all, and another reports none until the connection closes.
func (c *conn) drain(in io.Reader) {
	discarded := make([]byte, flushBytes)
	for began := monotonic.Now(); time.Since(began) < loginLimit; {
		_ = c.socket.SetReadDeadline(monotonic.Now().Add(farewellLimit)) // fails only on a closed connection
		if _, err := in.Read(discarded); err != nil {
			return
		}
	}
}

// watchAccount ends the session when its user is removed. An idle session
// outlasts an outage of the catalog.
func (c *conn) watchAccount(ctx context.Context) {
	for ctx.Err() == nil {
		guarded, stop := c.server.Users.Guard(ctx, c.account.Name, c.account.Serial)
		<-guarded.Done()
		if stop(); errors.Is(context.Cause(guarded), errs.Denied) {
			c.end(pg.BadAuthorization.Errorf("%v", context.Cause(guarded)))
		}
	}
}

func (c *conn) handle(ctx context.Context, message pgproto3.FrontendMessage) {
	c.busy(ctx)
	if _, ok := message.(*pgproto3.Sync); ok {
		c.skipping = false
		c.ready(ctx)
		return
	}
	if c.skipping {
		return
	}
	_, simple := message.(*pgproto3.Query)
	if err := c.dispatch(ctx, message); err != nil && ctx.Err() == nil {
		c.session.Fail()
		c.sendError("ERROR", err)
		c.skipping = !simple
		c.flush()
	}
	if simple && ctx.Err() == nil {
		c.ready(ctx)
	}
}

func (c *conn) dispatch(ctx context.Context, message pgproto3.FrontendMessage) (err error) {
	defer pg.Catch(&err)
	switch m := message.(type) {
	case *pgproto3.Query:
		return c.query(ctx, m.String)
	case *pgproto3.Parse:
		return c.parse(ctx, m)
	case *pgproto3.Bind:
		return c.bind(m)
	case *pgproto3.Describe:
		c.describe(m)
	case *pgproto3.Execute:
		reply, err := c.execute(ctx, c.portal(m.Portal), int64(m.MaxRows))
		if err != nil {
			return err
		}
		c.send(reply, 0)
	case *pgproto3.Close:
		if m.ObjectType == 'S' {
			delete(c.statements, m.Name)
		} else {
			c.closePortal(m.Name)
		}
		c.send(&pgproto3.CloseComplete{}, 0)
	case *pgproto3.Flush:
		c.flush()
	default:
		c.end(pg.ProtocolViolation.Errorf("messages of type %T are not supported", m))
	}
	return nil
}

// send queues a message that carries about size bytes.
func (c *conn) send(message pgproto3.BackendMessage, size int) {
	const framing = 16
	c.backend.Send(message)
	if c.unsent += size + framing; c.unsent >= flushBytes {
		c.flush()
	}
}

func (c *conn) flush() {
	_ = c.socket.SetWriteDeadline(monotonic.Now().Add(stallLimit)) // fails only on a closed connection
	if c.unsent = 0; c.backend.Flush() != nil {
		c.end(errGone)
	}
}

// commit makes the drops of the statements that were sent together, unless they are in a transaction block.
func (c *conn) commit(ctx context.Context) (err error) {
	if statement := c.session.Sync(); statement != nil {
		_, err = c.execute(ctx, &portal{statement: statement}, 0)
	}
	return err
}

func (c *conn) ready(ctx context.Context) {
	if err := c.commit(ctx); err != nil {
		c.sendError("ERROR", err)
	}
	if c.session.State() == 'I' {
		c.closePortals()
	}
	_ = c.keep() // which is less than it was, and so is not refused
	c.rest()
	c.backend.Send(&pgproto3.ReadyForQuery{TxStatus: c.session.State()})
	c.flush()
}

func (c *conn) sendError(severity string, err error) {
	e := pg.ErrorOf(err)
	c.backend.Send(&pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: string(e.Code), Message: e.Message, Position: int32(e.Position),
	})
}

// Notify implements sql.Client.
func (c *conn) Notify(code pg.Code, message string) {
	severity := "NOTICE"
	if code != pg.Success {
		severity = "WARNING"
	}
	c.backend.Send(&pgproto3.NoticeResponse{Severity: severity, SeverityUnlocalized: severity, Code: string(code), Message: message})
	c.flush()
}

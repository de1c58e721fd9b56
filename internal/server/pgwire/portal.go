package pgwire

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// portal is a statement with its parameters, whose rows can be fetched in parts.
type portal struct {
	statement *sql.Statement
	params    []any
	formats   formats
	size      int64      // of the statement, which may be closed first, and the parameters
	execution *execution // nil until the first fetch
}

// execution is a statement under way. It gives up its engine and its versions as
// soon as its context ends, even if the client never fetches again.
type execution struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	began  time.Time
	// release gives up what the statement holds. It waits for a fetch to return.
	release func()

	mu    sync.Mutex // held during a fetch
	next  func() ([]any, error, bool)
	ended bool
}

func (c *conn) portal(name string) *portal {
	if c.portals[name] == nil {
		pg.NoPortal.Raise("portal %.40q does not exist", name)
	}
	return c.portals[name]
}

func (c *conn) closePortal(name string) {
	if p := c.portals[name]; p != nil && p.execution != nil {
		p.execution.cancel(nil)
		p.execution.release() // now, so that the next statement does not find it open
	}
	delete(c.portals, name)
}

func (c *conn) closePortals() {
	for name := range c.portals {
		c.closePortal(name)
	}
}

// CloseIdle implements sql.Client.
func (c *conn) CloseIdle() {
	for name, p := range c.portals {
		if p.execution != c.running {
			c.closePortal(name)
		}
	}
}

func (c *conn) start(ctx context.Context, p *portal) *execution {
	ctx, unguard := c.server.Users.Guard(ctx, c.account.Name, c.account.Serial)
	ctx, unlimit := c.session.Limit(ctx, p.statement)
	e := &execution{began: monotonic.Now()}
	e.ctx, e.cancel = context.WithCancelCause(ctx)
	var stop func()
	e.next, stop = iter.Pull2(c.session.Run(e.ctx, p.statement, p.params))
	e.release = sync.OnceFunc(func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		stop()
		unlimit()
		unguard()
	})
	context.AfterFunc(e.ctx, e.release)
	return e
}

// execute sends a portal's next rows: at most limit, unless that is 0. It returns the message that must follow them.
func (c *conn) execute(ctx context.Context, p *portal, limit int64) (pgproto3.BackendMessage, error) {
	if p.statement == nil {
		return &pgproto3.EmptyQueryResponse{}, nil
	}
	work := c.busy(ctx)
	if work.Err() != nil {
		return nil, context.Cause(work)
	}
	if p.execution == nil {
		p.execution = c.start(ctx, p)
	} else if c.session.State() == 'E' {
		return nil, sql.ErrAborted
	}
	e := p.execution
	defer context.AfterFunc(work, func() { e.cancel(context.Cause(work)) })()
	c.running = e
	defer func() { c.running = nil }()
	var rows int64
	var err error
	if !e.ended {
		if _, err = c.server.Users.Await(e.ctx, c.account.Name, c.account.Serial); err == nil {
			rows, err = c.fetch(p, limit)
		}
	}
	if err != nil && e.ctx.Err() != nil && pg.ErrorOf(err).Code != pg.InDoubt {
		err = context.Cause(e.ctx)
	}
	if err == nil && !e.ended {
		return &pgproto3.PortalSuspended{}, nil
	}
	e.cancel(err)
	slog.Debug("statement", "user", c.account.Name, "command", p.statement.Tag, "seconds", time.Since(e.began).Seconds(), "error", err)
	tag := []byte(p.statement.Tag)
	if p.statement.Tag == "SELECT" {
		tag = fmt.Append(tag, " ", rows)
	}
	return &pgproto3.CommandComplete{CommandTag: tag}, err
}

func (c *conn) fetch(p *portal, limit int64) (rows int64, err error) {
	e := p.execution
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() != nil { // its rows have been stopped, and have not ended
		return 0, e.ctx.Err()
	}
	message, buffer := pgproto3.DataRow{Values: make([][]byte, len(p.statement.Columns))}, []byte{}
	for ; limit == 0 || rows < limit; rows++ {
		row, err, ok := e.next()
		if e.ended = !ok; e.ended || err != nil {
			return rows, err
		}
		buffer = buffer[:0]
		for i, value := range row {
			at, typ := len(buffer), p.statement.Columns[i].Type
			switch {
			case value == nil:
				message.Values[i] = nil
				continue
			case p.formats.of(i) == pgproto3.TextFormat:
				buffer = append(buffer, typ.Format(value)...)
			default:
				if buffer, err = c.codec.Append(buffer, typ, value); err != nil {
					return rows, err
				}
			}
			message.Values[i] = buffer[at:]
		}
		c.send(&message, len(buffer))
	}
	return rows, nil
}

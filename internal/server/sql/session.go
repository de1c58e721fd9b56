package sql

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Database is the name of the one database.
const Database = "chirpdb"

// serverVersion is that of the PostgreSQL whose answers ours are compared with.
const serverVersion, serverVersionNumber = "15.0", "150000"

// The states of a session, as the protocol spells them.
const (
	idle    = 'I'
	inBlock = 'T'
	failed  = 'E'
)

// ErrAborted refuses work in a transaction block that has had an error.
var ErrAborted = pg.FailedTransaction.Errorf("current transaction is aborted, commands ignored until end of transaction block")

// Client is a session's way to its connection.
type Client interface {
	// Notify sends a notice at once. A code other than pg.Success makes it a warning.
	Notify(code pg.Code, message string)
	// Deallocate forgets a prepared statement, or all of them for "".
	Deallocate(name string) error
	// CloseIdle closes every portal but the one that is running.
	CloseIdle()
	// Confirm returns nil once the client's end of the connection has proved to be open, at some time since the call.
	Confirm(ctx context.Context) error
}

// Session is one user's connection. It is for one goroutine at a time.
//
// Drivers open transaction blocks unasked, so they are accepted, though each
// statement sees the latest state and a job commits by itself. What would lose
// data if it could not be rolled back, DROP SIGNAL, waits for the COMMIT.
type Session struct {
	*Service
	caller api.Caller
	client Client

	timeout  time.Duration
	settings map[string]string // those that have been set
	initial  map[string]string // those given on connecting, to which RESET returns
	block    block
	// open counts the SELECTs that have begun and not ended. A result's time limit ends it on another goroutine.
	open atomic.Int32
	// kept is the memory of the statements, and of the rows that the latest has read to act on.
	kept struct{ statements, rows int64 }
}

// block is the state of a transaction: a block, or statements sent together.
type block struct {
	state           byte
	readOnly, wrote bool
	drops           []version.Doomed
}

// Open starts a session.
func (s *Service) Open(caller api.Caller, client Client) *Session {
	return &Session{Service: s, caller: caller, client: client, settings: map[string]string{}, initial: map[string]string{}, block: block{state: idle}}
}

// State returns the letter that says whether the session is in a transaction block.
func (s *Session) State() byte { return s.block.state }

// Fail notes that the client has been sent an error.
func (s *Session) Fail() {
	if s.block.state == inBlock {
		s.block.state = failed
	}
	s.block.drops = nil
}

// Sync ends the transaction of statements that the client has sent together, unless they are in a
// transaction block. It returns the statement that commits their drops, if they made any, and else nil.
func (s *Session) Sync() *Statement {
	if s.block.state != idle {
		return nil
	}
	drops := s.block.drops
	if s.block = (block{state: idle}); len(drops) == 0 {
		return nil
	}
	return command("COMMIT", func(ctx context.Context) error { return s.drop(ctx, drops) })
}

func (s *Session) commit(ctx context.Context) error {
	drops := s.block.drops
	if s.block = (block{state: idle}); len(drops) == 0 {
		return nil
	}
	return s.drop(ctx, drops)
}

func (s *Session) drop(ctx context.Context, drops []version.Doomed) error {
	if err := s.client.Confirm(ctx); err != nil { // the COMMIT itself may be late
		return err
	}
	err := s.Store.DropTogether(ctx, s.caller, drops)
	for i := 0; err == nil && i < len(drops); i++ {
		slog.Info("signal dropped by SQL", "user", s.caller.Name, "signal", drops[i].String(), "purge", drops[i].Purge)
	}
	return doubted(ctx, err, "its drops may or may not have been made: look in the view versions")
}

// doubted gives the code InDoubt to a change that was broken off, or lost the catalog. Any other would mean that it was not made.
func doubted(ctx context.Context, err error, doubt string) error {
	if err != nil && (ctx.Err() != nil || errors.Is(err, errs.Unavailable)) && pg.ErrorOf(err).Code != pg.InDoubt {
		return pg.InDoubt.Errorf("the statement was broken off (%v), so %s", cmp.Or(context.Cause(ctx), err), doubt)
	}
	return err
}

// Limit returns a context that ends when a statement has had its time.
func (s *Session) Limit(ctx context.Context, statement *Statement) (context.Context, context.CancelFunc) {
	limit := s.timeout
	if statement.Tag == "SELECT" && (limit == 0 || limit > maxQueryTime) {
		limit = maxQueryTime
	}
	if limit == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, limit, pg.Cancelled.Errorf("canceling statement due to statement timeout (%s)", limit))
}

// Run yields a statement's rows. If ctx ends with a cause of code pg.Cancelled,
// a job that the statement awaits is cancelled too.
func (s *Session) Run(ctx context.Context, statement *Statement, params []any) query.Rows {
	refusal := s.Keep(s.kept.statements)
	switch b := s.block; {
	case statement.ends:
	case b.state == failed:
		refusal = ErrAborted
	case b.readOnly && statement.writes:
		refusal = pg.ReadOnly.Errorf("cannot execute %s in a read-only transaction", statement.Tag)
	case b.drops != nil && !slices.Contains([]string{dropTag, "BEGIN", "DEALLOCATE"}, statement.Tag):
		refusal = pg.InTransaction.Errorf("only other drops may follow DROP SIGNAL in a transaction, so nothing is dropped: put COMMIT after it")
	}
	if refusal != nil {
		return produce(func(emitter) error { return refusal })
	}
	return statement.run(s.acting(ctx), params)
}

// acting returns a context whose changes are recorded as this session's, and whose steps take its user's turns.
func (s *Session) acting(ctx context.Context) context.Context {
	return event.By(s.Shares.Visit(ctx, s.caller.Name), event.Actor{User: s.caller.Name, Via: "sql", Now: s.Now})
}

// command makes a statement that takes no parameters and returns no rows.
func command(tag string, do func(ctx context.Context) error) *Statement {
	return &Statement{Tag: tag, run: func(ctx context.Context, _ []any) query.Rows {
		return produce(func(emitter) error { return do(ctx) })
	}}
}

// transactionModes reads the rest of a statement, and returns the value that it gives to readOnlySetting, if any.
func (p *parser) transactionModes() (readOnly string) {
	for p.Peek(0).Kind != pg.End {
		switch {
		case p.Accept("read", "only"):
			readOnly = "on"
		case p.Accept("read", "write"):
			readOnly = "off"
		case p.Accept("isolation", "level", "read", "committed"), p.Accept(","):
		default:
			p.Fail(pg.Unsupported, "the only isolation level is READ COMMITTED: name a version, as in 'NAME@3', to read the same data twice")
		}
	}
	return readOnly
}

func (p *parser) begin() *Statement {
	p.OneOf("transaction", "work")
	readOnly := p.transactionModes() == "on"
	return command("BEGIN", func(context.Context) error {
		if p.block.state == idle {
			p.block.state = inBlock
		}
		p.block.readOnly = p.block.readOnly || readOnly // also within a block
		return nil
	})
}

func (p *parser) end(commit bool) (statement *Statement) {
	p.OneOf("transaction", "work")
	statement = command("ROLLBACK", func(ctx context.Context) error {
		if commit && p.block.state != failed {
			statement.Tag = "COMMIT"
			return p.commit(ctx)
		}
		if p.block.wrote {
			p.client.Notify(pg.Warning, "jobs, cancellations and moves commit by themselves, and have not been undone")
		}
		p.block, statement.Tag = block{state: idle}, "ROLLBACK"
		return nil
	})
	statement.ends = true
	return statement
}

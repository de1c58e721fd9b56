// Package sql gives statements their meaning. Jobs and definitions are calls of
// the services that the HTTP API calls too, and SELECT reads the views and the
// table functions defined here. Package pgwire carries them to and from clients.
package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/job/service"
	"github.com/kestrel-ridge/chirpdb/internal/server/scan"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

// maxQueryTime bounds a SELECT, whatever statement_timeout says.
const maxQueryTime = 10 * time.Minute

// Config is what statements act on.
type Config struct {
	Store    *store.Store
	Jobs     *service.Service
	Scanner  *scan.Scanner
	Nodes    func() []api.Node
	Now      func() time.Time
	Users    func(context.Context) ([]api.User, error)
	Accounts *user.Registry
	Usage    func(context.Context) ([]api.Usage, error)
	// Shares are the node's, which its HTTP API uses too. If nil, SQL has its own.
	Shares *priority.Shares
	// SetQuota refuses a user who does not exist.
	SetQuota func(context.Context, api.Caller, api.Quota) (api.Quota, error)
	// Maintain puts a node under maintenance, and EndMaintenance ends that.
	Maintain       func(ctx context.Context, node int, m api.Maintenance) error
	EndMaintenance func(ctx context.Context, node int) error
	// Machines asks the nodes about themselves.
	Machines func(context.Context) []api.Machine
	// Memory is the budget of the node's jobs, from which statements take theirs as they
	// need it. SetAside takes bytes from the jobs, or gives them back if they are negative.
	Memory   int64
	SetAside func(bytes int64)
}

// Service is SQL on one node.
type Service struct {
	Config
	queries, further, paced, preparing, keeping *quota
	room                                        *room
}

// New returns the service.
func New(c Config) *Service {
	c.Shares = cmp.Or(c.Shares, new(priority.Shares))
	// Jobs can give up half of their budget at any time, by spilling tiles.
	kept := max(c.Memory/8, leastKept)
	return &Service{
		Config: c, queries: newQuota(maxQueries), further: newQuota(maxFurther), paced: newQuota(maxPaced),
		preparing: newQuota(maxPreparing), keeping: newQuota(kept), room: newRoom(c.Memory/2-kept, c.SetAside),
	}
}

// Statement is a parsed statement of one session.
type Statement struct {
	Params []pg.Type
	// Loose lists the parameters of no declared type that may have values of several. Run takes
	// these as a string, if the client sends text. Params has the usual type, for one that must be told.
	Loose   []int
	Columns []pg.Column // nil if it returns no rows
	// Tag names the command to the client, once it has run.
	Tag string
	// Size is about how much memory it keeps, apart from its text.
	Size int64

	run func(ctx context.Context, params []any) query.Rows
	// ends marks COMMIT and ROLLBACK, and writes whatever changes the cluster.
	ends, writes bool
}

// maxTogether bounds the statements in one text.
const maxTogether = 1000

// Prepare parses the statements in a text, and adds their Size to what the session keeps.
// params are the types that the client declares.
func (s *Session) Prepare(ctx context.Context, text string, params []pg.Type) (statements []*Statement, _ error) {
	ctx, cancel := s.Limit(ctx, &Statement{Tag: "SELECT"})
	defer cancel()
	if err := s.preparing.await(ctx, s.caller.Name); err != nil {
		return nil, err
	}
	defer s.preparing.give(s.caller.Name, 1)
	all, err := pg.Split(text)
	if err != nil {
		return nil, err
	} else if len(all) > maxTogether {
		return nil, pg.LimitExceeded.Errorf("a query has at most %d statements", maxTogether)
	}
	for _, tokens := range all {
		statement, err := s.prepare(ctx, tokens, slices.Clone(params))
		if err != nil {
			return nil, err
		}
		if err := s.Keep(s.kept.statements + statement.Size); err != nil {
			return nil, err
		}
		statements = append(statements, statement)
	}
	return statements, nil
}

func (s *Session) prepare(ctx context.Context, tokens *pg.Tokens, params []pg.Type) (_ *Statement, err error) {
	if query.Starts(tokens) {
		return s.prepareSelect(ctx, tokens, params)
	}
	defer pg.Catch(&err)
	p := &parser{Tokens: tokens, Session: s, parsing: ctx, params: params}
	statement := p.statement()
	p.ExpectEnd()
	statement.Loose = p.loose
	statement.Size = 3*tokens.Size() + p.querySize + 8*int64(len(p.params)) // a token may become a term
	for _, typ := range p.params {
		if typ == pg.Unknown {
			typ = pg.Text
		}
		statement.Params = append(statement.Params, typ)
	}
	return statement, nil
}

func (s *Session) schema() query.Schema {
	return query.Schema{Tables: tables(), Now: s.Now, Constants: map[string]string{
		"version":      "PostgreSQL " + serverVersion + " (ChirpDB)",
		"current_user": s.caller.Name, "session_user": s.caller.Name, "user": s.caller.Name,
		"current_schema": "public", "current_database": Database,
		"pg_advisory_unlock_all": "", // asyncpg's pool calls it; there are no locks to give up
	}}
}

func (s *Session) prepareSelect(ctx context.Context, tokens *pg.Tokens, params []pg.Type) (*Statement, error) {
	q, err := query.Compile(ctx, tokens, params, s.schema())
	if err != nil {
		return nil, err
	}
	run := func(ctx context.Context, params []any) query.Rows { return s.selectRows(ctx, q, params) }
	return &Statement{Params: q.Params, Columns: q.Columns, Tag: "SELECT", Size: q.Size(), run: run}, nil
}

func (s *Session) selectRows(ctx context.Context, q *query.Query, params []any) query.Rows {
	return produce(func(emit emitter) error {
		turn, err := s.takeTurn(ctx)
		if err != nil {
			return err
		}
		defer turn.end()
		emit = turn.watch(emit)
		memory := &share{room: s.room}
		defer memory.release()
		grow := func(bytes int64) error { return memory.grow(ctx, bytes, s.open.Load() == 1) }
		r := newReader(ctx, s)
		defer r.close()
		for row, err := range q.Run(ctx, params, r.rows, grow) {
			if err != nil || !memory.emit(emit, row) {
				return err
			}
		}
		return nil
	})
}

// emitter takes a row, and reports whether more are wanted.
type emitter func(row ...any) bool

// produce makes rows of what a function emits, and of the error that it returns
// or raises.
func produce(f func(emit emitter) error) query.Rows {
	return func(yield func([]any, error) bool) {
		wanted := true
		err := func() (err error) {
			defer pg.Catch(&err)
			return f(func(row ...any) bool {
				wanted = wanted && yield(row, nil)
				return wanted
			})
		}()
		if err != nil && wanted {
			yield(nil, err)
		}
	}
}

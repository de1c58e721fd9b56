package sql

import (
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// parser reads the statements that are not queries.
type parser struct {
	*pg.Tokens
	*Session
	// parsing ends once the statement has been read. Each run of it has a context of its own.
	parsing context.Context
	params  []pg.Type
	loose   []int // see Statement
	// querySize is the memory of the query in it, if it has one.
	querySize int64
}

// Fail raises an error at the next token.
func (p *parser) Fail(code pg.Code, format string, args ...any) { p.Tokens.Fail(code, format, args...) }

var ops = []string{string(recipe.Dedisperse), string(recipe.Search), string(recipe.Filter), string(recipe.FFT), string(recipe.IFFT)}

func (p *parser) statement() *Statement {
	if op := p.OneOf(ops...); op != "" {
		return p.job(op)
	}
	switch {
	case p.Accept("explain"):
		return p.explain()
	case p.Accept("alter", "user"):
		return p.alterUser()
	case p.Accept("create", "project"):
		return p.createProject()
	case p.Accept("alter", "project"):
		return p.alterProject()
	case p.Accept("drop", "project"):
		return p.dropProject()
	case p.Accept("alter", "node"):
		return p.alterNode()
	case p.Accept("alter", "cluster"):
		return p.alterCluster()
	case p.Accept("alter"):
		return p.alter()
	case p.Accept("drop"):
		return p.drop()
	case p.Accept("undrop", "found"):
		return p.bringBack()
	case p.Accept("undrop"):
		return p.undrop()
	case p.Accept("join"):
		return p.join()
	case p.Accept("extract"):
		return p.extract()
	case p.Accept("cancel"):
		return p.cancel()
	case p.Accept("wait"):
		return p.wait()
	case p.Accept("begin"), p.Accept("start", "transaction"):
		return p.begin()
	case p.Accept("commit"), p.Accept("end"):
		return p.end(true)
	case p.Accept("rollback"), p.Accept("abort"):
		return p.end(false)
	case p.Sees("savepoint"), p.Sees("release"):
		// Drivers send these unasked. There is no ROLLBACK TO, so they need not be kept.
		tag := strings.ToUpper(p.Next().Text)
		p.Accept("savepoint")
		p.Name()
		return command(tag, func(context.Context) error { return nil })
	case p.Accept("rollback", "to"):
		p.Fail(pg.Unsupported, "ROLLBACK TO is not supported: roll back the whole transaction")
	case p.Accept("set"):
		return p.set()
	case p.Accept("reset"):
		return p.reset("RESET")
	case p.Accept("discard"):
		return p.reset("DISCARD ALL")
	case p.Accept("close", "all"): // asyncpg's pool sends these two when it takes a connection back
		return command("CLOSE CURSOR ALL", func(context.Context) error {
			p.client.CloseIdle()
			return nil
		})
	case p.Accept("unlisten", "*"): // there is no LISTEN
		return command("UNLISTEN", func(context.Context) error { return nil })
	case p.Accept("show"):
		return p.show()
	case p.Accept("deallocate"):
		name := ""
		if p.Accept("prepare"); !p.Accept("all") {
			name = p.Name()
		}
		return command("DEALLOCATE", func(context.Context) error { return p.client.Deallocate(name) })
	}
	const known = "SELECT, DEDISPERSE, SEARCH, FILTER, FFT, IFFT, EXPLAIN, ALTER SIGNAL, DROP SIGNAL, CANCEL JOB or WAIT FOR JOB"
	if slices.ContainsFunc(strings.Fields("insert update delete create copy declare prepare grant truncate vacuum"), p.Peek(0).Is) {
		p.Fail(pg.Unsupported, "%s is not supported: the statements are %s", strings.ToUpper(p.Peek(0).Text), known)
	}
	p.Unexpected(known)
	return nil
}

// action makes a statement of a function.
func (p *parser) action(tag string, columns []pg.Column, do func(ctx context.Context, params []any, emit emitter) error) *Statement {
	return &Statement{Tag: tag, Columns: columns, run: func(ctx context.Context, params []any) query.Rows {
		return produce(func(emit emitter) error { return do(ctx, params, emit) })
	}}
}

// change makes a statement that commits by itself, and whose outcome a view shows. do may return a notice of that.
func (p *parser) change(tag, view string, do func(ctx context.Context, params []any) (notice string, err error)) *Statement {
	statement := p.action(tag, nil, func(ctx context.Context, params []any, _ emitter) error {
		var notice string
		err := p.inTurn(ctx, func(ctx context.Context) (err error) {
			notice, err = do(ctx, params)
			return err
		})
		if err != nil {
			return doubted(ctx, err, "the change may or may not have been made: look in the view "+view)
		}
		p.block.wrote = true
		if notice != "" {
			p.client.Notify(pg.Success, notice)
		}
		return nil
	})
	statement.writes = true
	return statement
}

// administer is change for administrators.
func (p *parser) administer(tag, view string, do func(ctx context.Context, params []any) error) *Statement {
	return p.change(tag, view, func(ctx context.Context, params []any) (string, error) {
		if err := p.caller.MustBeAdmin(); err != nil {
			return "", err
		}
		return "", do(ctx, params)
	})
}

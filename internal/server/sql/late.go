package sql

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// A cut can hold up a statement until its user has closed the session, and gone on through another node. An HTTP call
// has the revision that its client had read, by which it spares all later work. A statement has none, so it is given one here.

// asOfNow returns the context for a change, with a revision as its catalog.Seen.
//
// Invariant: the client still had its connection open after that revision was committed.
func (s *Session) asOfNow(ctx context.Context) (context.Context, error) {
	now, err := s.Store.ReadingNow(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.client.Confirm(ctx); err != nil {
		return nil, err
	}
	return catalog.AsOf(ctx, catalog.ReadsAt(now)), nil
}

// mostOvertaken bounds the tries of a change that later ones keep overtaking.
const mostOvertaken = 20

// inTurn makes a change as of now. If that is overtaken while its client is still there, it tries again, as a client of HTTP would.
func (s *Session) inTurn(ctx context.Context, change func(context.Context) error) error {
	for try := 1; ; try++ {
		now, err := s.asOfNow(ctx)
		if err == nil {
			err = change(now)
		}
		if !errors.Is(err, catalog.ErrOvertaken) || try == mostOvertaken {
			return err
		}
	}
}

// writing marks a statement as one that changes something, and has it run as of now.
func (s *Session) writing(statement *Statement) *Statement {
	run := statement.run
	statement.writes = true
	statement.run = func(ctx context.Context, params []any) query.Rows {
		return func(yield func([]any, error) bool) {
			now, err := s.asOfNow(ctx)
			if err != nil {
				yield(nil, err)
				return
			}
			run(now, params)(yield)
		}
	}
	return statement
}

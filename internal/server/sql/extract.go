package sql

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

func extractOptions(r *api.ExtractRequest) options {
	return options{"from": (*instant)(&r.From), "duration": (*positive)(&r.Duration), "dm": &r.DM, "reference": (*numberOrWord)(&r.Reference), "into": &r.Into}
}

var extractColumns = columns[api.Signal]{
	text("signal", func(s api.Signal) string { return s.Name }),
	integer("version", func(s api.Signal) int64 { return s.Version }),
	text("start_exact", func(s api.Signal) string { return s.Start.String() }),
	integer("samples", func(s api.Signal) int64 { return s.Samples }),
	integer("bytes", func(s api.Signal) int64 { return s.Bytes }),
}

// extract takes NAME or (QUERY), and then [WITH (...)] [INTO NAME], or the other way round. A query's further columns are options for its rows.
func (p *parser) extract() *Statement {
	inputs, model := p.subject(p.signalName), extractOptions(new(api.ExtractRequest))
	for _, name := range inputs.others() {
		if model[name] == nil {
			p.Fail(pg.Syntax, "the column %s means nothing here: after the names, select only version, from, duration, dm, reference and into", name)
		}
	}
	delete(model, "into") // which is a clause of its own
	set, into := p.withAndInto(model)
	return p.writing(p.action("EXTRACT", extractColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		rows, err := p.rowsOf(ctx, inputs, params)
		if err != nil {
			return err
		}
		requests := make([]api.ExtractRequest, len(rows))
		for i, row := range rows {
			r := &requests[i]
			r.Input, r.Into = row.name, into(params)
			set(params, extractOptions(r))
			for name, text := range row.others {
				assign(extractOptions(r)[name], text)
			}
			if err := inputs.checkCutOut(recipe.Selection{From: r.From, Duration: r.Duration}); err != nil {
				return err
			}
		}
		made, err := p.extractAll(ctx, requests)
		for i := 0; err == nil && i < len(made); i++ {
			emit(extractColumns.row(made[i])...)
		}
		return err
	}))
}

// extractAll goes on past a refusal, and then fails. The same statement again makes only what is missing.
func (s *Session) extractAll(ctx context.Context, requests []api.ExtractRequest) (made []api.Signal, _ error) {
	var first error
	for _, r := range requests {
		ref, err := s.Store.Extract(ctx, s.caller, r)
		var sig api.Signal
		if err == nil {
			s.block.wrote = true
			sig, err = s.Store.Describe(ctx, ref)
		}
		if err == nil {
			sig, err = access.NewViewer(s.Store, s.caller).Signal(ctx, sig)
		}
		switch {
		case err == nil:
			sig.Header = nil // which is most of its memory
			made = append(made, sig)
		case ctx.Err() != nil || errs.From(err).Kind == errs.Unavailable:
			return nil, doubted(ctx, err, "some extracts may have been made: run the statement again for the rest")
		case first == nil:
			first = err
		}
	}
	if first != nil && len(requests) > 1 {
		return nil, fmt.Errorf("%d of %d extracts were not made, the first since %w", len(requests)-len(made), len(requests), first)
	}
	return made, first
}

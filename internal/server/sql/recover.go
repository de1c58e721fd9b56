package sql

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func (p *parser) undrop() *Statement {
	p.Expect("signal")
	name, into := p.signalName(), term(func([]any) string { return "" })
	if p.Accept("into") {
		into = p.signalName()
	}
	return p.change("UNDROP SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
		back, err := p.Store.Undrop(ctx, p.caller, name(params), into(params))
		return fmt.Sprintf("versions %v of %s are back", back.Versions, back.Name), err
	})
}

func (p *parser) closeIngest(ctx context.Context, name string, discard bool) (string, error) {
	ref, err := signal.ParseRef(name)
	if err != nil {
		return "", err
	}
	closed, err := p.Store.CloseIngest(ctx, p.caller, api.CloseIngest{Ref: ref, Saved: !discard, Prefix: discard, Discard: discard})
	return fmt.Sprintf("%s is closed with %d samples, of which %d never came and are gaps; %d were discarded", closed.Ref(), closed.Samples, closed.Missing, closed.Discarded), err
}

func (p *parser) acceptLoss(ctx context.Context, name string) (string, error) {
	info, err := p.Store.AcceptLoss(ctx, p.caller, name)
	return fmt.Sprintf("%s can be read whole, and has %d samples in gaps", info.Ref(), info.GapSamples), err
}

func trashView() *view {
	return newView(query.Table{Name: "trash"}, signalColumns(), func(r *reader, _ query.Request, each func(api.Signal) bool) error {
		return r.list(api.ListRequest{Trash: true}, each)
	})
}

package sql

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const dropTag = "DROP SIGNAL"

func (p *parser) alter() *Statement {
	p.Expect("signal")
	name := p.signalName()
	if p.Accept("close") {
		discard := !p.Accept("with", "gaps") && p.Accept("discard")
		return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
			return p.closeIngest(ctx, name(params), discard)
		})
	} else if p.Accept("amend") {
		return p.amend(name)
	} else if p.Accept("accept", "loss") {
		return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) { return p.acceptLoss(ctx, name(params)) })
	} else if p.Accept("seal") {
		return p.seal(name)
	}
	if p.Expect("set"); p.Sees("(") {
		return p.setTerms(name)
	}
	p.Expect("distributed", "by", "(")
	key := p.term(pg.Text)
	p.Expect(")")
	fields := func(d *api.Distribution) options { return options{"on_segments": &d.OnSegments, "mirrors": &d.Mirrors} }
	set := p.with(fields(new(api.Distribution)))
	return p.change("ALTER SIGNAL", "skew", func(ctx context.Context, params []any) (string, error) {
		request := api.RedistributeRequest{Signal: name(params), Distribution: api.Distribution{Key: key(params)}}
		set(params, fields(&request.Distribution))
		done, err := p.Store.Redistribute(ctx, p.caller, request)
		return fmt.Sprintf("%s: moved %s", done.Ref(), humanize.IBytes(uint64(done.MovedBytes))), err
	})
}

func (p *parser) seal(name func(params []any) string) *Statement {
	fields := func(r *api.SealRequest) options { return options{"free_spare": &r.FreeSpare} }
	set := p.with(fields(new(api.SealRequest)))
	return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
		request := api.SealRequest{Signal: name(params)}
		set(params, fields(&request))
		done, err := p.Store.Seal(ctx, p.caller, request)
		return done.Outcome(), err
	})
}

func (p *parser) drop() *Statement {
	p.Expect("signal")
	ifExists := p.Accept("if", "exists")
	names := p.namesOnly(p.subject(p.signalName))
	purge := p.Accept("purge")
	return p.writing(p.action(dropTag, nil, func(ctx context.Context, params []any, _ emitter) error {
		// The names and what they stand for are of one moment, and the commit takes nothing that has changed since.
		ctx = catalog.ReadingAt(ctx, catalog.Seen(ctx))
		rows, err := p.rowsOf(ctx, names, params)
		for i := 0; err == nil && i < len(rows); i++ {
			err = p.dropAtCommit(ctx, rows[i].name, ifExists, purge, names.reads("trash"))
		}
		return err
	}))
}

func (s *Session) dropAtCommit(ctx context.Context, ref string, ifExists, purge, fromTrash bool) error {
	doomed, mixed, err := s.Store.CanDrop(ctx, s.caller, ref, purge)
	switch {
	case ifExists && errors.Is(err, errs.NotFound):
		s.client.Notify(pg.Success, fmt.Sprintf("signal %s does not exist, skipping", ref))
		return nil
	case err != nil:
		return err
	case mixed && fromTrash:
		return errs.Invalid.Errorf("%s has versions both in the trash and outside it, and its name alone means them all: select the version too", ref)
	}
	s.block.drops = append(s.block.drops, doomed)
	if s.block.state == inBlock {
		s.client.Notify(pg.Success, ref+" will be dropped at COMMIT")
	}
	return nil
}

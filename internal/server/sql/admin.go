package sql

import (
	"context"
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// alterUser takes NAME SET QUOTA, and then a size or none.
func (p *parser) alterUser() *Statement {
	name := p.term(pg.Text)
	p.Expect("set", "quota")
	size := p.looseTerm(pg.Text)
	return p.administer("ALTER USER", "quotas", func(ctx context.Context, params []any) error {
		quota := api.Quota{Name: name(params)}
		if text := size(params); !strings.EqualFold(text, "none") {
			bytes, ok := api.ParseSize(text)
			if !ok {
				return errs.Invalid.Errorf("%.40q is not a quota: write a size such as '500GiB' or '1.5TB', or NONE", text)
			}
			quota.Bytes = &bytes
		}
		_, err := p.SetQuota(ctx, p.caller, quota)
		return err
	})
}

func quotasView() *view {
	type q = api.Quota
	return newView(query.Table{Name: "quotas"}, columns[q]{
		text("name", func(q q) string { return q.Name }),
		integer("quota_bytes", func(q q) int64 { return *q.Bytes }).unless(func(q q) bool { return q.Bytes == nil }),
		integer("used_bytes", func(q q) int64 { return q.Used }),
	}, func(r *reader, _ query.Request, each func(q) bool) error {
		users, err := r.Users(r.fixed)
		for _, user := range users {
			quota, err := r.Store.Quota(r.fixed, user.Name)
			if err != nil || !each(quota) {
				return err
			}
		}
		return err
	})
}

// bringBack takes ID INTO NAME.
func (p *parser) bringBack() *Statement {
	id := p.term(pg.Text)
	p.Expect("into")
	into := p.signalName()
	return p.change("UNDROP FOUND", "versions", func(ctx context.Context, params []any) (string, error) {
		if err := p.caller.MustBeAdmin(); err != nil {
			return "", err
		}
		made, err := p.Store.BringBack(ctx, p.caller, api.BringBackRequest{ID: id(params), Into: into(params)})
		return fmt.Sprintf("brought back %s as %s", id(params), made.Ref()), err
	})
}

func foundView() *view {
	type v = api.FoundVersion
	return newView(query.Table{Name: "lost_and_found"}, columns[v]{
		text("id", func(v v) string { return v.ID }),
		integer("missing_rows", func(v v) int64 { return v.MissingRows }),
		text("job", func(v v) string { return v.Signal.Made.Job }).unless(func(v v) bool { return v.Signal.Made == nil }),
	}.and(within(signalColumns(), func(v v) api.Signal { return v.Signal })...), func(r *reader, _ query.Request, each func(v) bool) error {
		if err := r.session.caller.MustBeAdmin(); err != nil {
			return err
		}
		found, err := r.Store.Found(r.live)
		if len(found.Unsearched) > 0 {
			r.session.client.Notify(pg.Warning, fmt.Sprintf("nodes %v may hold more: they are down, have a failed disk, or are still sorting their files", found.Unsearched))
		}
		for _, version := range found.Versions {
			if !each(version) {
				break
			}
		}
		return err
	})
}

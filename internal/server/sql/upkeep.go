package sql

import (
	"context"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func (p *parser) alterNode() *Statement {
	number, length := p.looseTerm(pg.Text), term(nil)
	cancel := p.Accept("cancel", "maintenance")
	if !cancel {
		if p.Expect("maintain"); p.Accept("for") {
			length = p.term(pg.Interval)
		}
	}
	return p.administer("ALTER NODE", "nodes", func(ctx context.Context, params []any) error {
		node, err := strconv.Atoi(number(params))
		if err != nil {
			return errs.Invalid.Errorf("%.40q is not a node's number: the view nodes lists them", number(params))
		}
		if cancel {
			return p.EndMaintenance(ctx, node)
		}
		var m api.Maintenance
		if length != nil {
			if m.Seconds = float64(pg.Interval.Parse(length(params)).(int64)) / pg.Second; m.Seconds <= 0 {
				return errs.Invalid.Errorf("maintenance must last for a positive time, such as '30m'")
			}
		}
		return p.Maintain(ctx, node, m)
	})
}

func (p *parser) alterCluster() *Statement {
	cancel := p.Accept("cancel")
	p.Expect("rebalance")
	return p.administer("ALTER CLUSTER", "rebalance", func(ctx context.Context, _ []any) error {
		_, err := p.Store.SetRebalancing(ctx, !cancel)
		return err
	})
}

func rebalanceView() *view {
	type s = api.Rebalancing
	return newView(query.Table{Name: "rebalance"}, columns[s]{
		timestamp("started", func(s s) time.Time { return s.Started }),
		boolean("running", func(s s) bool { return s.Running }),
		boolean("cancelled", func(s s) bool { return s.Cancelled }),
		integer("moved_bytes", func(s s) int64 { return s.MovedBytes }),
		integer("left_bytes", func(s s) int64 { return s.LeftBytes }),
		text("waiting", func(s s) string { return s.Waiting }).unless(func(s s) bool { return s.Waiting == "" }),
		float("spread", func(s s) float64 { return s.Spread }).unless(func(s s) bool { return s.Running || s.Cancelled }),
	}, func(r *reader, _ query.Request, each func(s) bool) error {
		state, err := r.Store.Rebalancing(r.fixed)
		if err == nil && !state.Started.IsZero() {
			each(state)
		}
		return err
	})
}

package sql

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// view is a table with the function that reads it.
type view struct {
	query.Table
	read func(r *reader, request query.Request, emit emitter) error
}

// newView makes a view of the items that read passes to each, until that is false.
func newView[T any](t query.Table, cs columns[T], read func(r *reader, request query.Request, each func(T) bool) error) *view {
	t.Columns = cs.describe()
	return &view{t, func(r *reader, request query.Request, emit emitter) error {
		var needed []int
		for i := range cs {
			if request.Needs(i) {
				needed = append(needed, i)
			}
		}
		row := make([]any, len(cs))
		return read(r, request, func(item T) bool {
			for _, i := range needed {
				row[i] = cs[i].get(item)
			}
			return emit(row...)
		})
	}}
}

func views() []*view {
	return []*view{
		signalsView(), versionsView(), headersView(), trashView(), skewView(), segmentsView(), nodesView(), jobsView(), queueView(), quotasView(), foundView(),
		rebalanceView(), projectsView(), usageView(), eventsView(), columnsView(),
		nearFunction(), rowsFunction(), samplesFunction(), statsFunction(), powerFunction(), gapsFunction(), subintsFunction(),
	}
}

// schema is made when it is first needed.
var schema struct {
	sync.Once
	tables []*query.Table
	views  map[*query.Table]*view
}

func tables() []*query.Table {
	schema.Do(func() {
		schema.views = map[*query.Table]*view{}
		for _, v := range views() {
			schema.tables, schema.views[&v.Table] = append(schema.tables, &v.Table), v
		}
	})
	return schema.tables
}

// maxOpen bounds the versions that one statement holds open.
const maxOpen = 10_000

// reader reads tables for one statement. The first table to meet a name fixes
// which version the name means, and the others then follow it.
type reader struct {
	*Service
	session *Session
	ctx     context.Context
	// latest is nil if the statement has only one table, and so nothing to agree with.
	latest map[string]int64
	open   map[signal.Ref]*read.Snapshot
}

func newReader(ctx context.Context, s *Session, severalTables bool) *reader {
	r := &reader{Service: s.Service, session: s, ctx: ctx, open: map[signal.Ref]*read.Snapshot{}}
	if severalTables {
		r.latest = map[string]int64{}
	}
	return r
}

func (r *reader) close() {
	for _, snap := range r.open {
		snap.Close()
	}
}

func (r *reader) rows(request query.Request) query.Rows {
	return produce(func(emit emitter) error { return schema.views[request.Table].read(r, request, emit) })
}

// fix takes a version for its name's latest, unless another has been taken.
func (r *reader) fix(ref signal.Ref) {
	if r.latest != nil && r.latest[ref.Name] == 0 {
		r.latest[ref.Name] = ref.Version
	}
}

// snapshot returns the version that NAME or NAME@VERSION means in this statement.
func (r *reader) snapshot(text string) (*read.Snapshot, error) {
	asked, err := signal.ParseRef(text)
	if err != nil {
		return nil, err
	}
	if asked.Version == 0 {
		asked.Version = r.latest[asked.Name]
	}
	if snap := r.open[asked]; snap != nil {
		return snap, nil
	}
	if len(r.open) >= maxOpen {
		return nil, pg.LimitExceeded.Errorf("a statement reads the rows of at most %d signals", maxOpen/2)
	}
	snap, err := r.Store.OpenFor(r.ctx, r.session.caller, asked.String())
	if err != nil {
		return nil, err
	}
	if earlier := r.open[snap.Ref()]; earlier != nil { // an open ingest may have grown since
		snap.Close()
		snap = earlier
	}
	if asked.Version == 0 {
		r.fix(snap.Ref())
	}
	r.open[asked], r.open[snap.Ref()] = snap, snap
	return snap, nil
}

// describe passes on one version, if it exists.
func (r *reader) describe(ref signal.Ref, each func(api.Signal) bool) (more bool, err error) {
	if snap := r.open[ref]; snap != nil {
		return each(snap.Signal), nil
	}
	sig, err := r.Store.Describe(r.ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return true, nil
	}
	return err == nil && each(sig), err
}

// list passes on every page of a listing. The pages start short, since a LIMIT may want only a few.
func (r *reader) list(request api.ListRequest, each func(api.Signal) bool) error {
	for request.Limit = 16; ; request.Limit = min(8*request.Limit, 1000) {
		page, err := r.Store.List(r.ctx, request)
		if err != nil {
			return fmt.Errorf("listing signals: %w", err)
		}
		for _, sig := range page.Signals {
			if !each(sig) {
				return nil
			}
		}
		if request.After = page.Next; page.Next == "" {
			return nil
		}
	}
}

// signals passes on the latest version of each name that a request may want.
func (r *reader) signals(request query.Request, each func(api.Signal) bool) error {
	fixing := func(sig api.Signal) bool {
		r.fix(sig.Ref())
		return each(sig)
	}
	if name, keyed := request.Args[0].(string); keyed {
		if signal.CheckName(name) != nil {
			return nil
		}
		_, err := r.describe(signal.Ref{Name: name, Version: r.latest[name]}, fixing)
		return err
	}
	var failure error
	err := r.list(api.ListRequest{Prefix: request.Prefix}, func(sig api.Signal) (more bool) {
		if fixed := r.latest[sig.Name]; fixed != 0 && (fixed != sig.Version || sig.Open) {
			more, failure = r.describe(signal.Ref{Name: sig.Name, Version: fixed}, each)
			return more
		}
		return fixing(sig)
	})
	return errors.Join(err, failure)
}

// versions passes on the versions that a request may want, but none made since
// the statement fixed their name's latest.
func (r *reader) versions(request query.Request, each func(api.Signal) bool) error {
	visible := func(sig api.Signal) bool {
		fixed := r.latest[sig.Name]
		return fixed != 0 && sig.Version > fixed || each(sig)
	}
	name, keyed := request.Args[0].(string)
	if keyed && signal.CheckName(name) != nil {
		return nil
	}
	if version, ok := request.Args[1].(int64); ok {
		if version < 1 {
			return nil
		}
		_, err := r.describe(signal.Ref{Name: name, Version: version}, visible)
		return err
	}
	var last signal.Ref
	more := true
	err := r.list(api.ListRequest{Name: name, Prefix: request.Prefix, Versions: true}, func(sig api.Signal) bool {
		if sig.Name != last.Name {
			r.fix(last)
		}
		last, more = sig.Ref(), visible(sig)
		return more
	})
	if more {
		r.fix(last)
	}
	return err
}

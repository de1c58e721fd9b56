package sql

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// view is a table with the function that reads it.
type view struct {
	query.Table
	read func(r *reader, request query.Request, emit emitter) error
}

// newView makes a view of the items that read passes to each, until that is false.
func newView[T any](t query.Table, cs columns[T], read func(r *reader, request query.Request, each func(T) bool) error) *view {
	return newLiveView(t, cs, func(r *reader, request query.Request, each func(T) bool) error {
		if err := r.fixRevision(); err != nil {
			return err
		}
		return read(r, request, each)
	})
}

// newLiveView is newView for what the catalog does not hold, and which can thus be read without it.
func newLiveView[T any](t query.Table, cs columns[T], read func(r *reader, request query.Request, each func(T) bool) error) *view {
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
		nearFunction(), rowsFunction(), samplesFunction(), statsFunction(), powerFunction(), gapsFunction(), subintsFunction(), pulsesFunction(), profileFunction(),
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

// reader reads tables for one statement, which sees the catalog at one revision.
type reader struct {
	*Service
	session *Session
	viewer  *access.Viewer
	// live is for samples, permissions and other nodes, and fixed for all that the catalog describes.
	live, fixed context.Context
	open        map[signal.Ref]*read.Snapshot
}

// newReader reads at the revision that ctx does, or else at the one in which the first view is read.
func newReader(ctx context.Context, s *Session) *reader {
	return &reader{Service: s.Service, session: s, viewer: access.NewViewer(s.Store, s.caller), live: catalog.ReadingAt(ctx, 0), fixed: ctx, open: map[signal.Ref]*read.Snapshot{}}
}

func (r *reader) fixRevision() (err error) {
	if catalog.ReadsAt(r.fixed) == 0 {
		r.fixed, err = r.Store.ReadingNow(r.fixed)
	}
	return err
}

func (r *reader) close() {
	for _, snap := range r.open {
		snap.Close()
	}
}

func (r *reader) rows(request query.Request) query.Rows {
	return produce(func(emit emitter) error { return schema.views[request.Table].read(r, request, emit) })
}

// snapshot returns the version that NAME or NAME@VERSION means in this statement.
func (r *reader) snapshot(text string) (*read.Snapshot, error) {
	asked, err := signal.ParseRef(text)
	if err != nil {
		return nil, err
	}
	if snap := r.open[asked]; snap != nil {
		return snap, nil
	}
	if len(r.open) >= maxOpen {
		return nil, pg.LimitExceeded.Errorf("a statement reads the rows of at most %d signals", maxOpen/2)
	}
	sig, err := r.Store.Describe(r.fixed, asked)
	if err != nil {
		return nil, err
	}
	snap := r.open[sig.Ref()]
	if snap == nil {
		if snap, err = r.Store.OpenAsDescribed(r.live, r.session.caller, sig); errors.Is(err, errs.NotFound) {
			return nil, errDropped(sig.Ref())
		} else if err != nil {
			return nil, err
		}
	}
	r.open[asked], r.open[sig.Ref()] = snap, snap
	return snap, nil
}

func errDropped(ref signal.Ref) error {
	return errs.Conflict.Errorf("%s has been dropped since this statement began: run it again", ref)
}

// describe passes on one version, if it exists.
func (r *reader) describe(ref signal.Ref, each func(api.Signal) bool) error {
	sig, err := r.Store.Describe(r.fixed, ref)
	if err == nil {
		sig, err = r.viewer.Signal(r.live, sig)
	}
	if err == nil {
		each(sig)
	} else if !errors.Is(err, errs.NotFound) {
		return err
	}
	return nil
}

// list passes on every page of a listing. The pages start short, since a LIMIT may want only a few.
func (r *reader) list(request api.ListRequest, each func(api.Signal) bool) error {
	for request.Limit = 16; ; request.Limit = min(8*request.Limit, 1000) {
		page, err := r.Store.List(r.fixed, request)
		if err != nil {
			return fmt.Errorf("listing signals: %w", err)
		}
		for _, sig := range page.Signals {
			if sig, err = r.viewer.Signal(r.live, sig); err != nil || !each(sig) {
				return err
			}
		}
		if request.After = page.Next; page.Next == "" {
			return nil
		}
	}
}

// signals passes on the latest version of each name that a request may want.
func (r *reader) signals(request query.Request, each func(api.Signal) bool) error {
	name, keyed := request.Args[0].(string)
	if !keyed {
		return r.list(api.ListRequest{Prefix: request.Prefix}, each)
	} else if signal.CheckName(name) != nil {
		return nil
	}
	return r.describe(signal.Ref{Name: name}, each)
}

// versions passes on the versions that a request may want.
func (r *reader) versions(request query.Request, each func(api.Signal) bool) error {
	name, keyed := request.Args[0].(string)
	version, numbered := request.Args[1].(int64)
	switch {
	case keyed && signal.CheckName(name) != nil, numbered && version < 1:
		return nil
	case numbered:
		return r.describe(signal.Ref{Name: name, Version: version}, each)
	}
	return r.list(api.ListRequest{Name: name, Prefix: request.Prefix, Versions: true}, each)
}

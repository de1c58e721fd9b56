package version

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// A lineage is one signal through time: a recording with its appends, or the results that one name holds.
// It is named after its first version, and has one owner and at most one embargo.
//
// Invariant: a version is bound by the embargoes of its own lineage and of all that it was made from, and an embargo changes
// only at the request of its lineage's owner or an administrator. So nobody else can publish a signal, or what was made from it.
//
// A record names its own lineage and all those that it was made from, and repeats their embargoes as they were when it was written.
// Set alone changes an embargo, and logs the new one in the catalog. Each node keeps that log in memory, and
// learns whether it is behind in the same call that reads a record. So for each lineage, the later of the record's
// embargo and the log's is the present one, and finding it takes no further call.

// maxSources bounds a record, which would otherwise grow with a chain of jobs.
// Lineages of format 1 don't count: there will be no more of them, and the upgrade may give a result any number.
const maxSources = 1000

// IsOldLineage reports whether a lineage began in format 1, and so is just a name.
func IsOldLineage(lineage string) bool { return signal.CheckName(lineage) == nil }

// lineage returns the record's own.
func (r *Record) lineage() string { return cmp.Or(r.Lineage, r.Name) }

// Lineages returns those whose embargoes bind the version, its own first.
func (r *Record) Lineages() []string {
	return append([]string{r.lineage()}, r.Sources...)
}

// Continue puts a record in the lineage of another.
func (r *Record) Continue(base *Record) {
	r.Lineage, r.Original, r.Access, r.Embargoes = base.lineage(), base.Original, base.Access, base.Embargoes
}

// Begin makes a record the first of the lineage that a head has just begun.
func (r *Record) Begin(h Head, access api.Access) {
	if r.Lineage, r.Access = h.Lineage, access; access.Project != "" {
		r.Embargoes = []api.Embargo{{Signal: h.Lineage, Owner: h.Owner, Access: access}}
	}
}

// Inherit binds a result by the embargoes of one of its inputs, and by later changes to them.
func (r *Result) Inherit(input api.Signal, lineages []string) {
	r.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Sources, lineages))))
	r.Embargoes = slices.Concat(r.Embargoes, input.Embargoes)
}

// CheckSources refuses a result that has inherited from too many signals.
func (r *Result) CheckSources() error {
	if len(slices.DeleteFunc(slices.Clone(r.Sources), IsOldLineage)) > maxSources {
		return errs.Invalid.Errorf("a result can be made from at most %d signals, counting those that its inputs were made from: give the steps of a long chain one name, with --into", maxSources)
	}
	return nil
}

// embargoLog is a node's copy of the embargoes that Set has changed.
type embargoLog struct {
	// loading has room for the one goroutine that reads the catalog.
	loading chan struct{}
	// last is the number of an entry up to which the copy has every change.
	last atomic.Int64
	// byLineage maps a lineage to its loggedEmbargo.
	byLineage sync.Map
}

// loggedEmbargo is a lineage's entry. One that has no time of change yields to any record's embargo.
type loggedEmbargo struct {
	api.Embargo
	// Family is the same for an original and its copies, until they are given away (copies.go).
	Family string `json:"family,omitempty"`
	// Copies are those of an earlier release from which the lineage's results were made (oldcopies.go).
	Copies []string `json:"copies,omitempty"`

	number int64
}

func embargoKey(number int64) string { return fmt.Sprintf("%s%012d", embargoPrefix, number) }

// catchUpNow reads the log to its present end.
func (s *Store) catchUpNow(ctx context.Context) error {
	_, err := s.embargoesNow(ctx)
	return err
}

// embargoView applies the log as it was at the revision that a context reads.
type embargoView struct {
	store *Store
	last  int64       // the number of the log's last entry then
	past  *embargoLog // is read only if the node's own copy has a later change that matters
}

func (s *Store) embargoesNow(ctx context.Context) (*embargoView, error) {
	end, err := s.Catalog.Get(ctx, lastEmbargoKey)
	if err != nil {
		return nil, err
	}
	return s.embargoesTo(ctx, end)
}

func (s *Store) embargoesTo(ctx context.Context, end catalog.Entry) (*embargoView, error) {
	last, err := s.catchUp(ctx, end)
	return &embargoView{store: s, last: last}, err
}

func (v *embargoView) apply(ctx context.Context, r *Record) error {
	written, log := r.Embargoes, &v.store.embargoes
	log.apply(r)
	if catalog.ReadsAt(ctx) == 0 || !slices.ContainsFunc(log.binding(r), func(lineage string) bool { return log.entry(lineage).number > v.last }) {
		return nil
	}
	if v.past == nil {
		past := &embargoLog{}
		if err := past.extend(ctx, v.store.Catalog); err != nil {
			return err
		}
		v.past = past
	}
	r.Access, r.Embargoes = api.Access{}, written
	v.past.apply(r)
	return nil
}

// entry returns a lineage's entry, whose number is 0 if the log has none.
func (log *embargoLog) entry(lineage string) loggedEmbargo {
	if logged, ok := log.byLineage.Load(lineage); ok {
		return logged.(loggedEmbargo)
	}
	return loggedEmbargo{Embargo: api.Embargo{Signal: lineage}}
}

// catchUp reads the log as far as an entry of lastEmbargoKey says that it goes, and returns that number.
func (s *Store) catchUp(ctx context.Context, end catalog.Entry) (last int64, _ error) {
	log := &s.embargoes
	if err := end.Decode(&last); err != nil || last <= log.last.Load() {
		return last, err
	}
	select {
	case log.loading <- struct{}{}:
		defer func() { <-log.loading }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if last <= log.last.Load() {
		return last, nil
	}
	return last, log.extend(ctx, s.Catalog)
}

// extend reads the entries that the copy lacks.
func (log *embargoLog) extend(ctx context.Context, c *catalog.Catalog) error {
	known := log.last.Load()
	for e, err := range c.All(ctx, embargoPrefix, catalog.ListOptions{After: embargoKey(known)}) {
		if err != nil {
			return err
		}
		entry := loggedEmbargo{number: int64(NumberIn(e.Key))}
		if err := e.Decode(&entry); err != nil {
			return err
		}
		if entry.number > log.entry(entry.Signal).number { // a reading that broke off may have been of a later revision
			log.byLineage.Store(entry.Signal, entry)
		}
		known = entry.number
	}
	log.last.Store(known) // only now, since an entry that a later one replaced was not listed
	return nil
}

// present returns the latest embargo of a lineage, among the log's and some others. Its Project is empty if there is none.
func (log *embargoLog) present(lineage string, others []api.Embargo) api.Embargo {
	logged := log.entry(lineage)
	latest := logged.Embargo
	if shared := sharedBy(lineage); shared != "" && logged.number == 0 {
		latest = log.present(shared, others)
		latest.Signal = lineage
	}
	for _, e := range others {
		if e.Signal == lineage && (latest.Changed.IsZero() || e.Changed.After(latest.Changed)) {
			latest = e
		}
	}
	return latest
}

// binding returns the lineages whose embargoes bind a record, with the older copies for which some of them stand.
func (log *embargoLog) binding(r *Record) []string {
	lineages := r.Lineages()
	for _, lineage := range lineages {
		for _, copied := range log.entry(lineage).Copies {
			if slices.Contains(r.Sources, sharedBy(copied)) {
				lineages = append(lineages, copied)
			}
		}
	}
	return lineages
}

// apply brings a record's embargoes up to date, and sets its Access to the one that lasts longest.
func (log *embargoLog) apply(r *Record) {
	if r.Embargoes == nil && log.last.Load() == 0 {
		return
	}
	written := r.Embargoes
	r.Access, r.Embargoes = api.Access{}, nil
	for _, lineage := range log.binding(r) {
		e := log.present(lineage, written)
		if e.Project != "" && !slices.Contains(r.Embargoes, e) {
			r.Embargoes = append(r.Embargoes, e)
		}
		if e.Outlasts(r.Access) {
			r.Access = e.Access
		}
	}
}

// MayRead refuses a caller who may not have a version's samples, or anything computed from them.
// sig must have just been read from the catalog.
func (s *Store) MayRead(ctx context.Context, caller api.Caller, sig api.Signal) error {
	if err := s.checkOpen(ctx, caller, sig); err != nil {
		return err
	}
	for _, e := range sig.Embargoes {
		if sig.Made == nil { // an earlier release may have logged the owner of its copy or its original
			e.Owner = sig.Owner
		}
		if caller.Owns(e.Owner) {
			continue
		}
		past, unknown := s.past(ctx, e.PublicFrom)
		if past {
			continue
		}
		project, err := user.FindProject(ctx, s.Catalog, e.Project)
		if err != nil && e.Project != api.OwnerOnly && !errors.Is(err, errs.NotFound) {
			return err
		} else if slices.Contains(project.Members, caller.Name) {
			continue
		} else if unknown != nil {
			return unknown
		}
		what := sig.Ref().String()
		if name := nameOf(e.Signal); sig.Made != nil && name != sig.Name {
			what += " was made from " + name + ", which"
		}
		return errs.Denied.Errorf("%s is %s: only %s, the project's members and administrators may read it", what, e.Access, e.Owner)
	}
	return nil
}

// past reports whether a date has come.
func (s *Store) past(ctx context.Context, d api.Date) (bool, error) {
	if d.IsZero() {
		return false, nil
	}
	return s.Clock.Reached(ctx, d.Time)
}

// CheckTerms refuses an owner or a project that does not exist. Either may be empty.
func (s *Store) CheckTerms(ctx context.Context, owner, project string) (err error) {
	if owner != "" {
		err = user.MustExist(ctx, s.Catalog, owner)
	}
	if err == nil && project != "" && project != api.OwnerOnly {
		_, err = user.FindProject(ctx, s.Catalog, project)
	}
	return err
}

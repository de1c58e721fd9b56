package access

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Changes is a node's copy of the log. It is safe for concurrent use.
//
// Whoever reads a version reads LastChangeKey in the same call, and so learns whether the copy is behind.
// A change therefore binds every later read on every node, with no lease to wait out.
type Changes struct {
	catalog *catalog.Catalog
	// loading has room for the one goroutine that reads the catalog.
	loading chan struct{}

	mu struct {
		sync.RWMutex
		// records is the log as it was when last was its highest number.
		records records
		last    int64
		// named has its IDs by the names under which they began.
		named map[string][]string
		// loads has the IDs that are a LoadOf each.
		loads map[string][]string
		// suspected has the IDs of its suspects.
		suspected []string
		suspects  suspects
	}
}

// NewChanges returns an empty copy, without a call.
func NewChanges(c *catalog.Catalog) *Changes {
	log := &Changes{catalog: c, loading: make(chan struct{}, 1)}
	log.mu.records, log.mu.named, log.mu.loads = records{}, map[string][]string{}, map[string][]string{}
	return log
}

func (log *Changes) last() int64 {
	log.mu.RLock()
	defer log.mu.RUnlock()
	return log.mu.last
}

// reach extends the copy to a number, or beyond.
func (log *Changes) reach(ctx context.Context, number int64) error {
	if number <= log.last() {
		return nil
	}
	select {
	case log.loading <- struct{}{}:
		defer func() { <-log.loading }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if number <= log.last() {
		return nil
	}
	var later []Record
	for e, err := range log.catalog.All(ctx, changePrefix, catalog.ListOptions{After: changeKey(log.last())}) {
		var r Record
		if err := cmp.Or(err, e.Decode(&r)); err != nil {
			return err
		}
		later = append(later, r)
	}
	// They are added together, or a signal that has left its family could be seen with the family's later terms.
	log.mu.Lock()
	defer log.mu.Unlock()
	for _, r := range later {
		if name := NameOf(r.Signal); !log.mu.records[r.Signal].Known() {
			log.mu.named[name] = append(log.mu.named[name], r.Signal)
			if r.LoadOf != "" {
				log.mu.loads[r.LoadOf] = append(log.mu.loads[r.LoadOf], r.Signal)
			}
		}
		if r.Suspect && !log.mu.records[r.Signal].Suspect {
			log.mu.suspected = append(log.mu.suspected, r.Signal)
		}
		log.mu.records[r.Signal], log.mu.last = r, r.Change
	}
	if slices.ContainsFunc(later, func(r Record) bool { return r.Suspect || IsFamily(r.Signal) }) {
		log.mu.suspects = log.mu.records.suspects(log.mu.suspected)
	}
	return nil
}

// Apply returns the embargoes of some IDs as far as the copy knows, given those that a version repeats.
// latest is the number of the last change that it used.
func (log *Changes) Apply(ids []string, repeated []api.Embargo) (embargoes []api.Embargo, latest int64) {
	log.mu.RLock()
	defer log.mu.RUnlock()
	for _, id := range ids {
		r := log.mu.records.present(id)
		if r.Known() {
			latest = max(latest, r.Change, log.mu.records[r.Family].Change)
		} else if i := slices.IndexFunc(repeated, func(e api.Embargo) bool { return e.Signal == id }); i >= 0 {
			r.Embargo = repeated[i]
		}
		if r.Project != "" && !slices.Contains(embargoes, r.Embargo) {
			embargoes = append(embargoes, r.Embargo)
		}
		if r.Untraced {
			embargoes, latest = append(embargoes, log.mu.suspects.binding(r, log.mu.records.chosenAt(id))...), log.mu.last
		}
	}
	return embargoes, latest
}

// loadsOf returns the IDs of the signals that are loads of a job's results, or of such loads.
func (log *Changes) loadsOf(job api.Job) (ids []string) {
	log.mu.RLock()
	defer log.mu.RUnlock()
	for _, id := range job.Signals {
		isResult := func(r api.JobResult) bool { return r.Signal == NameOf(id) }
		if loads := log.mu.loads[id]; len(loads) > 0 && slices.ContainsFunc(job.Results, isResult) {
			ids = append(ids, loads...)
		}
	}
	for i := 0; i < len(ids); i++ { // a load is newer than its original, so there is no cycle
		ids = append(ids, log.mu.loads[ids[i]]...)
	}
	return ids
}

// Named returns the embargoes that the copy has for any signal that has had a name.
func (log *Changes) Named(name string) []api.Embargo {
	log.mu.RLock()
	ids := log.mu.named[name]
	log.mu.RUnlock()
	embargoes, _ := log.Apply(ids, nil)
	return embargoes
}

// View is the log at one revision. It is for one goroutine.
type View struct {
	log  *Changes
	last int64
}

// At returns the log at the revision that ctx reads, given the entry of LastChangeKey then.
func (log *Changes) At(ctx context.Context, end catalog.Entry) (*View, error) {
	v := &View{log: log}
	if err := end.Decode(&v.last); err != nil {
		return nil, err
	}
	return v, log.reach(ctx, v.last)
}

// Apply is that of Changes, at the view's revision. If ctx names none, it may show later changes too.
func (v *View) Apply(ctx context.Context, ids []string, repeated []api.Embargo) ([]api.Embargo, error) {
	embargoes, latest := v.log.Apply(ids, repeated)
	if latest <= v.last || catalog.ReadsAt(ctx) == 0 {
		return embargoes, nil
	}
	past := NewChanges(v.log.catalog)
	if err := past.reach(ctx, v.last); err != nil {
		return nil, err
	}
	v.log = past
	embargoes, _ = past.Apply(ids, repeated)
	return embargoes, nil
}

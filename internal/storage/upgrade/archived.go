package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Release 0.3.0 kept the terms of a signal that was never set only in its versions. If those had all been deleted, giveAccessRecords
// found none, and made the record public. Release 0.4.0.dev0 then loaded the signal's dump as public. The events still have the terms.

// archivedPlannedKey is accessPlannedKey for restoreArchivedTerms.
const archivedPlannedKey = "table/access-archived"

// restoreArchivedTerms makes such records private again, and gives a notice to each version that they had left public.
func (u *Upgrader) restoreArchivedTerms(ctx context.Context) error {
	plans, err := u.versions.Catalog.GetMany(ctx, accessPlannedKey, archivedPlannedKey)
	if err != nil || plans[0].Rev == 0 {
		return err
	}
	var first accessPlan
	if err = plans[0].Decode(&first); err == nil && plans[1].Rev == 0 {
		err = u.planArchived(ctx, first.Time)
	}
	if err != nil {
		return err
	}
	return u.amendVersions(ctx)
}

// planArchived saves the notices, and only then changes the records, so it can be cut short anywhere.
func (u *Upgrader) planArchived(ctx context.Context, upgraded time.Time) error {
	a, err := u.readArchives(ctx, upgraded)
	if err != nil {
		return err
	}
	lost, out := a.lostTerms(), u.newBatcher(ctx)
	for ref, v := range a.later {
		for _, id := range append([]string{v.ID}, v.Sources...) {
			if e, has := lost[id]; has {
				v.Embargoes = append(v.Embargoes, e)
				v.Notice = fmt.Sprintf("it may have been exposed: ever since it was stored it has lacked the embargo of %s, which an earlier upgrade lost", id)
			}
		}
		if v.Notice != "" {
			out.add(nil, v.save(ref))
		}
	}
	if err := out.wait(); err != nil {
		return err
	}
	err = editRecords(ctx, u, lost, func(edit *access.Edit, r access.Record, terms api.Embargo) {
		r.Access = terms.Access
		edit.Put(r)
	})
	if err != nil {
		return err
	}
	plan := accessPlan{Time: u.versions.Clock.Now()}
	if err := decodeEach(ctx, u, amendmentPrefix, func(string, *amendment) { plan.Restricted++ }); err != nil || plan.Restricted == 0 {
		return err
	}
	slog.Warn("an earlier upgrade left some private versions public, and they are now private: the events with the action restrict say which", "versions", plan.Restricted)
	return u.commit(ctx, nil, catalog.PutJSON(archivedPlannedKey, plan))
}

// archives is what the catalog shows of the signals that had no version left when giveAccessRecords ran.
type archives struct {
	// public has the records that have no project, by ID, and shared has the families whose terms have been set.
	public map[string]access.Record
	shared map[string]bool
	// began has the access that the events give each version which was ingested or loaded before then, by the ID of a signal that began with it.
	began map[string]api.Access
	// published has the names that a set has made public since, and returned the versions that have been loaded or copied since.
	published map[string]bool
	returned  map[signal.Ref]dumpOf
	// undocumented has the IDs that those versions list, and that may be of recordings whose events have gone.
	undocumented map[string]bool
	// witnessed has the IDs that a version from before then lists, and so gave the terms of. later has the other versions, unchanged.
	witnessed map[string]bool
	later     map[signal.Ref]amendment

	upgraded, oldestEvent time.Time
}

// dumpOf is the version, as NAME@NUMBER, from whose dump another was loaded. It is zero for a copy.
type dumpOf struct{ ref, checksum string }

// The details of the events that give a signal its first terms, of a load, and of a set that makes one public.
var (
	firstTerms  = regexp.MustCompile(`^owner [^,]+, (public|private to its owner|private to project ([^ ;]+))(?: until ([^ ;]+))?`)
	loadedFrom  = regexp.MustCompile(`; from a dump of (\S+), checksum (\S+)$`)
	publication = regexp.MustCompile(`^owner [^,]+, public; was owner [^,]*, private`)
)

func (u *Upgrader) readArchives(ctx context.Context, upgraded time.Time) (*archives, error) {
	a := &archives{
		public: map[string]access.Record{}, shared: map[string]bool{}, began: map[string]api.Access{}, published: map[string]bool{},
		returned: map[signal.Ref]dumpOf{}, undocumented: map[string]bool{},
		witnessed: map[string]bool{}, later: map[signal.Ref]amendment{}, upgraded: upgraded,
	}
	for e, err := range (event.Log{Catalog: u.versions.Catalog}).Latest(ctx, "") {
		if err != nil {
			return nil, err
		} else if a.oldestEvent = e.Time; e.Kind == event.Signal {
			a.noteEvent(e)
		}
		u.advance(ctx)
	}
	return a, cmp.Or(
		decodeEach(ctx, u, access.RecordPrefix, func(id string, r *access.Record) {
			if access.IsFamily(id) {
				a.shared[id] = true
			} else if r.Project == "" {
				a.public[id] = *r
			}
		}),
		decodeEach(ctx, u, version.RecordPrefix, a.noteVersion))
}

func (a *archives) noteVersion(_ string, r *version.Record) {
	_, returned := a.returned[r.Ref()]
	if !returned && !r.Created.After(a.upgraded) {
		for _, id := range r.IDs() {
			a.witnessed[id] = true
		}
		return
	}
	if !r.Dropped || r.InTrash {
		a.later[r.Ref()] = amendment{ID: r.ID, Original: r.Original, Sources: r.Sources, Embargoes: r.Embargoes}
	}
	// Results have no events, and no terms until they are set. So a source with no event was a result, unless the events don't reach back so far.
	if returned && r.Made == nil {
		a.undocumented[r.ID] = true
	} else if returned && r.Created.Before(a.oldestEvent) {
		for _, id := range r.Sources {
			a.undocumented[id] = true
		}
	}
}

func (a *archives) noteEvent(e api.Event) {
	ref, since := signal.Ref{Name: e.Name, Version: e.Version}, e.Time.After(a.upgraded)
	switch {
	case since && e.Action == "undrop" && copyDetail.MatchString(e.Detail):
		a.returned[ref] = dumpOf{}
	case since && e.Action == "load":
		if from := loadedFrom.FindStringSubmatch(e.Detail); from != nil {
			a.returned[ref] = dumpOf{from[1], from[2]}
		}
	case since && e.Action == "set" && publication.MatchString(e.Detail):
		a.published[e.Name] = true
	case !since && (e.Action == "load" || e.Action == "ingest"):
		if terms := firstTerms.FindStringSubmatch(e.Detail); terms != nil {
			var first api.Access
			if terms[1] != "public" {
				first.Project = cmp.Or(terms[2], api.OwnerOnly)
				_ = first.PublicFrom.Set(terms[3]) // without a date it stays private
			}
			a.began[ref.String()] = first
		}
	}
}

// unchosen reports whether a public record is so by nobody's choice. A gift changes a record too, and so its time alone shows nothing.
func (a *archives) unchosen(r access.Record) bool {
	onlyGiven := r.Changed.After(a.upgraded) && !a.published[access.NameOf(r.Signal)]
	return (r.Changed.IsZero() || onlyGiven) && !a.shared[r.Family] && !a.witnessed[r.Signal]
}

// lostTerms returns the embargoes that records lack, by ID.
func (a *archives) lostTerms() map[string]api.Embargo {
	lost, families := map[string]api.Embargo{}, map[string]api.Access{}
	restore := func(r access.Record, terms api.Access) bool {
		if r.Access = terms; !r.Known() || r.Project == "" || !a.unchosen(r) {
			return false
		}
		lost[r.Signal] = r.Embargo
		return true
	}
	for id, r := range a.public {
		first, known := a.began[id]
		if !known && a.undocumented[id] && !strings.Contains(id, ":") {
			first.Project = api.OwnerOnly
		}
		if restore(r, first) && r.Family != "" {
			families[r.Family] = first
		}
	}
	// Copies from the trash took their original's terms. One that has been given away has left the family.
	for _, r := range a.public {
		restore(r, families[r.Family])
	}
	// A dump of an exposed recording said that it was public, so a load of that is known by its checksum.
	exposed := map[string]api.Access{}
	for ref, from := range a.returned {
		if e, has := lost[from.ref]; has && access.NameOf(from.ref) == ref.Name {
			exposed[from.checksum] = e.Access
		}
	}
	for ref, v := range a.later {
		restore(a.public[v.ID], cmp.Or(lost[v.Original].Access, exposed[a.returned[ref].checksum]))
	}
	return lost
}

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
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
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
	lost, out := a.lostTerms(u.shelf), u.newBatcher(ctx)
	for key, v := range a.later.All() {
		for _, id := range append([]string{v.ID}, v.Sources...) {
			if e, has := lost.Lookup(id); has {
				v.Embargoes = append(v.Embargoes, e)
				v.Notice = fmt.Sprintf("it may have been exposed: ever since it was stored it has lacked the embargo of %s, which an earlier upgrade lost", id)
			}
		}
		if v.Notice != "" {
			out.add(nil, v.save(version.RefIn(key)))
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
	public shelf.Map[access.Record]
	shared shelf.Map[bool]
	// began has the access that the events give each version which was ingested or loaded before then, by the ID of a signal that began with it.
	began shelf.Map[api.Access]
	// published has the names that a set has made public since, and returned the versions that have been loaded or copied since.
	published shelf.Map[bool]
	returned  shelf.Map[dumpOf]
	// undocumented has the IDs that those versions list, and that may be of recordings whose events have gone.
	undocumented shelf.Map[bool]
	// witnessed has the IDs that a version from before then lists, and so gave the terms of. later has the other versions, unchanged.
	witnessed shelf.Map[bool]
	later     shelf.Map[amendment]
	// checksums has those of the later versions, and ids has each ID by the version with which it began.
	checksums, ids shelf.Map[string]

	upgraded, oldestEvent time.Time
}

// dumpOf is the version, as NAME@NUMBER, from whose dump another was loaded. It is zero for a copy.
type dumpOf struct{ Ref, Checksum string }

// The details of the events that give a signal its first terms, of a load, and of a set that makes one public.
var (
	firstTerms  = regexp.MustCompile(`^owner [^,]+, (public|private to its owner|private to project ([^ ;]+))(?: until ([^ ;]+))?`)
	loadedFrom  = regexp.MustCompile(`; from a dump of (\S+), checksum (\S+)$`)
	publication = regexp.MustCompile(`^owner [^,]+, public; was owner [^,]*, private`)
)

func (u *Upgrader) readArchives(ctx context.Context, upgraded time.Time) (*archives, error) {
	s := u.shelf
	a := &archives{
		public: shelf.NewMap[access.Record](s), shared: shelf.NewMap[bool](s), began: shelf.NewMap[api.Access](s), published: shelf.NewMap[bool](s),
		returned: shelf.NewMap[dumpOf](s), undocumented: shelf.NewMap[bool](s),
		witnessed: shelf.NewMap[bool](s), later: shelf.NewMap[amendment](s), upgraded: upgraded,
		checksums: shelf.NewMap[string](s), ids: shelf.NewMap[string](s),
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
				a.shared.Set(id, true)
				return
			}
			if first, err := access.ParseID(id); err == nil && first.Version > 0 && !a.returned.IsEmpty() {
				a.ids.Set(keyOf(first), id)
			}
			if r.Project == "" {
				a.public.Set(id, *r)
			}
		}),
		decodeEach(ctx, u, version.RecordPrefix, a.noteVersion))
}

func (a *archives) noteVersion(_ string, r *version.Record) {
	_, returned := a.returned.Lookup(keyOf(r.Ref()))
	if !returned && !r.Created.After(a.upgraded) {
		for _, id := range r.IDs() {
			a.witnessed.Set(id, true)
		}
		return
	}
	if !r.Dropped || r.InTrash {
		a.checksums.Set(keyOf(r.Ref()), r.Checksum)
		a.later.Set(keyOf(r.Ref()), amendment{ID: r.ID, Original: r.Original, Sources: r.Sources, Embargoes: r.Embargoes})
	}
	// Results have no events, and no terms until they are set. So a source with no event was a result, unless the events don't reach back so far.
	if returned && r.Made == nil {
		a.undocumented.Set(r.ID, true)
	} else if returned && r.Created.Before(a.oldestEvent) {
		for _, id := range r.Sources {
			a.undocumented.Set(id, true)
		}
	}
}

func (a *archives) noteEvent(e api.Event) {
	ref, since := signal.Ref{Name: e.Name, Version: e.Version}, e.Time.After(a.upgraded)
	switch {
	case since && e.Action == "undrop" && copyDetail.MatchString(e.Detail):
		a.returned.Set(keyOf(ref), dumpOf{})
	case since && e.Action == "load":
		if from := loadedFrom.FindStringSubmatch(e.Detail); from != nil {
			a.returned.Set(keyOf(ref), dumpOf{from[1], from[2]})
		}
	case since && e.Action == "set" && publication.MatchString(e.Detail):
		a.published.Set(e.Name, true)
	case !since && (e.Action == "load" || e.Action == "ingest"):
		if terms := firstTerms.FindStringSubmatch(e.Detail); terms != nil {
			var first api.Access
			if terms[1] != "public" {
				first.Project = cmp.Or(terms[2], api.OwnerOnly)
				_ = first.PublicFrom.Set(terms[3]) // without a date it stays private
			}
			a.began.Set(ref.String(), first)
		}
	}
}

// unchosen reports whether a public record is so by nobody's choice. A gift changes a record too, and so its time alone shows nothing.
func (a *archives) unchosen(r access.Record) bool {
	onlyGiven := r.Changed.After(a.upgraded) && !a.published.Get(access.NameOf(r.Signal))
	return (r.Changed.IsZero() || onlyGiven) && !a.shared.Get(r.Family) && !a.witnessed.Get(r.Signal)
}

// lostTerms returns the embargoes that records lack, by ID.
func (a *archives) lostTerms(s *shelf.Shelf) shelf.Map[api.Embargo] {
	lost, families := shelf.NewMap[api.Embargo](s), shelf.NewMap[api.Access](s)
	restore := func(r access.Record, terms api.Access) bool {
		if r.Access = terms; !r.Known() || r.Project == "" || !a.unchosen(r) {
			return false
		}
		lost.Set(r.Signal, r.Embargo)
		return true
	}
	for id, r := range a.public.All() {
		first, known := a.began.Lookup(id)
		if !known && a.undocumented.Get(id) && !strings.Contains(id, ":") {
			first.Project = api.OwnerOnly
		}
		if restore(r, first) && r.Family != "" {
			families.Set(r.Family, first)
		}
	}
	// Copies from the trash took their original's terms. One that has been given away has left the family.
	for _, r := range a.public.All() {
		restore(r, families.Get(r.Family))
	}
	// A dump of an exposed recording said that it was public, so a load of that is known by its checksum. That may have been dumped in turn.
	exposed := shelf.NewMap[api.Access](s)
	for more := true; more; {
		more = false
		for key, from := range a.returned.All() {
			if e, has := lost.Lookup(a.dumped(from, version.RefIn(key).Name)); has {
				exposed.Set(from.Checksum, e.Access)
			}
		}
		for key, from := range a.returned.All() {
			id := a.signalOf(version.RefIn(key))
			if _, known := lost.Lookup(id); !known {
				more = restore(a.public.Get(id), cmp.Or(lost.Get(a.later.Get(key).Original).Access, exposed.Get(from.Checksum))) || more
			}
		}
	}
	for _, v := range a.later.All() { // whose events may have gone
		restore(a.public.Get(v.ID), lost.Get(v.Original).Access)
	}
	return lost
}

// signalOf returns the ID of a version that was stored after the first upgrade. If it has gone, that is the last to have begun under its name by then.
func (a *archives) signalOf(ref signal.Ref) (id string) {
	if v, stored := a.later.Lookup(keyOf(ref)); stored {
		return v.ID
	}
	for key, began := range ofName(a.ids, ref.Name) {
		if version.RefIn(key).Version > ref.Version {
			break
		}
		id = began
	}
	return id
}

// dumped returns the ID of the signal whose dump was loaded under a name, or "" if that dump may as well be another cluster's.
func (a *archives) dumped(from dumpOf, name string) string {
	ref, err := signal.ParseRef(from.Ref)
	if checksum, stored := a.checksums.Lookup(keyOf(ref)); err != nil || stored && checksum != from.Checksum {
		return ""
	} else if stored || ref.Name == name {
		return a.signalOf(ref)
	}
	for key, first := range ofName(a.returned, ref.Name) {
		if version.RefIn(key).Version <= ref.Version && (first.Ref != from.Ref || first.Checksum == from.Checksum) { // so it was here to be dumped
			return a.signalOf(ref)
		}
	}
	return ""
}

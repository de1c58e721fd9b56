package upgrade

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file reads all that earlier releases kept about who may read what, and applies their rule to it.

const (
	oldHeadPrefix    = "table/name/"
	oldExtentPrefix  = "table/extent/"
	oldProjectPrefix = "project/"
	oldLogPrefix     = "table/embargo" // "/NUMBER": an oldEntry; "-last": the highest number
	// copiesLoggedKey was written by 0.3.0 once it had given the older copies entries in that log.
	copiesLoggedKey = "table/copies-logged"
)

// oldAccess is what the catalog shows of lineages.
type oldAccess struct {
	// versions has all, by keyOf, and appends has those that continue another.
	versions, appends shelf.Map[*oldVersion]
	heads             shelf.Map[oldHead]
	log               oldLog
	copiesLogged      bool
	history           copyHistory
	jobs              jobInputs
}

// oldVersion is the little of a record that bears on access, since there may be millions.
type oldVersion struct {
	Ref signal.Ref
	// Stored is the lineage as the record has it, and Lineage as 0.3.0 read it.
	Stored, Lineage, Original, Owner string
	Sources                          []string
	Embargoes                        []api.Embargo
	// Kept is set if it is live or in the trash.
	Kept     bool
	IsResult bool
	// Scan counts the ingests before a recording's.
	Scan int64
	// RecordingStart is nil if a result's inputs don't lead back to a recording.
	RecordingStart *signal.Time
	// Inputs and Release are from a result's provenance.
	Inputs  []signal.Ref
	Release string
}

func slimmed(r *version.Record) *oldVersion {
	v := &oldVersion{
		Ref: r.Ref(), Stored: r.ID, Lineage: ownLineage(r.Name, r.ID), Original: r.Original, Owner: r.Owner,
		Sources: r.Sources, Embargoes: r.Embargoes, Kept: !r.Dropped || r.InTrash, RecordingStart: r.RecordingStart(),
	}
	if r.Ingest != nil {
		v.Scan = int64(r.Ingest.Scan)
	}
	if made := r.Made; made != nil {
		v.Inputs = slices.DeleteFunc([]signal.Ref{made.Input, made.Response}, func(input signal.Ref) bool { return input.Name == "" })
		v.IsResult, v.Release = true, made.Release
	}
	return v
}

// isCut reports whether a result's chain passes through a version of format 1 that had gone before any release traced it.
func (v *oldVersion) isCut() bool {
	return v.IsResult && v.RecordingStart == nil && (isOldLineage(v.Lineage) || slices.ContainsFunc(v.Sources, isOldLineage))
}

// copiesNamed returns the lineages that one of a result's inputs would have, were it an older copy of one of the result's sources.
func (v *oldVersion) copiesNamed(input signal.Ref) (lineages []string) {
	for _, source := range v.Sources {
		if access.NameOf(source) != input.Name && !strings.ContainsAny(source, " (:") {
			lineages = append(lineages, ownLineage(input.Name, source))
		}
	}
	return lineages
}

// copiesBesideInputs is copiesNamed, without the sources that the other input accounts for.
func (v *oldVersion) copiesBesideInputs(input signal.Ref) []string {
	return slices.DeleteFunc(v.copiesNamed(input), func(copied string) bool {
		return slices.ContainsFunc(v.Inputs, func(other signal.Ref) bool { return other.Name == access.NameOf(sharedBy(copied)) })
	})
}

// oldHead is a name's head.
type oldHead struct {
	version.Head
	// Since is 0 unless 0.3.0 gave the name its lineage.
	Since int64 `json:"since"`
	// Former has the owners of the last few lineages before that one.
	Former []struct {
		Suffix string `json:"of"` // the lineage without the name
		Owner  string `json:"by"`
	} `json:"former"`
}

// oldEntry is the last change to a lineage's embargo. One with no time of change yields to any record's embargo.
type oldEntry struct {
	api.Embargo
	// Family is the same for an original and its copies, until they are given away.
	Family string `json:"family"`
	// Copies are the older copies from which the lineage's results were made.
	Copies []string `json:"copies"`
}

// oldLog has the entries by lineage.
type oldLog struct{ shelf.Map[oldEntry] }

func (u *Upgrader) readOldLog(ctx context.Context, log *oldLog) error {
	log.Map = shelf.NewMap[oldEntry](u.shelf)
	return decodeEach(ctx, u, oldLogPrefix+"/", func(_ string, e *oldEntry) { log.Set(e.Signal, *e) })
}

// present returns the latest embargo of a lineage, among the log's and some that records repeat.
func (log oldLog) present(lineage string, repeated []api.Embargo) api.Embargo {
	entry, logged := log.Lookup(lineage)
	latest := entry.Embargo
	if shared := sharedBy(lineage); shared != "" && !logged {
		latest = log.present(shared, repeated)
	}
	for _, e := range repeated {
		if e.Signal == lineage && (latest.Changed.IsZero() || e.Changed.After(latest.Changed)) {
			latest = e
		}
	}
	latest.Signal = lineage
	return latest
}

// binding returns the lineages whose embargoes bind a version, its own first.
func (log oldLog) binding(v *oldVersion) []string {
	lineages := slices.DeleteFunc(append([]string{v.Lineage}, v.Sources...), isMark)
	for _, lineage := range lineages {
		for _, copied := range log.Get(lineage).Copies {
			if slices.Contains(v.Sources, sharedBy(copied)) {
				lineages = append(lineages, copied)
			}
		}
	}
	return lineages
}

// embargoes returns those by which a version's readers were checked.
func (log oldLog) embargoes(v *oldVersion) (embargoes []api.Embargo) {
	for _, lineage := range log.binding(v) {
		if e := log.present(lineage, v.Embargoes); e.Project != "" {
			embargoes = append(embargoes, e)
		}
	}
	return embargoes
}

// version returns nil if the version has gone.
func (old *oldAccess) version(ref signal.Ref) *oldVersion {
	return old.versions.Get(keyOf(ref))
}

// decodeEach calls take, in order, with each value under a prefix and the rest of its key. It decodes several pages at once.
func decodeEach[T any](ctx context.Context, u *Upgrader, prefix string, take func(string, *T)) error {
	var decoders errgroup.Group
	decoders.SetLimit(pagesAtOnce)
	taken := make(chan struct{}) // is closed once every page so far has been taken
	close(taken)
	decode := func(page []catalog.Entry) {
		earlier, done := taken, make(chan struct{})
		taken = done
		decoders.Go(func() (err error) {
			defer close(done)
			values := make([]T, len(page))
			for i, e := range page {
				err = cmp.Or(err, e.Decode(&values[i]))
			}
			<-earlier
			for i := 0; i < len(page) && err == nil; i++ {
				take(page[i].Key[len(prefix):], &values[i])
			}
			return err
		})
	}
	var page []catalog.Entry
	for e, err := range u.versions.Walk(ctx, prefix, pageKeys, pageKeys) {
		if err != nil {
			return cmp.Or(decoders.Wait(), err)
		}
		if page = append(page, e); len(page) == pageKeys {
			decode(page)
			page = nil
		}
		u.advance(ctx)
	}
	decode(page)
	return decoders.Wait()
}

// readOldAccess reads the events and the jobs only if there is something that they may explain.
func (u *Upgrader) readOldAccess(ctx context.Context) (*oldAccess, error) {
	logged, err := u.versions.Catalog.Get(ctx, copiesLoggedKey)
	old := &oldAccess{versions: shelf.NewMap[*oldVersion](u.shelf), heads: shelf.NewMap[oldHead](u.shelf), copiesLogged: logged.Rev != 0}
	old.appends = shelf.NewMap[*oldVersion](u.shelf)
	needsJobs, needsEvents := false, false
	err = cmp.Or(err,
		decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
			v := slimmed(r)
			if old.versions.Set(keyOf(v.Ref), v); v.Scan > 0 {
				old.appends.Set(keyOf(v.Ref), v)
			}
			needsJobs, needsEvents = needsJobs || v.IsResult && (v.Stored == "" || v.isCut() || slices.ContainsFunc(v.Sources, isOldLineage)), needsEvents || v.Release == sharedLineagesRelease
		}),
		decodeEach(ctx, u, oldHeadPrefix, func(name string, h *oldHead) {
			old.heads.Set(name, *h)
			needsEvents = needsEvents || h.Since == 0 && h.ID != ""
		}),
		u.readOldLog(ctx, &old.log))
	if err == nil && needsJobs {
		old.jobs, err = u.madeByJobs(ctx)
	}
	if err == nil && (needsEvents || !old.log.IsEmpty() && !old.copiesLogged) {
		old.history, err = u.readCopyHistory(ctx)
	}
	return old, err
}

// copyHistory is what the events say, by name. Release 0.3.0.dev0 logged a gift of a copy as if it were of the
// original, and no gift of a public signal at all. So only the events can show that two signals had one owner.
type copyHistory struct {
	copiedFrom, givenTo shelf.Map[[]string]
	// oldest is the time of the first event that remains.
	oldest time.Time
}

// The details of that release's events.
var (
	copyDetail = regexp.MustCompile(`^a copy of ([^@ ]+)@`)
	setDetail  = regexp.MustCompile(`^owner ([^,]+),.*; was owner ([^,]+),`)
)

func (u *Upgrader) readCopyHistory(ctx context.Context) (copyHistory, error) {
	h := copyHistory{shelf.NewMap[[]string](u.shelf), shelf.NewMap[[]string](u.shelf), u.versions.Clock.Now()}
	for e, err := range (event.Log{Catalog: u.versions.Catalog}).Latest(ctx, "") {
		if err != nil {
			return h, err
		}
		h.oldest = e.Time
		switch {
		case e.Kind != event.Signal:
		case e.Action == "undrop":
			if from := copyDetail.FindStringSubmatch(e.Detail); from != nil {
				h.copiedFrom.Set(e.Name, append(h.copiedFrom.Get(e.Name), from[1]))
			}
		case e.Action == "set":
			if owners := setDetail.FindStringSubmatch(e.Detail); owners != nil && owners[1] != owners[2] {
				h.givenTo.Set(e.Name, append(h.givenTo.Get(e.Name), owners[1]))
			}
		}
	}
	return h, nil
}

// trail returns a name, and then all those from which it was copied, by any number of steps.
func (h copyHistory) trail(name string) []string {
	names := []string{name}
	for i := 0; i < len(names); i++ {
		for _, from := range h.copiedFrom.Get(names[i]) {
			if !slices.Contains(names, from) {
				names = append(names, from)
			}
		}
	}
	return names
}

// neverGiven reports whether the events lead from a copy back to its original, and no name on the way has changed hands.
// The oldest events go first, so while that of a copy remains, so does that of any later gift.
func (h copyHistory) neverGiven(copied, original string) bool {
	names := h.trail(copied)
	return slices.Contains(names, original) && !slices.ContainsFunc(names, func(name string) bool {
		return h.givenTo.Get(name) != nil || name != original && h.copiedFrom.Get(name) == nil
	})
}

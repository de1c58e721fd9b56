package upgrade

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Before signals had IDs, each was known by its lineage. This file maps one to the other.
//
//	raw@1                    began with that version, and keeps this as its ID
//	raw                      every signal of format 1 that had the name
//	copy@(raw@1)             an older copy: 0.3.0.dev0 stored it in its original's lineage, and its results name only that
//	raw@1, dumped (0123abcd) an embargo that a loaded result brought with it
//	raw@2 of format 1        a mark, which bound nothing

// sharedLineagesRelease is the one that made the older copies.
const sharedLineagesRelease = "0.3.0.dev0"

// isOldLineage reports whether a lineage began in format 1.
func isOldLineage(lineage string) bool { return signal.CheckName(lineage) == nil }

func isMark(lineage string) bool { return strings.HasSuffix(lineage, " of format 1") }

// ownLineage returns the lineage of a version or a head, given its name and the lineage that it stores.
func ownLineage(name, stored string) string {
	if stored == "" || access.NameOf(stored) == name {
		return cmp.Or(stored, name)
	}
	return name + "@(" + stored + ")"
}

// sharedBy returns the lineage in which an older copy was stored, or "" if lineage is not such a copy's.
func sharedBy(lineage string) string {
	if _, shared, _ := strings.Cut(lineage, "@("); !strings.Contains(shared, " ") {
		return strings.TrimSuffix(shared, ")")
	}
	return ""
}

// IDOf returns the ID of a lineage. An ID is returned as it is.
// Most lineages are their own IDs, so that few records need rewriting. No new signal gets an ID of that form.
func IDOf(lineage string) string {
	if _, err := access.ParseID(lineage); lineage == "" || err == nil && strings.ContainsAny(lineage, "@:") {
		return lineage
	}
	name, _, _ := strings.Cut(access.NameOf(lineage), ",")
	if signal.CheckName(name) != nil { // a dump may hold any text
		name = "unnamed"
	}
	return fmt.Sprintf("%s:%.8x", name, sha256.Sum256([]byte(lineage)))
}

// idsOf returns the IDs of a result's sources, in order.
func idsOf(lineages []string) (ids []string) {
	for _, lineage := range lineages {
		if lineage != "" && !isMark(lineage) {
			ids = append(ids, IDOf(lineage))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// giveIDs replaces the lineages in a record that was kept outside the catalog.
func giveIDs(r *version.Record) {
	own := ownLineage(r.Name, r.ID)
	r.ID, r.Original, r.Sources = IDOf(own), IDOf(cmp.Or(r.Original, sharedBy(own))), idsOf(r.Sources)
	for i, e := range r.Embargoes {
		if r.Embargoes[i].Signal = IDOf(e.Signal); r.Made == nil {
			r.Embargoes[i].Signal = r.ID
		}
	}
}

// DecodeTop parses the file that describes a version, whichever release wrote it.
func DecodeTop(data []byte) (r *version.Record, top *manifest.Page, err error) {
	if !manifest.IsPage(data) {
		r, top, err = Decode(data)
	} else if top, err = manifest.Decode(data); err == nil && len(top.Note) == 0 {
		err = errs.NotFound.Errorf("it describes no version")
	} else if err == nil {
		r, err = version.RecordIn(top)
	}
	if err != nil {
		return nil, nil, err
	}
	giveIDs(r)
	return r, top, nil
}

// UpgradeDump replaces the lineages in a dump of this cluster.
//
// An earlier release's dump may not list all that a result came from. An input or a response that is still stored says what is missing.
// If it has gone, the result gets an embargo that only its loader can lift, as a stored one does in the migration.
func (u *Upgrader) UpgradeDump(ctx context.Context, h *dump.Head) error {
	r := &version.Record{Signal: h.Signal, ID: h.IDs[0], Sources: h.IDs[1:], Original: h.Original}
	old := slimmed(r)
	giveIDs(r)
	mayLack := old.Release == "" || old.Release == sharedLineagesRelease || slices.ContainsFunc(old.Sources, isOldLineage)
	if len(old.Inputs) > 0 && strings.HasPrefix(h.Release, "0.3.") && mayLack {
		if err := u.completeDumped(ctx, r, old); err != nil {
			return err
		}
	}
	if r.Made != nil {
		if err := u.withholdDumped(ctx, r, h.Release); err != nil {
			return err
		}
	}
	if err := u.placeDumped(ctx, r); err != nil {
		return err
	}
	h.Signal, h.IDs, h.Original = r.Signal, r.IDs(), r.Original
	return nil
}

func (u *Upgrader) completeDumped(ctx context.Context, r *version.Record, old *oldVersion) error {
	var kept []string
	untraced, hasInput := false, false
	for i, ref := range old.Inputs {
		switch input, err := u.versions.LoadRecord(ctx, ref); {
		case err == nil:
			kept, hasInput = append(kept, input.IDs()...), hasInput || i == 0
		case !errors.Is(err, errs.NotFound):
			return err
		default:
			mayBeOfCopy := old.Release == sharedLineagesRelease && len(old.copiesBesideInputs(ref)) > 0
			untraced = untraced || i == 0 && old.isCut() || mayBeOfCopy
		}
	}
	var err error
	if !untraced {
		untraced, err = u.dumpHidesResponse(ctx, old, kept, hasInput)
	}
	if r.Sources = idsOf(slices.Concat(r.Sources, kept)); untraced {
		r.Embargoes = append(r.Embargoes, untracedEmbargo(r))
	}
	return err
}

// untracedEmbargo returns the one for which a result's load is to make an untraced ID.
func untracedEmbargo(r *version.Record) api.Embargo {
	return api.Embargo{Signal: access.UntracedID, Owner: r.Owner, Access: api.Access{Project: cmp.Or(r.Project, api.OwnerOnly)}}
}

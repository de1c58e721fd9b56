package access

import (
	"cmp"
	"context"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A family is an original and its copies from the trash or lost+found. Each has its own ID, so that its results stay with it
// when it is given away and leaves. Until then they share one record, which a change to the terms of any of them writes.

// FamilyOf returns the ID of such a record, which is like no signal's.
func FamilyOf(founder, owner string) string { return "~" + founder + " of " + owner }

// IsFamily reports whether an ID is one of those.
func IsFamily(id string) bool { return strings.HasPrefix(id, "~") }

// foundProject keeps what is found after a restore to its owner, unless its project is sure. It need not exist.
const foundProject = "lost+found"

// Forgotten returns the access for samples whose record a restore has lost, given any project that they came with.
func Forgotten(project string) api.Access { return api.Access{Project: cmp.Or(project, foundProject)} }

// Set gives a signal new terms. If share is set, its family gets them too, unless they give it away.
func (e *Edit) Set(ctx context.Context, was Record, terms api.Embargo, share bool) error {
	switch {
	case terms.Owner != was.Owner:
		return e.give(ctx, was, terms, share)
	case was.Family != "" && share:
		terms.Signal = was.Family
		e.Put(Record{Embargo: terms})
	case terms.Access != was.Access || was.Untraced && share:
		e.Put(Record{Embargo: terms, Gift: was.Gift})
	}
	return nil
}

// give takes a signal out of its family. If it is withheld, it founds a new one with the record that withholds it.
func (e *Edit) give(ctx context.Context, was Record, terms api.Embargo, share bool) error {
	given := Record{Embargo: terms, Gift: Gift{Time: terms.Changed, From: was.Owner, Chosen: was.Chosen()}}
	if share {
		given.Gift.Chosen = terms.Changed
	}
	held, err := e.Get(ctx, was.Withheld)
	if held.Known() && held.Family == was.Family {
		given.Family, given.Withheld = FamilyOf(NewID(signal.Ref{Name: NameOf(was.Signal)}), terms.Owner), held.Signal
		held.Gift = Gift{Time: terms.Changed, From: held.Owner, Chosen: held.Chosen()}
		held.Owner, held.Family, held.Changed = terms.Owner, given.Family, terms.Changed
		if share {
			held.Access, held.Gift.Chosen = terms.Access, terms.Changed
		}
		e.Put(held)
	}
	e.Put(given)
	return err
}

// join saves a record, in the family of another if the two have one owner.
func (e *Edit) join(terms api.Embargo, kin Record) Record {
	r := Record{Embargo: terms}
	if kin.Owner == r.Owner {
		if kin.Family == "" {
			kin.Family = FamilyOf(r.Signal, r.Owner)
			e.Put(kin)
		}
		r.Family = kin.Family
	}
	e.Put(r)
	return r
}

// fetchFamily fetches a family's members, and returns their IDs. It reads the whole log, in which joining has put each of them.
func (e *Edit) fetchFamily(ctx context.Context, family string) (ids []string, _ error) {
	if family == "" {
		return nil, nil
	}
	for entry, err := range e.catalog.All(ctx, changePrefix, catalog.ListOptions{}) {
		var r Record
		if err := cmp.Or(err, entry.Decode(&r)); err != nil {
			return nil, err
		} else if r.Family == family {
			ids = append(ids, r.Signal)
		}
	}
	return ids, e.fetch(ctx, ids)
}

// Claim is what a version's top page or dump says of its signal. It may be out of date.
type Claim struct {
	ID, Owner, Project string
	// Original is the ID that a copy's samples had first.
	Original string
}

// Copy gives the ID of a copy from the trash its record.
func (e *Edit) Copy(ctx context.Context, id string, of Claim) error {
	source, err := e.Get(ctx, of.ID)
	if err == nil && !source.Known() {
		return e.CopyFound(ctx, id, of)
	}
	e.join(api.Embargo{Signal: id, Owner: of.Owner, Access: source.Access}, source)
	return err
}

// CopyFound gives the ID of a copy from lost+found its record. Neither the page nor the restored catalog need
// have the signal's last terms, so the copy is private, with no date, until the next change to its family.
func (e *Edit) CopyFound(ctx context.Context, id string, of Claim) error {
	source, err := e.Get(ctx, of.ID)
	if err == nil && !source.Known() { // its results still list it, and only this cluster's nodes write pages
		of.Project = "" // no set rewrites a page, so it may name a project that the signal has left
		source, err = e.Adopt(ctx, of.ID, of)
	}
	if err != nil {
		return err
	}
	project := cmp.Or(source.Project, foundProject)
	if disputed := source.Owner != of.Owner || of.Project != "" && of.Project != project; disputed {
		project = foundProject
	}
	e.join(api.Embargo{Signal: id, Owner: of.Owner, Access: api.Access{Project: project}}, source)
	return nil
}

// Adopt gives an ID a private record, for samples whose own ID is unknown. It joins their original only if that is the same user's.
func (e *Edit) Adopt(ctx context.Context, id string, of Claim) (Record, error) {
	first := cmp.Or(of.Original, of.ID)
	original, err := e.Get(ctx, first)
	if !original.Known() { // so that one owner's copies meet, in whatever order they come back
		original.Owner, original.Family = of.Owner, FamilyOf(first, of.Owner)
	}
	return e.join(api.Embargo{Signal: id, Owner: of.Owner, Access: Forgotten(of.Project)}, original), err
}

package upgrade

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// giveAccessRecords binds a result of an older copy by the original too, and by any later copy that took the name.
// Their owners could then lock it. This file takes those IDs off, where the stored inputs prove them wrong.
//
// Invariant: an ID goes only if it is public, or one that stays has the same project and date. So no embargo ends.

// copyChains has the older copies, and the versions that they bind.
type copyChains struct {
	// originals has the original's ID by the copy's, and began the copy's first version, if that is stored and is a recording.
	originals shelf.Map[string]
	began     shelf.Map[signal.Ref]
	versions  shelf.Map[*oldVersion]
	// dropped has the answers of drop.
	dropped shelf.Map[[]string]
	terms   shelf.Map[api.Access]
}

// dropMistakenCopies saves every amendment before it makes any, so it can be cut short anywhere.
func (u *Upgrader) dropMistakenCopies(ctx context.Context) error {
	c, err := u.readCopyChains(ctx)
	if err != nil {
		return err
	}
	out := u.newBatcher(ctx)
	for _, v := range c.versions.All() {
		if dropped := c.drop(v.Ref); len(dropped) > 0 {
			embargoes := slices.DeleteFunc(slices.Clone(v.Embargoes), func(e api.Embargo) bool { return slices.Contains(dropped, e.Signal) })
			out.add(nil, amendment{ID: v.Stored, Original: v.Original, Sources: c.keptSources(v), Embargoes: embargoes}.save(v.Ref))
		}
	}
	if err := out.wait(); err != nil {
		return err
	}
	return u.amendVersions(ctx)
}

func (u *Upgrader) readCopyChains(ctx context.Context) (*copyChains, error) {
	s := u.shelf
	c := &copyChains{shelf.NewMap[string](s), shelf.NewMap[signal.Ref](s), shelf.NewMap[*oldVersion](s), shelf.NewMap[[]string](s), shelf.NewMap[api.Access](s)}
	err := decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
		if r.Original == "" || !isHashed(r.ID) || c.originals.Get(r.ID) != "" {
			return
		}
		if c.originals.Set(r.ID, r.Original); beginsRecording(r) {
			c.began.Set(r.ID, r.Ref())
		}
	})
	if err != nil || c.originals.IsEmpty() {
		return c, err
	}
	ids, inputs := shelf.NewMap[bool](s), shelf.NewMap[bool](s)
	err = errors.Join(
		decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
			if slices.ContainsFunc(r.IDs(), func(id string) bool { return c.originals.Get(id) != "" }) {
				v := slimmed(r)
				c.versions.Set(keyOf(r.Ref()), v)
				for _, id := range r.Sources {
					ids.Set(id, true)
				}
				for _, input := range v.Inputs {
					inputs.Set(keyOf(input), true)
				}
			}
		}),
		decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
			if inputs.Get(keyOf(r.Ref())) {
				c.versions.Set(keyOf(r.Ref()), slimmed(r))
			}
		}))
	if err != nil {
		return nil, err
	}
	for some := range ids.KeysBy(pageKeys) {
		embargoes, err := access.NewEdit(u.versions.Catalog).Embargoes(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, e := range embargoes {
			c.terms.Set(e.Signal, e.Access)
		}
	}
	return c, nil
}

// keptSources returns a version's sources without those that drop does.
func (c *copyChains) keptSources(v *oldVersion) []string {
	dropped := c.drop(v.Ref)
	return slices.DeleteFunc(slices.Clone(v.Sources), func(id string) bool { return slices.Contains(dropped, id) })
}

// drop returns the wrong IDs that are to be taken from a version's sources.
func (c *copyChains) drop(ref signal.Ref) []string {
	v := c.versions.Get(keyOf(ref))
	if dropped, done := c.dropped.Lookup(keyOf(ref)); done || v == nil {
		return dropped
	}
	c.dropped.Set(keyOf(ref), nil) // a dump may name any input
	wrong := c.wrongSources(v)
	right := slices.DeleteFunc(slices.Clone(v.Sources), func(id string) bool { return slices.Contains(wrong, id) })
	dropped := slices.DeleteFunc(slices.Clone(v.Sources), func(id string) bool {
		covered := c.terms.Get(id).Project == "" || slices.ContainsFunc(right, func(other string) bool { return c.terms.Get(other) == c.terms.Get(id) })
		return !covered || !slices.Contains(wrong, id)
	})
	c.dropped.Set(keyOf(ref), dropped)
	return dropped
}

// wrongSources returns the IDs that one of a version's inputs gave it by mistake, and that the other can't have given it.
func (c *copyChains) wrongSources(v *oldVersion) (wrong []string) {
	var needed []string
	for _, ref := range v.Inputs {
		if input := c.versions.Get(keyOf(ref)); input != nil && slices.Contains(v.Sources, input.Stored) {
			wrong = slices.Concat(wrong, c.drop(ref), []string{c.originals.Get(input.Stored)})
			needed = slices.Concat(needed, c.keptSources(input), []string{input.Stored})
			continue
		}
		for _, id := range v.Sources {
			if first := c.began.Get(id); first.Name == ref.Name && first.Version > ref.Version {
				wrong = append(wrong, id)
			} else {
				needed = append(needed, id)
			}
		}
	}
	return slices.DeleteFunc(wrong, func(id string) bool { return slices.Contains(needed, id) })
}

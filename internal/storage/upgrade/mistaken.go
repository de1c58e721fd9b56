package upgrade

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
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
	originals map[string]string
	began     map[string]signal.Ref
	versions  map[signal.Ref]*oldVersion
	// dropped has the answers of drop.
	dropped map[signal.Ref][]string
	terms   map[string]api.Access
}

// dropMistakenCopies saves every amendment before it makes any, so it can be cut short anywhere.
func (u *Upgrader) dropMistakenCopies(ctx context.Context) error {
	c, err := u.readCopyChains(ctx)
	if err != nil {
		return err
	}
	out := u.newBatcher(ctx)
	for ref, v := range c.versions {
		if dropped := c.drop(ref); len(dropped) > 0 {
			embargoes := slices.DeleteFunc(v.embargoes, func(e api.Embargo) bool { return slices.Contains(dropped, e.Signal) })
			out.add(nil, amendment{ID: v.stored, Original: v.original, Sources: v.sources, Embargoes: embargoes}.save(ref))
		}
	}
	if err := out.wait(); err != nil {
		return err
	}
	return u.amendVersions(ctx)
}

func (u *Upgrader) readCopyChains(ctx context.Context) (*copyChains, error) {
	c := &copyChains{map[string]string{}, map[string]signal.Ref{}, map[signal.Ref]*oldVersion{}, map[signal.Ref][]string{}, map[string]api.Access{}}
	err := decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
		if r.Original == "" || !isHashed(r.ID) || c.originals[r.ID] != "" {
			return
		}
		if c.originals[r.ID] = r.Original; beginsRecording(r) {
			c.began[r.ID] = r.Ref()
		}
	})
	if err != nil || len(c.originals) == 0 {
		return c, err
	}
	var ids []string
	inputs := map[signal.Ref]bool{}
	err = errors.Join(
		decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
			if slices.ContainsFunc(r.IDs(), func(id string) bool { return c.originals[id] != "" }) {
				c.versions[r.Ref()], ids = slimmed(r), append(ids, r.Sources...)
				for _, input := range c.versions[r.Ref()].inputs {
					inputs[input] = true
				}
			}
		}),
		decodeEach(ctx, u, version.RecordPrefix, func(_ string, r *version.Record) {
			if inputs[r.Ref()] {
				c.versions[r.Ref()] = slimmed(r)
			}
		}))
	embargoes, unread := access.NewEdit(u.versions.Catalog).Embargoes(ctx, slices.Compact(slices.Sorted(slices.Values(ids))))
	for _, e := range embargoes {
		c.terms[e.Signal] = e.Access
	}
	return c, errors.Join(err, unread)
}

// drop takes the wrong IDs from a version's sources, after its inputs', and returns them.
func (c *copyChains) drop(ref signal.Ref) []string {
	v := c.versions[ref]
	if dropped, done := c.dropped[ref]; done || v == nil {
		return dropped
	}
	c.dropped[ref] = nil // a dump may name any input
	wrong := c.wrongSources(v)
	right := slices.DeleteFunc(slices.Clone(v.sources), func(id string) bool { return slices.Contains(wrong, id) })
	v.sources = slices.DeleteFunc(v.sources, func(id string) bool {
		covered := c.terms[id].Project == "" || slices.ContainsFunc(right, func(other string) bool { return c.terms[other] == c.terms[id] })
		if covered && slices.Contains(wrong, id) {
			c.dropped[ref] = append(c.dropped[ref], id)
			return true
		}
		return false
	})
	return c.dropped[ref]
}

// wrongSources returns the IDs that one of a version's inputs gave it by mistake, and that the other can't have given it.
func (c *copyChains) wrongSources(v *oldVersion) (wrong []string) {
	var needed []string
	for _, ref := range v.inputs {
		if input := c.versions[ref]; input != nil && slices.Contains(v.sources, input.stored) {
			wrong = slices.Concat(wrong, c.drop(ref), []string{c.originals[input.stored]})
			needed = slices.Concat(needed, input.sources, []string{input.stored})
			continue
		}
		for _, id := range v.sources {
			if first := c.began[id]; first.Name == ref.Name && first.Version > ref.Version {
				wrong = append(wrong, id)
			} else {
				needed = append(needed, id)
			}
		}
	}
	return slices.DeleteFunc(wrong, func(id string) bool { return slices.Contains(needed, id) })
}

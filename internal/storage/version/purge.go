package version

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// purgedAtOnce bounds a commit that every call behind it waits for.
const purgedAtOnce = 128

// purgeDropped purges every dropped version that nothing pins. A race that it keeps losing is left for the next round.
func (s *Store) purgeDropped(ctx context.Context) (failure error) {
	for page := (catalog.ListOptions{Limit: purgedAtOnce, KeysOnly: true}); ; {
		drops, _, err := s.Catalog.List(ctx, dropPrefix, page)
		if err != nil || len(drops) == 0 {
			return cmp.Or(failure, err)
		}
		rest, err := s.purgeResults(ctx, drops)
		if err != nil { // so that one bad record holds up no other
			rest = drops
		}
		var singly errgroup.Group
		singly.SetLimit(8)
		for _, e := range rest {
			singly.Go(func() error {
				// The branches of a recording share its extent, and so race.
				if err := UntilSettled(ctx, func() error { return s.purge(ctx, e) }); !errors.Is(err, ErrRaced) {
					return err
				}
				return nil
			})
		}
		if failure = cmp.Or(failure, singly.Wait()); len(drops) < page.Limit {
			return failure
		}
		page.After = drops[len(drops)-1].Key
	}
}

// purgeResults takes some keys under dropPrefix. In one commit it purges and frees the results among them whose
// going changes nothing else, as that of nearly every result does. It returns the other keys.
func (s *Store) purgeResults(ctx context.Context, drops []catalog.Entry) (rest []catalog.Entry, _ error) {
	results, err := s.unneededResults(ctx, drops)
	if err != nil || len(results) == 0 {
		return drops, err
	}
	var p part
	var owners []uint64
	purged := map[string]bool{}
	for _, v := range results {
		ref := v.Ref()
		own := []HoldingID{v.Holding}
		unchanged, ops, err := holding.Apply(holding.Graph{v.Held}, holding.Edit{Release: own, Delete: own})
		if err != nil {
			return nil, err
		}
		//guard:purge-results-record v.Same
		//guard:purge-results-holding unchanged
		//guard:purge-results-unpinned catalog.Empty(pinsOf(ref))
		//guard:purge-results-unhurt {Key: RefKey(DegradedPrefix, ref)}
		conds := slices.Concat(unchanged, []catalog.Cond{v.Same, catalog.Empty(pinsOf(ref)), {Key: RefKey(DegradedPrefix, ref)}})
		p.add(conds, append(slices.Concat(ops, deleteBelongings(v.Holding)), catalog.Delete(v.Same.Key), catalog.Delete(RefKey(dropPrefix, ref)), catalog.Delete(RefKey(UsedPrefix, ref)))...)
		owners, purged[RefKey(dropPrefix, ref)] = append(owners, v.Holding.Owner), true
	}
	owners = slices.Compact(slices.Sorted(slices.Values(owners)))
	same, noted, err := s.noteFreed(ctx, owners...)
	if err != nil {
		return nil, err
	}
	p.add(same, append(noted, SweepNotice(owners))...)
	return slices.DeleteFunc(slices.Clone(drops), func(e catalog.Entry) bool { return purged[e.Key] }), p.flush(ctx, s)
}

// unneededResults returns, with their holdings, the results among some drops that are neither pinned nor degraded, and that share nothing.
func (s *Store) unneededResults(ctx context.Context, drops []catalog.Entry) (results []*Version, _ error) {
	var prefixes []string
	for _, e := range drops {
		ref := RefIn(e.Key)
		prefixes = append(prefixes, RefKey(RecordPrefix, ref), pinsOf(ref), RefKey(DegradedPrefix, ref))
	}
	found, err := s.Catalog.ListMany(ctx, prefixes...) // the commit would fail for a name that a large drop has yet to settle
	if err != nil {
		return nil, err
	}
	var ids []HoldingID
	for lists := range slices.Chunk(found, 3) {
		records, pins, marks := lists[0], lists[1], lists[2]
		if len(records) != 1 || len(pins) > 0 || len(marks) > 0 {
			continue
		}
		if r, err := decode(records[0]); err == nil && r.Format == Format && r.Ingest == nil {
			results, ids = append(results, &Version{Record: *r, Same: records[0].Same()}), append(ids, r.Holding)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	holdings, err := s.Holdings(ctx, ids)
	for _, v := range results {
		v.Held = holdings[v.Holding]
	}
	//guard:purge-results-alone !standsAlone(v.Held)
	return slices.DeleteFunc(results, func(v *Version) bool { return v.Held == nil || !standsAlone(v.Held) }), err
}

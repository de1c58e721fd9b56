package version

// This file keeps a node's copy of the groups' places up to date. Every read, batch and commit needs that copy, and in a
// rebuild it is always behind. So catching up takes two calls, whose size is that of the changes, however large the cluster.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// GroupsSince returns the groups' places as of an epoch, or a later one. It asks the catalog only if this node has none so new.
func (s *Store) GroupsSince(ctx context.Context, epoch int64) (*placement.Groups, error) {
	if known := s.groups.Load(); known != nil && known.Epoch >= epoch {
		return known, nil
	}
	// All of a node's work learns of a change at once. One caller reads the records, and the rest find them read.
	select {
	case s.readingGroups <- struct{}{}:
		defer func() { <-s.readingGroups }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	known := s.groups.Load()
	if known != nil && known.Epoch >= epoch {
		return known, nil
	}
	ctx = catalog.ReadingAt(ctx, 0) // the copy serves every caller, so it never goes back
	groups, err := s.catchUp(ctx, known)
	if groups == nil && err == nil {
		groups, err = s.catchUp(ctx, s.relayedGroups(ctx))
	}
	if groups == nil && err == nil {
		groups, err = s.readGroups(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.groups.Store(groups)
	return groups, nil
}

// catchUp returns the present places, given earlier ones. It returns nil if there are none, or they are too far behind.
func (s *Store) catchUp(ctx context.Context, known *placement.Groups) (*placement.Groups, error) {
	if known == nil {
		return nil, nil
	}
	moves, err := s.Catalog.History(ctx, movedKey, known.Rev, EpochKey, PlacesKey)
	if err != nil || !moves.Whole {
		return nil, err
	}
	var keys []string
	for _, move := range moves.Entries {
		var moved []string
		if err := move.Decode(&moved); err != nil {
			return nil, err
		}
		for _, group := range moved {
			keys = append(keys, groupPrefix+group)
		}
	}
	slices.Sort(keys)
	var records []catalog.Entry
	for some := range slices.Chunk(slices.Compact(keys), catalog.MaxOps) {
		entries, err := s.Catalog.GetMany(catalog.ReadingAt(ctx, moves.Rev), some...)
		if err != nil {
			return nil, err
		}
		records = append(records, entries...)
	}
	return groupsWith(known, records, moves.Beside[0].Rev, moves.Beside[1].Rev)
}

// relayedGroups returns the places that this node's relay has, with no epoch, or nil.
// The records are as many as the nodes, so the catalog could not send all of them to each node that starts.
func (s *Store) relayedGroups(ctx context.Context) *placement.Groups {
	all, ok := s.Catalog.Relayed(ctx, groupPrefix)
	if !ok {
		return nil
	}
	groups, _ := groupsWith(&placement.Groups{}, all.Entries, 0, all.Rev) // the catalog's own copy gives any error
	return groups
}

// readGroups reads every place from the catalog.
func (s *Store) readGroups(ctx context.Context) (*placement.Groups, error) {
	var all catalog.Page
	for page, err := range s.Catalog.Pages(ctx, groupPrefix, catalog.ListOptions{Beside: []string{EpochKey, PlacesKey}}) {
		if err != nil {
			return nil, err
		}
		all.Entries, all.Beside = append(all.Entries, page.Entries...), page.Beside
	}
	return groupsWith(&placement.Groups{}, all.Entries, all.Beside[0].Rev, all.Beside[1].Rev)
}

// groupsWith returns the places in some epoch and at some revision, given earlier ones and the records that have been written since.
func groupsWith(earlier *placement.Groups, written []catalog.Entry, epoch, rev int64) (*placement.Groups, error) {
	records := make([]placement.Housed, len(written))
	for i, e := range written {
		place := placement.Place{Rev: e.Rev}
		g, err := placement.ParseGroup(strings.TrimPrefix(e.Key, groupPrefix))
		if err := cmp.Or(err, e.Decode(&place)); err != nil {
			return nil, err
		}
		records[i] = placement.Housed{Group: g, Place: place}
	}
	groups := earlier.With(records)
	groups.Epoch, groups.Rev = epoch, rev
	return groups, nil
}

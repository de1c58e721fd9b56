package version

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A load's files are in no group until it commits, so no repair looks after them. This file keeps their two copies meanwhile.

// Loads returns the loads that are under way.
func (s *Store) Loads(ctx context.Context) (loads []*Loading, _ error) {
	for next := (catalog.ListOptions{Limit: 1, KeysOnly: true}); ; {
		first, _, err := s.Catalog.List(ctx, loadPrefix, next)
		if err != nil || len(first) == 0 {
			return loads, err
		}
		hex, _, _ := strings.Cut(strings.TrimPrefix(first[0].Key, loadPrefix), "/")
		owner, _ := strconv.ParseUint(hex, 16, 64) // loadOf wrote it
		if l, err := s.Loading(ctx, owner); err == nil {
			loads = append(loads, l)
		} else if !errors.Is(err, errs.NotFound) {
			return nil, err
		}
		next.After = loadOf(owner) + "~" // past all its keys
	}
}

// loadedKeys reads a load's tree, and the keys of the pieces that are not yet in it, at one revision.
func (s *Store) loadedKeys(ctx context.Context, l *Loading) (have loaded, unfolded []catalog.Entry, _ error) {
	found, err := s.Catalog.ListMany(ctx, l.key("tree"), l.key("piece/"))
	if err != nil {
		return have, nil, err
	}
	for _, e := range found[0] {
		have.same, err = e.Same(), e.Decode(&have)
	}
	return have, found[1], err
}

// LoadedFiles yields the pages and pieces that a load has so far.
func (s *Store) LoadedFiles(ctx context.Context, l *Loading) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) {
		have, unfolded, err := s.loadedKeys(ctx, l)
		groups, unread := s.Groups(ctx)
		all := &manifest.Page{Children: have.Tree}
		for _, e := range unfolded {
			if page, undecoded := manifest.Decode(e.Value); undecoded != nil {
				err = undecoded
			} else {
				all.Pieces = append(all.Pieces, page.Pieces...)
			}
		}
		if err := cmp.Or(err, unread); err != nil {
			yield(replica.Piece{}, err)
			return
		}
		all.Files(s.Opener(ctx, segment.Background, groups), everyPage)(yield)
	}
}

func everyPage(*manifest.Child) bool { return true }

// SecureLoad gives a new copy to each of a load's files that lacks one, or has one on a node that is leaving.
func (s *Store) SecureLoad(ctx context.Context, l *Loading) error {
	have, unfolded, err := s.loadedKeys(ctx, l)
	if err != nil {
		return err
	}
	for _, e := range unfolded {
		page, err := manifest.Decode(e.Value)
		if err != nil {
			return err
		}
		secured, err := s.Files.Secure(ctx, segment.Background, l.Writer, page.Pieces, true)
		if err == nil && !slices.EqualFunc(secured, page.Pieces, func(a, b replica.Piece) bool { return slices.Equal(a.Copies, b.Copies) }) {
			//guard:load-secure-piece e.Same()
			err = s.Commit(ctx, []catalog.Cond{e.Same()}, catalog.Put(e.Key, (&manifest.Page{Pieces: secured}).Encode()))
		}
		if err != nil {
			return err
		}
	}
	return s.secureLoadedTree(ctx, l, have)
}

// secureLoadedTree lists a load's pieces in new pages, if any piece or page needs a new copy.
func (s *Store) secureLoadedTree(ctx context.Context, l *Loading, have loaded) error {
	groups, err := s.Groups(ctx)
	if err != nil {
		return err
	}
	tree, b, sound := &manifest.Page{Children: have.Tree}, s.NewBuilder(ctx, l.Writer, groups), true
	for files, err := range manifest.Chunks(tree.Files(b.Open, everyPage), Chunk) {
		if err != nil {
			return err
		}
		found, err := s.Files.Survey(ctx, files, replica.ByName, replica.EveryNode)
		if err != nil {
			return err
		}
		sound = sound && !slices.ContainsFunc(found, func(copies []replica.Condition) bool { return !replica.AllSound(copies) })
	}
	if sound {
		return nil
	}
	for pieces, err := range manifest.Chunks(tree.All(b.Open), Chunk) {
		if err == nil {
			pieces, err = s.Files.Secure(ctx, segment.Background, l.Writer, pieces, true)
		}
		if err == nil {
			err = b.Add(pieces...)
		}
		if err != nil {
			return err
		}
	}
	if have.Tree, err = b.Flush(); err != nil {
		return err
	}
	//guard:load-secure-tree have.same
	return s.Commit(ctx, []catalog.Cond{have.same}, catalog.PutJSON(have.same.Key, have))
}

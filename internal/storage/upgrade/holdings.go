package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Before this migration, loads, notes, checkpoints and lost+found were in no holding.
//
// A checkpoint needs no conversion: a job never goes on from one that another release saved.

const (
	loadsPrefix    = "table/load/" // OWNER/about, and formerly OWNER/tree and OWNER/piece/INDEX
	holdingsPrefix = "table/holding/"
	// lostDirectory was in each segment's, and had the files that are now unclaimed until a holding takes them.
	lostDirectory = "lost+found/"
)

func (u *Upgrader) holdEverything(ctx context.Context) error {
	if err := u.rewrite(ctx, loadsPrefix, func(e catalog.Entry) ([]catalog.Op, error) { return u.holdLoad(ctx, e) }); err != nil {
		return err
	}
	if err := u.rewrite(ctx, holdingsPrefix, func(e catalog.Entry) ([]catalog.Op, error) { return u.markIfNoted(ctx, e) }); err != nil {
		return err
	}
	return u.commit(ctx, nil, catalog.DeletePrefix("job/saved/"), catalog.Delete("table/spared"), catalog.Delete("table/unnoted"))
}

// holdLoad returns the changes that put one of a load's keys in its holding.
func (u *Upgrader) holdLoad(ctx context.Context, e catalog.Entry) ([]catalog.Op, error) {
	var owner uint64
	var index int64
	if _, err := fmt.Sscanf(e.Key, loadsPrefix+"%16x/piece/%d", &owner, &index); err == nil {
		return []catalog.Op{catalog.Delete(e.Key), catalog.Put(version.BatchKey(owner, index), e.Value)}, nil
	}
	keys, isAbout := strings.CutSuffix(e.Key, "about")
	var l version.Loading
	if !isAbout {
		return nil, nil
	} else if err := e.Decode(&l); err != nil {
		return nil, err
	} else if _, err := u.versions.LoadKept(ctx, l.Ref()); !errors.Is(err, errs.NotFound) {
		return nil, err
	}
	var folded struct {
		Tree  []manifest.Child `json:"tree"`
		Count int64            `json:"count"`
	}
	tree, err := u.versions.Catalog.Get(ctx, keys+"tree")
	if err := cmp.Or(err, tree.Decode(&folded)); err != nil {
		return nil, err
	}
	// Its files may name groups that had moved. The janitor then copies them to their homes.
	ops, err := l.Hold(folded.Tree, folded.Count)
	return append(ops, catalog.Delete(tree.Key), version.MarkDegraded(l.Ref())), err
}

// markIfNoted has the janitor look at a holding, if it is that of an open ingest with notes. That then gets one which the holding lists.
func (u *Upgrader) markIfNoted(ctx context.Context, e catalog.Entry) ([]catalog.Op, error) {
	var held version.Holding
	if err := e.Decode(&held); err != nil || !held.Open {
		return nil, err
	}
	var record struct {
		Ingest version.Ingest `json:"ingest"`
	}
	stored, err := u.versions.Catalog.Get(ctx, version.RefKey(version.RecordPrefix, held.Ref))
	if err := cmp.Or(err, stored.Decode(&record)); err != nil || !record.Ingest.Noted {
		return nil, err
	}
	return []catalog.Op{version.MarkDegraded(held.Ref)}, nil
}

func (*Upgrader) emptyLostDirectory(ctx context.Context, seg *segment.Segment) error {
	return seg.TakeIn(ctx, lostDirectory)
}

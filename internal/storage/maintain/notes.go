package maintain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// An open ingest's notes are in no group, so no repair copies them. They only repeat the catalog.
// So whenever some may have been lost, the ingest is given one new note that stands in for them all.

const unlabelledPath = "/node/maintain/unlabelled"

// unnotedKey lists, for Health, up to maxUnnoted of the ingests whose notes could not be written. It is absent if there are none.
const (
	unnotedKey = "table/unnoted"
	maxUnnoted = 20
)

// fullNote is the last such note that this node wrote for an ingest.
type fullNote struct {
	hash uint64
	file replica.Piece
}

func (k *Keeper) unlabelledHere(context.Context, struct{}) ([]uint64, error) {
	return k.unlabelled(), nil
}

// noteKeeper is the janitor's part.
type noteKeeper struct {
	*Keeper
	// unwalked is set at first and by each census, when an ingest may have no note left by which to find it.
	unwalked atomic.Bool
	// triedTo is the revision up to which starts have been taken up. Their audits wait for that.
	triedTo atomic.Int64

	troubles string              // the starts and troubles that have been allowed for
	due      map[signal.Ref]bool // the ingests that have yet to be given their notes since
}

func newNoteKeeper(k *Keeper) *noteKeeper {
	n := &noteKeeper{Keeper: k, due: map[signal.Ref]bool{}}
	n.unwalked.Store(true)
	return n
}

func (n *noteKeeper) step(ctx context.Context) error {
	starts := n.repairer.lastStart()
	var failure error
	if n.unwalked.Swap(false) {
		for r, err := range n.versions.Records(ctx, "") {
			if failure = err; err != nil {
				n.unwalked.Store(true)
				break
			} else if r.IsNoted() {
				n.due[r.Ref()] = true
			}
		}
	}
	if troubles := fmt.Sprintln(starts, n.troublesOf(n.troubled())); troubles != n.troubles {
		refs, err := n.notedIngests(ctx)
		if err != nil {
			return err
		}
		for _, ref := range refs {
			n.due[ref] = true
		}
		n.troubles = troubles
	}
	maps.DeleteFunc(n.due, func(ref signal.Ref, _ bool) bool {
		err := n.renewNote(ctx, ref)
		failure = cmp.Or(failure, err)
		return err == nil
	})
	if err := n.listUnnoted(ctx); err != nil {
		return err
	}
	n.triedTo.Store(starts) // even after a failure, or full disks would keep audits open
	return failure
}

// listUnnoted makes unnotedKey say which ingests are still due.
func (n *noteKeeper) listUnnoted(ctx context.Context) error {
	listed, err := n.versions.Catalog.Get(ctx, unnotedKey)
	if err != nil || listed.Rev == 0 && len(n.due) == 0 {
		return err
	} else if len(n.due) == 0 {
		return n.versions.Commit(ctx, nil, catalog.Delete(unnotedKey))
	}
	var names []string
	for ref := range n.due {
		names = append(names, ref.String())
	}
	slices.Sort(names)
	put := catalog.PutJSON(unnotedKey, names[:min(len(names), maxUnnoted)])
	if bytes.Equal(put.Value(), listed.Value) {
		return nil
	}
	return n.versions.Commit(ctx, nil, put)
}

// unnoted returns what unnotedKey lists.
func (k *Keeper) unnoted(ctx context.Context) (names []string, _ error) {
	listed, err := k.versions.Catalog.Get(ctx, unnotedKey)
	if err == nil {
		err = listed.Decode(&names)
	}
	return names, err
}

// renewNotes leaves every open ingest with a note that does not depend on a node that is draining.
func (k *Keeper) renewNotes(ctx context.Context) error {
	refs, err := k.notedIngests(ctx)
	for _, ref := range refs {
		err = cmp.Or(err, k.renewNote(ctx, ref))
	}
	return err
}

// notedIngests returns the open ingests of which a node within reach may have a note.
func (k *Keeper) notedIngests(ctx context.Context) (refs []signal.Ref, _ error) {
	replies, _ := askAll[[]uint64](ctx, k, unlabelledPath, struct{}{})
	unlabelled := slices.Concat(slices.Collect(maps.Values(replies))...)
	slices.Sort(unlabelled)
	for ids := range slices.Chunk(slices.Compact(unlabelled), ownersAtOnce) {
		owners, err := k.versions.Owners(ctx, ids, false)
		if err != nil {
			return nil, err
		}
		for _, o := range owners {
			if o.Open() {
				refs = append(refs, o.Holdings[version.HoldingID{Owner: o.ID}].Ref)
			}
		}
	}
	return refs, nil
}

// renewNote writes an open ingest's full note, unless the last one says the same and has both its copies.
func (k *Keeper) renewNote(ctx context.Context, ref signal.Ref) error {
	v, err := k.versions.Load(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && !v.IsNoted() {
		return nil
	} else if err != nil {
		return err
	}
	data, err := v.FullNote()
	if err != nil {
		return err
	}
	note := fullNote{hash: xxh3.Hash(data)}
	if last, ok := k.fullNotes.Get(ref); ok && last.hash == note.hash {
		found, err := k.files.Survey(ctx, []replica.Piece{last.file}, replica.ByName, replica.EveryNode)
		if err != nil || replica.AllSound(found[0]) {
			return err
		}
	}
	if note.file, err = k.versions.WriteNote(ctx, v.Ingest.Writer, data); err != nil {
		return fmt.Errorf("writing the note of the open ingest %s: %w", ref, err)
	}
	k.fullNotes.Add(ref, note)
	return nil
}

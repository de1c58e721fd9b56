package version

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Lost+found is the nameless holdings that keep the committed files which the catalog did not know. Each lists, as plain
// bytes, its own links to some files of one writer, or to some whole stripes. So nothing that becomes of any other holding can free them.

// AnyWriter is the writer of a holding of stripes, since the data and the parity of one have different writers.
const AnyWriter = 0

// AddWhereTheyLie is Add for links to files that name their own further homes, if they have any.
func (w *Mover) AddWhereTheyLie(files []replica.Piece) error {
	w.Groups.Enter(files)
	return w.Builder.Add(files...)
}

// PublishFound commits the files that have been added, all of which one owner wrote, as part of lost+found. It ends the mover.
func (w *Mover) PublishFound(ctx context.Context, writer uint64) (err error) {
	held := Holding{ID: HoldingID{Owner: w.Owner}, Ref: FoundHolding{w.Owner, writer}.Ref(), Code: w.code}
	if held.Tree, err = w.Flush(); err != nil {
		return err
	}
	ops, err := createNameless(held)
	if err != nil {
		return err
	}
	return w.Commit(ctx, &manifest.Page{Children: held.Tree}, nil, append(ops, w.ending(held.Ref)...)...)
}

// FoundHolding is a holding in lost+found, with links to files that Writer wrote.
type FoundHolding struct {
	Owner  uint64 `json:"owner"`
	Writer uint64 `json:"writer"`
}

// Ref returns the holding's reference.
func (f FoundHolding) Ref() signal.Ref { return ForFound.ref(fmt.Sprintf("%016x", f.Writer), f.Owner) }

// FoundHoldings returns those that may have files of some writers, or with no writers all of them.
func (s *Store) FoundHoldings(ctx context.Context, writers ...uint64) (found []FoundHolding, _ error) {
	prefix := namelessPrefix + ForFound.prefix()
	prefixes := []string{prefix}
	if len(writers) > 0 {
		prefixes, writers = nil, append(slices.Clip(writers), AnyWriter)
	}
	for _, writer := range slices.Compact(slices.Sorted(slices.Values(writers))) {
		prefixes = append(prefixes, fmt.Sprintf("%s%016x", prefix, writer))
	}
	for _, under := range prefixes {
		for e, err := range s.Catalog.All(ctx, under, catalog.ListOptions{KeysOnly: true}) {
			var f FoundHolding
			if err == nil {
				_, err = fmt.Sscanf(e.Key, prefix+"%16x"+namelessMark+"%16x", &f.Writer, &f.Owner)
			}
			if err != nil {
				return nil, err
			}
			found = append(found, f)
		}
	}
	return found, nil
}

// FreeFound gives up the holdings in lost+found, but for any that were made since catalog.Seen.
func (s *Store) FreeFound(ctx context.Context) error {
	return s.EachKey(ctx, namelessPrefix+ForFound.prefix(), "", func(ctx context.Context, e catalog.Entry) error {
		var id HoldingID
		//guard:found-seen e.Rev > seen
		if seen := catalog.Seen(ctx); seen != 0 && e.Rev > seen {
			return errs.Conflict.Errorf("lost+found has gained files since this request was made, and keeps those: look at it, and purge it again")
		} else if err := e.Decode(&id); err != nil {
			return err
		}
		held, err := s.Holding(ctx, id)
		if err != nil {
			return err
		}
		same, ops, err := release(held)
		if err != nil {
			return err
		}
		//guard:found-listed e.Same()
		//guard:found-holding same
		return s.Commit(ctx, append(same, e.Same()), append(ops, catalog.Delete(e.Key))...)
	})
}

// Dissolve marks a holding of lost+found as Dissolved. Its record stays until a purge, for the sake of disks that are away.
func (s *Store) Dissolve(ctx context.Context, held *Holding) error {
	held.Tree, held.Dissolved = nil, true
	//guard:dissolve-holding held.Same
	return s.Commit(ctx, []catalog.Cond{held.Same}, held.Put(), SweepNotice([]uint64{held.ID.Owner}))
}

// AsVouchedFor returns a file that a holding of some reference lists, without any Sum by which its copies may not be judged.
// Lost+found takes that from the first copy that it meets, which may be the wrong one.
func AsVouchedFor(ref signal.Ref, p replica.Piece) replica.Piece {
	if purpose, _ := PurposeOf(ref); purpose == ForFound {
		p.Sum = 0
	}
	return p
}

package version

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// writer is the value of a live key.
type writer struct {
	// Until is when the janitor may release the writer. Zero means never.
	Until time.Time `json:"until,omitzero"`
	// Load marks a load, which can't go on once it is released.
	Load bool `json:"load,omitempty"`
}

// Register makes owner a writer, whose files are kept until it is released. It
// must be committed before the first file is written, and never a second time.
func Register(owner string) catalog.Op {
	return catalog.PutJSON(LiveKey(replica.OwnerID(owner)), writer{})
}

// Release ends a writer. It can no longer publish, and its unpublished files go.
func Release(owner string) catalog.Op { return catalog.Delete(LiveKey(replica.OwnerID(owner))) }

// Renew registers an ingest's writer for another term. The janitor releases one that has been
// idle that long, so that the files of failed batches can go.
func (s *Store) Renew(owner uint64) catalog.Op {
	return catalog.PutJSON(LiveKey(owner), writer{Until: s.Clock.Now().Add(TermPaces * s.Pace)})
}

// releaseIdle ends a writer whose term is over. A wrong clock can only cost a
// batch a second try, since batches are fenced by the live key.
func (s *Store) releaseIdle(ctx context.Context, e catalog.Entry, owner uint64, w writer) error {
	//guard:release-when-due s.Clock.Now().Before(w.Until)
	if s.Clock.Now().Before(w.Until) {
		return nil
	}
	//guard:release-idle e.Same()
	return s.Commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key), catalog.DeletePrefix(loadOf(owner)))
}

// Writing holds while an ingest is as it was read, and its writer has been live since.
func (v *Version) Writing() []catalog.Cond {
	//guard:batch-live catalog.Exists(LiveKey(v.Ingest.Writer))
	//guard:batch-holding v.Held.Same
	//guard:batch-epoch InEpoch(v.Groups)
	return []catalog.Cond{catalog.Exists(LiveKey(v.Ingest.Writer)), v.Held.Same, InEpoch(v.Groups)}
}

// Revive registers an open ingest's writer again, if it has been released, and then returns ErrRaced.
func (s *Store) Revive(ctx context.Context, v *Version) error {
	live, err := s.Catalog.Get(ctx, LiveKey(v.Ingest.Writer))
	if err != nil || live.Rev != 0 {
		return err
	}
	if v.Dropped && !v.InTrash { // nothing would end the writer, and collectors pass over its files
		return NotFound(v.Ref())
	}
	v.Held.Term++ // files from before the release may have been collected, and can't be committed now
	//guard:resume-record v.Same
	//guard:resume-holding v.Held.Same
	//guard:resume-released live.Same()
	return cmp.Or(s.Commit(ctx, []catalog.Cond{v.Same, v.Held.Same, live.Same()}, v.Held.Put(), s.Renew(v.Ingest.Writer)), ErrRaced)
}

// IdleSince returns catalog.ErrOvertaken if an open ingest has been resumed or sent a batch since catalog.Seen, and refuses one that is newer than that.
// live is its writer's key, which each batch rewrites. The conditions hold until the ingest is resumed, which gives it a new note.
func (s *Store) IdleSince(ctx context.Context, v *Version, live catalog.Entry) ([]catalog.Cond, error) {
	seen, notes := catalog.Seen(ctx), notesOf(v.Ingest.Writer)
	if seen == 0 {
		return nil, nil
	} else if err := v.UnchangedSince(seen); err != nil {
		return nil, err
	}
	found, err := s.Catalog.ListMany(ctx, TailOf(v.Ingest.Writer), notes)
	if err != nil {
		return nil, err
	}
	// A fold may have taken the new batches' records. Revive also rewrites the writer's key, but together with the holding.
	folded := len(v.Tail) == 0 && live.Rev > seen && live.Rev != v.Held.Same.Rev
	if folded || slices.ContainsFunc(slices.Concat(found...), func(e catalog.Entry) bool { return e.Rev > seen }) {
		return nil, catalog.ErrOvertaken
	}
	return []catalog.Cond{catalog.Unchanged(notes, seen)}, nil
}

// AdoptFor is Mover.Adopt for the live writer of an open ingest.
func (s *Store) AdoptFor(ctx context.Context, writer uint64, orders []replica.Recopy) ([]replica.Piece, []error) {
	return (&Mover{store: s, Owner: writer}).Adopt(ctx, orders)
}

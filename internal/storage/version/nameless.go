package version

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A nameless holding keeps files that no version lists: those of a load under way, of a job's checkpoints, or of lost+found.
// It has a reference that no signal can have, and LoadKept gives it the shape of a version. So it is labelled, repaired,
// surveyed and marked as degraded exactly as a version is.

// Purpose says why a nameless holding exists.
type Purpose string

// The purposes. Each has a subject: the name that is being loaded, the job's ID, or the owner that wrote the files.
const (
	ForLoad  Purpose = "load"
	ForJob   Purpose = "job"
	ForFound Purpose = "found"
)

// namelessMark begins each part of a nameless reference: ~PURPOSE~SUBJECT~OWNER. No signal's name has it.
const namelessMark = "~"

func (p Purpose) prefix() string { return namelessMark + string(p) + namelessMark }

func (p Purpose) ref(subject string, owner uint64) signal.Ref {
	return signal.Ref{Name: fmt.Sprintf("%s%s%s%016x", p.prefix(), subject, namelessMark, owner), Version: 1}
}

// PurposeOf returns the purpose and the subject of a nameless reference. A version's has neither.
func PurposeOf(ref signal.Ref) (_ Purpose, subject string) {
	if parts := strings.Split(ref.Name, namelessMark); len(parts) == 4 {
		return Purpose(parts[1]), parts[2]
	}
	return "", ""
}

// Title says, in a user's words, what a reference stands for.
func Title(ref signal.Ref) string {
	purpose, subject := PurposeOf(ref)
	return map[Purpose]string{"": ref.String(), ForLoad: "the load of " + subject, ForJob: "job " + subject, ForFound: "lost+found"}[purpose]
}

// createNameless returns the changes that store a new nameless holding, and the key that refers to it.
func createNameless(h Holding) ([]catalog.Op, error) {
	ops, err := holding.Create(h)
	return append(ops, putNameless(&h)), err
}

func putNameless(h *Holding) catalog.Op { return catalog.PutJSON(RefKey(namelessPrefix, h.Ref), h.ID) }

// LoadKept is Load for those who look after files. It also takes a nameless reference, and reads an open ingest's Notes.
func (s *Store) LoadKept(ctx context.Context, ref signal.Ref) (v *Version, err error) {
	if purpose, _ := PurposeOf(ref); purpose == "" {
		return s.load(ctx, ref, s.loadNoted)
	}
	var id HoldingID
	e, err := s.Catalog.Get(ctx, RefKey(namelessPrefix, ref))
	if err := cmp.Or(err, e.Decode(&id)); err != nil || e.Rev == 0 {
		return nil, cmp.Or(err, NotFound(ref))
	}
	owners, err := s.Owners(ctx, []uint64{id.Owner}, true)
	if err != nil {
		return nil, err
	}
	v = &Version{Record: Record{Format: Format, Holding: id}, Same: e.Same(), Held: owners[0].Holdings[id], Tail: owners[0].tail}
	if v.Held == nil || v.Held.Ref != ref {
		return nil, NotFound(ref)
	}
	v.Name, v.Version, v.OnSegments = ref.Name, ref.Version, v.Held.OnSegments
	v.Groups, err = s.Groups(ctx)
	return v, err
}

// AllKept yields every reference that LoadKept takes. The nameless come first, so that one which becomes a version meanwhile is not missed.
func (s *Store) AllKept(ctx context.Context) iter.Seq2[signal.Ref, error] {
	return s.RefsUnder(ctx, namelessPrefix, RecordPrefix)
}

// RefsUnder yields the references that end the keys under some prefixes.
func (s *Store) RefsUnder(ctx context.Context, prefixes ...string) iter.Seq2[signal.Ref, error] {
	return func(yield func(signal.Ref, error) bool) {
		for _, prefix := range prefixes {
			for e, err := range s.Catalog.All(ctx, prefix, catalog.ListOptions{KeysOnly: true, Latest: true}) {
				if !yield(RefIn(e.Key), err) || err != nil {
					return
				}
			}
		}
	}
}

// freeAbandoned deletes the holdings of a load or a job whose writer was released without committing. Such a writer never returns.
// e is the key under namelessPrefix, which the commit would have deleted.
func (s *Store) freeAbandoned(ctx context.Context, e catalog.Entry) error {
	var id HoldingID
	if err := e.Decode(&id); err != nil {
		return err
	}
	//guard:abandoned-not-live live.Rev != 0
	if live, err := s.Catalog.Get(ctx, LiveKey(id.Owner)); err != nil || live.Rev != 0 {
		return err
	}
	conds, ops, err := s.noteFreed(ctx, id.Owner)
	if err != nil {
		return err
	}
	ops = append(ops, catalog.Delete(e.Key), catalog.DeletePrefix(holdingsOf(id.Owner)), catalog.DeletePrefix(TailOf(id.Owner)), SweepNotice([]uint64{id.Owner}))
	//guard:abandoned-uncommitted e.Same()
	return s.Commit(ctx, append(conds, e.Same()), ops...)
}

// soundAgain returns pieces that an open holding keeps, for a commit that promises two sound copies of each.
// One that lacks a copy is written anew in both, since its files carry the label of the group that they are in.
// If any is, the holding must be marked as Trimmed.
func (s *Store) soundAgain(ctx context.Context, class segment.Class, owner uint64, groups *placement.Groups, held []replica.Piece) ([]replica.Piece, error) {
	pieces, err := s.Files.Rewrite(ctx, class, owner, groups.LocateAll(held))
	if err != nil {
		if now, unread := s.Groups(ctx); unread != nil || now.Epoch != groups.Epoch { // the files may only have moved
			return nil, cmp.Or(unread, ErrRaced)
		}
		return nil, err
	}
	for i, p := range pieces {
		if p.Copies[0].File == held[i].Copies[0].File {
			pieces[i] = held[i]
		} else {
			s.Enter(groups, pieces[i:i+1], len(held[i].Further) > 0)
		}
	}
	return pieces, nil
}

package maintain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file gives a mover the stripes that a manifest in lost+found lists. Their files stay where they lie, so that takes no room.

// mostInHand bounds the pieces that wait for the rest of their stripes. It is more than a seal deals at once.
const mostInHand = 64 * version.Chunk

// sightedStripe is a stripe as it was listed, and where each member's file is now.
type sightedStripe struct {
	*replica.Stripe
	seen [][]sighting // by role
	// asItIs says that it is to be linked even if it can't be read, and that seen has its damaged files.
	asItIs bool
}

// sight looks for the files of some stripes.
func (k *Keeper) sight(ctx context.Context, stripes []*replica.Stripe) (sighted []sightedStripe, _ error) {
	for some := range slices.Chunk(stripes, version.Chunk/8) {
		var files []sought
		for _, st := range some {
			for _, m := range st.Members {
				files = append(files, sought{Name: m.File, Size: m.Size})
			}
		}
		seen, err := k.where(ctx, files)
		if err != nil {
			return nil, err
		}
		for _, st := range some {
			sighted, seen = append(sighted, sightedStripe{Stripe: st, seen: seen[:len(st.Members)]}), seen[len(st.Members):]
		}
	}
	return sighted, nil
}

// sightRemains looks for the damaged files of those stripes that can't be read, since some of their pages may be.
func (k *Keeper) sightRemains(ctx context.Context, stripes []sightedStripe) error {
	roster := k.files.Roster()
	for i, st := range stripes {
		if _, readable := st.homes(roster, k.versions.View(roster)); readable {
			continue
		}
		var files []sought
		for _, m := range st.Members {
			files = append(files, sought{Name: m.File, Size: m.Size, Damaged: true})
		}
		damaged, err := k.where(ctx, files)
		if err != nil {
			return err
		}
		for role, copies := range damaged {
			if len(st.seen[role]) == 0 && len(copies) > 0 {
				st.seen[role], stripes[i].asItIs = copies, true
			}
		}
	}
	return nil
}

// homes returns those that the stripe is to have, or false if too few of its files have been seen.
func (st sightedStripe) homes(r *replica.Roster, view placement.View) (placement.Slots, bool) {
	holders := make([][]replica.Site, len(st.seen))
	for role, seen := range st.seen {
		for _, s := range seen {
			holders[role] = append(holders[role], s.Site)
		}
	}
	return placement.WhereItLies(r, view, st.Stripe, holders)
}

// linkStripes gives w links to the files of those stripes that can be read or are to stay as they are, and returns what it is to list, by their old names.
// A file that is missing is left to repair.
func (k *Keeper) linkStripes(ctx context.Context, w *version.Mover, stripes []sightedStripe) (map[segment.Name]*replica.Stripe, error) {
	roster, linked := k.files.Roster(), map[segment.Name]*replica.Stripe{}
	view := k.versions.View(roster)
	var files []replica.Copy
	for _, st := range stripes {
		homes, ok := st.homes(roster, view)
		if !ok && (!st.asItIs || homes.Len() == 0) {
			continue
		}
		own := st.At(homes.Sites())
		for role, m := range own.Members {
			own.Members[role].File = m.File.As(w.Owner)
			i := slices.IndexFunc(st.seen[role], func(s sighting) bool { return s.Site == m.Site })
			if i >= 0 {
				files = append(files, st.seen[role][i].Copy)
			}
			w.Short = w.Short || st.asItIs || i < 0 || view.Unfit(m.Site)
		}
		linked[st.Name()] = own
	}
	err := cmp.Or(k.files.Link(ctx, files, w.Owner)...)
	if errors.Is(err, errs.NotFound) { // sorting or adoption has renamed it
		err = version.ErrRaced
	}
	return linked, err
}

// inStripe returns a piece as the member of its role in a stripe that w has linked.
func inStripe(w *version.Mover, p replica.Piece, st *replica.Stripe) replica.Piece {
	p.Stripe, p.Copies, p.Gen = st, []replica.Copy{st.Members[p.Role].Copy}, 0
	entered := []replica.Piece{p}
	w.Groups.Enter(entered)
	return entered[0]
}

// link has w list some pieces of a manifest in lost+found, in the stripes that they have.
func (m *rowMover) link(ctx context.Context, w *version.Mover, pieces iter.Seq2[replica.Piece, error]) error {
	var run []replica.Piece
	partial := replica.PartialStripes{}
	for p, err := range pieces {
		if err != nil {
			return err
		}
		partial.Add(p)
		if run = append(run, p); len(run) == mostInHand || len(run) >= version.Chunk && len(partial) == 0 {
			if err := m.linkRun(ctx, w, run, partial); err != nil {
				return err
			}
			run, partial = nil, replica.PartialStripes{}
		}
	}
	return m.linkRun(ctx, w, run, partial)
}

// linkRun is link for pieces in hand. It codes afresh any whose stripes are not all there, as at the end of an ingest that was open at the backup.
func (m *rowMover) linkRun(ctx context.Context, w *version.Mover, run []replica.Piece, partial replica.PartialStripes) error {
	var whole []*replica.Stripe
	for _, p := range run {
		if len(p.Companions()) > 0 && !partial.Has(p) && placement.FirstGroup(p).Code() == w.Code {
			whole = append(whole, p.Stripe)
		}
	}
	sighted, err := m.sight(ctx, whole)
	if err == nil && len(m.unfound) > 0 {
		err = m.sightRemains(ctx, sighted)
	}
	if err != nil {
		return err
	}
	linked, err := m.linkStripes(ctx, w, sighted)
	if err != nil {
		return err
	}
	var rest []replica.Piece
	var at []int
	for i, p := range run {
		if p.Stripe != nil && linked[p.Stripe.Name()] != nil {
			run[i] = inStripe(w, p, linked[p.Stripe.Name()])
		} else {
			rest, at = append(rest, p), append(at, i)
		}
	}
	if len(rest) > 0 {
		for lap := range slices.Chunk(rest, placement.Lap(len(m.files.Roster().Nodes), int64(len(rest)), w.Code)) {
			if err := m.encodeLap(ctx, w, lap, m.surveyFound); err != nil {
				return err
			}
		}
	}
	for k, i := range at {
		run[i] = rest[k]
	}
	return w.AddStripes(run)
}

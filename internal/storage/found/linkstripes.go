package found

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file gives a mover the stripes that a manifest in lost+found lists. Their files stay where they lie, so that takes no room.

// sightedStripe is a stripe as it was listed, and where each member's file is now.
type sightedStripe struct {
	*replica.Stripe
	seen [][]sighting // by role
	// asItIs says that it is to be linked even if it can't be read, and that seen has its damaged files.
	asItIs bool
}

// sight looks for the files of some stripes.
func (lf *LostAndFound) sight(ctx context.Context, stripes []*replica.Stripe) (sighted []sightedStripe, _ error) {
	for some := range slices.Chunk(stripes, version.Chunk/8) {
		var files []sought
		for _, st := range some {
			for _, m := range st.Members {
				files = append(files, sought{Name: m.File, Size: m.Size})
			}
		}
		seen, err := lf.where(ctx, files)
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
func (lf *LostAndFound) sightRemains(ctx context.Context, stripes []sightedStripe) error {
	roster := lf.files.Roster()
	for i, st := range stripes {
		if _, readable := st.homes(roster, lf.versions.View(roster)); readable {
			continue
		}
		var files []sought
		for _, m := range st.Members {
			files = append(files, sought{Name: m.File, Size: m.Size, Damaged: true})
		}
		damaged, err := lf.where(ctx, files)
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

// homes returns the homes that the stripe is to have, which are where its files lie. It returns false if too few have been seen to read it.
func (st sightedStripe) homes(r *replica.Roster, view placement.View) (placement.Slots, bool) {
	holders := make([][]replica.Site, len(st.seen))
	for role, seen := range st.seen {
		for _, s := range seen {
			holders[role] = append(holders[role], s.Site)
		}
	}
	return placement.WhereItLies(r, view, st.Stripe, holders)
}

// linkStripes gives w links to the files of the stripes that can be read, or are marked asItIs. It returns the stripes that w is to list, by their old names.
// A file that is missing is left to repair.
func (lf *LostAndFound) linkStripes(ctx context.Context, w *version.Mover, stripes []sightedStripe) (map[segment.Name]*replica.Stripe, error) {
	roster, linked := lf.files.Roster(), map[segment.Name]*replica.Stripe{}
	view := lf.versions.View(roster)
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
	err := cmp.Or(lf.files.Link(ctx, files, w.Owner)...)
	if errors.Is(err, errs.NotFound) { // sorting or adoption has renamed it
		err = version.ErrRaced
	}
	return linked, err
}

// InStripe returns a piece as a member of a stripe that w has linked.
func InStripe(w *version.Mover, p replica.Piece, st *replica.Stripe) replica.Piece {
	p.Stripe, p.Copies, p.Gen = st, []replica.Copy{st.Members[p.Role].Copy}, 0
	entered := []replica.Piece{p}
	w.Groups.Enter(entered)
	return entered[0]
}

// LinkListed gives w links to the files of those of some stripes that can be read, and returns the stripes that it is to list, by their old names.
// With damagedToo it also takes those that can't be read, for the sake of the sound pages in their damaged files.
func (lf *LostAndFound) LinkListed(ctx context.Context, w *version.Mover, stripes []*replica.Stripe, damagedToo bool) (map[segment.Name]*replica.Stripe, error) {
	sighted, err := lf.sight(ctx, stripes)
	if err == nil && damagedToo {
		err = lf.sightRemains(ctx, sighted)
	}
	if err != nil {
		return nil, err
	}
	return lf.linkStripes(ctx, w, sighted)
}

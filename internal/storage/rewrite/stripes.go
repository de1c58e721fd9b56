package rewrite

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file writes a mover's stripes.

const (
	// mostPasses bounds the times that a seal goes through its pieces. The commit then judges.
	mostPasses = 8
	// lapTries is how often, a tick apart, the stripes that failed are dealt again, as when a node has just gone.
	lapTries = 5
)

// encode puts some pieces into new stripes, and has w list them.
// A long seal meets repairs and rebalances, and a group that has moved takes no new stripe.
// So if any has moved, it goes through its own list again, and writes afresh only the stripes that could not be committed.
func (m *rowMover) encode(ctx context.Context, w *version.Mover, pieces iter.Seq2[replica.Piece, error], look upkeep.Surveyor) error {
	cost, err := costOf(w.Code(), pieces) // the totals don't give it, since a move may have split the base's pieces
	if err != nil {
		return err
	}
	release, err := m.room.claim(cost)
	if err != nil {
		return err
	}
	defer release()
	w.Excess = cost.excess()
	size, placesRev := placement.Lap(len(m.files.Roster().Nodes), cost.pieces, w.Code()), w.Groups.Rev
	for pass := 1; ; pass++ {
		for lap, err := range manifest.Laps(pieces, size) {
			if err == nil {
				err = m.encodeLap(ctx, w, lap, look)
			}
			if err == nil {
				err = w.AddStripes(lap)
			}
			if err != nil {
				return err
			}
		}
		groups, err := m.versions.Groups(ctx)
		if err != nil || groups.Rev == placesRev || pass == mostPasses {
			return err
		}
		if pieces, err = w.StartOver(ctx, groups); err != nil {
			return err
		}
		placesRev = groups.Rev
	}
}

// encodeLap replaces each of a batch of pieces with its form in a sound stripe of w.
func (m *rowMover) encodeLap(ctx context.Context, w *version.Mover, lap []replica.Piece, look upkeep.Surveyor) error {
	wanted := make([]replica.Site, len(lap))
	for i, p := range lap {
		if wanted[i] = p.Copies[0].Site; p.Copies[0].File.Owner != w.Owner {
			wanted[i] = *m.place(w.Groups.Locate(p), m.ordinal)[0].Want[0]
			m.ordinal++
		}
	}
	for try := 1; ; try++ {
		err := m.encodeRest(ctx, w, lap, wanted, look)
		if try == lapTries || !errors.Is(err, errs.Unavailable) || !sleep.For(ctx, m.versions.Pace) {
			return err
		}
	}
}

// encodeRest replaces each piece of a lap that is not yet in a stripe which w could commit.
func (m *rowMover) encodeRest(ctx context.Context, w *version.Mover, lap []replica.Piece, wanted []replica.Site, look upkeep.Surveyor) error {
	groups, err := m.versions.Groups(ctx)
	if err != nil {
		return err
	}
	located, found, err := look(ctx, groups, lap, replica.ByName)
	if err != nil {
		return err
	}
	fit := func(i int) bool {
		return lap[i].Copies[0].File.Owner == w.Owner && !groups.Moved(placement.FirstGroup(lap[i])) && replica.AllSound(found[i])
	}
	partial := replica.PartialStripes{} // an earlier try may have put some of a sound stripe's pieces in others
	for i, p := range lap {
		if fit(i) {
			partial.Add(p)
		}
	}
	var at []int // in the lap
	var stays []placement.Slots
	for i, p := range lap {
		if w.IsLost(p) {
			continue
		} else if replica.AllGone(found[i]) && m.lacks(ctx, p) {
			lost, err := m.unwritten(w, groups, located[i])
			if err != nil {
				return err
			}
			lap[i] = lost
			continue
		}
		//guard:seal-redeals-whole partial.Has(p) => partial.Has(p) && false
		if !fit(i) || partial.Has(p) {
			others := slices.DeleteFunc(slices.Clone(located[i].Copies), func(c replica.Copy) bool { return c.Node == wanted[i].Node })
			at, stays = append(at, i), append(stays, placement.SlotsOf(wanted[i]).And(placement.SitesOf(others)))
		}
	}
	if len(at) == 0 {
		return nil
	}
	stripes, err := m.deal(w.Code(), stays)
	if err != nil {
		return err
	}
	orders := make([]replica.Sealing, len(stripes))
	for i, stripe := range stripes {
		orders[i] = replica.Sealing{Pieces: make([]replica.Piece, w.Code().K), Homes: stripe.Homes.Sites(), Owner: w.Owner, Class: m.class}
		for role, piece := range stripe.Rows {
			orders[i].Pieces[role] = located[at[piece]]
		}
	}
	made, failures := m.sealQuickly(ctx, orders)
	for i, stripe := range stripes {
		if failures[i] != nil {
			continue
		}
		for role, piece := range stripe.Rows {
			lap[at[piece]] = withSpare(made[i].Pieces[role], located[at[piece]])
			lap[at[piece]].Gen = 0
			groups.Enter(lap[at[piece]:][:1])
		}
		w.Copied += made[i].Copied
		m.moved.Add(made[i].Copied)
	}
	return cmp.Or(failures...)
}

var errSlowHome = errs.Unavailable.Errorf("a node or disk became slow while it was being given stripes: try again")

// sealQuickly is SealAll, but gives up the stripes that are left if one of their homes becomes slow.
// They would fill its link, and so hold up the rebuild of any rows whose last copy is there.
func (m *rowMover) sealQuickly(ctx context.Context, orders []replica.Sealing) ([]replica.Sealed, []error) {
	roster, sound := m.files.Roster(), map[replica.Site]bool{}
	for _, o := range orders {
		for _, home := range o.Homes {
			sound[home] = roster.Sound(home)
		}
	}
	sealing, stop := m.versions.Until(ctx, errSlowHome, func(view placement.View) bool {
		return slices.ContainsFunc(roster.Sites, func(site replica.Site) bool { return sound[site] && view(site).Unsound })
	})
	defer stop()
	made, failures := m.files.SealAll(sealing, orders)
	for i, err := range failures {
		if err != nil {
			failures[i] = cmp.Or(context.Cause(sealing), err)
		}
	}
	return made, failures
}

// unwritten returns a lost piece as w is to list it among stripes. The piece names its old files, which a read tries in case they have come back.
func (m *rowMover) unwritten(w *version.Mover, groups *placement.Groups, p replica.Piece) (replica.Piece, error) {
	stripes, err := m.deal(w.Code(), []placement.Slots{placement.SitesOf(p.Copies[:1])})
	if err != nil {
		return p, err
	}
	lost := []replica.Piece{w.Lost(p, stripes[0].Homes.Sites())}
	if lost[0].Gen, lost[0].Spare = 0, p.Spare; !p.IsUnwritten() {
		lost[0].Spare = slices.Concat(version.OnHomes(p), p.Spare)
	}
	groups.Enter(lost)
	return lost[0], nil
}

// spreadPages returns nil once each page that w has written for a manifest has its further copies.
//
// Invariant: stripes are committed with pages that survive as many losses as they do. They may replace proven ones,
// whose original has long gone, and no read or repair falls back on the spare's manifest.
func (m *rowMover) spreadPages(ctx context.Context, w *version.Mover, all *manifest.Page) error {
	var pages []replica.Piece
	enter := func(c *manifest.Child) bool {
		own := c.File.Copies[0].File.Owner == w.Owner
		if own {
			pages = append(pages, c.File)
		}
		return own && c.Level != 0
	}
	for _, err := range all.Files(m.env.Opener(ctx, m.class, w.Groups), enter) {
		if err != nil {
			return err
		}
	}
	for failures := 0; len(pages) > 0; {
		page, found, err := m.repairer.WithFurtherCopies(ctx, w.Groups, pages[0], replica.ByName)
		if err != nil {
			return err
		}
		//guard:seal-pages-shown page.Margin(found) >= w.Code().M => len(found) >= len(page.Copies)
		if page.Margin(found) >= w.Code().M {
			pages = pages[1:]
		} else if failures++; failures == lapTries || !sleep.For(ctx, m.versions.Pace) {
			return errs.Unavailable.Errorf("the list of the new stripes could not be given its %d copies, so the rows stay where they were: try again", w.Code().M+1)
		}
	}
	return nil
}

// withSpare has a sealed piece name the copies that it had before, which are its part of the spare.
func withSpare(sealed, was replica.Piece) replica.Piece {
	if sealed.Spare = was.Spare; was.Stripe == nil {
		sealed.Spare = version.OnHomes(was)
	}
	return sealed
}

// deal plans the stripes of some pieces, given where each may stay.
func (rw *Rewriter) deal(code placement.Code, stays []placement.Slots) ([]placement.Dealt, error) {
	roster := rw.files.Roster()
	table, err := rw.tableFor(roster, code)
	if err != nil {
		return nil, err
	}
	return placement.Deal(roster, code, table, stays, rand.Uint64()), nil
}

// tableFor returns the sets of sites that can take a stripe now, or an error if there is none.
func (rw *Rewriter) tableFor(roster *replica.Roster, code placement.Code) ([]placement.Slots, error) {
	view := rw.versions.View(roster)
	usable := view.TakesStripes
	fit := func(site replica.Site) bool { return usable(site) && !view.Unfit(site) }
	table := placement.Table(roster, code, func(site replica.Site) bool { return fit(site) && roster.Sound(site) })
	if len(table) == 0 { // without those that are slow
		table = placement.Table(roster, code, fit)
	}
	if len(table) == 0 { // without the nodes that flap
		table = placement.Table(roster, code, usable)
	}
	if len(table) == 0 {
		return nil, errs.Unavailable.Errorf("stripes of %s need %d nodes that are up, have room and are not under maintenance, with at most %d in a rack: see `chirpdb cluster status`",
			code, code.Width(), code.M)
	}
	return table, nil
}

package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Redistribute moves a version's rows for good. The version keeps its number,
// rows and checksum. New copies are written first and one transaction switches
// to them, so nothing waits for the move and a crash only wastes it.
func (k *Keeper) Redistribute(ctx context.Context, caller api.Caller, r api.RedistributeRequest) (api.Redistributed, error) {
	l, err := k.versions.Resolve(ctx, r.Signal)
	if err != nil {
		return api.Redistributed{}, err
	}
	moved, err := k.move(ctx, segment.Background, l.Ref(), r.Distribution, func(v *version.Version) error {
		if seen := catalog.Seen(ctx); seen != 0 && v.PlacedAfter(seen) { // a later move may be what this one would undo
			return catalog.ErrOvertaken
		}
		return version.MustOwn(caller, v.Owner, v.Name)
	})
	if err != nil {
		return api.Redistributed{}, err
	}
	info, err := k.reader.Info(ctx, l.Ref().String())
	return api.Redistributed{SignalInfo: info, MovedBytes: moved}, err
}

// Rebalance spreads a numbered version evenly on behalf of a job, and returns
// the bytes written. Cancelling ctx abandons the move.
func (k *Keeper) Rebalance(ctx context.Context, caller api.Caller, ref signal.Ref) (moved int64, err error) {
	ctx = event.By(ctx, event.Actor{User: caller.Name, Via: "job", Now: k.versions.Clock.Now})
	return k.move(ctx, segment.Job, ref, api.Distribution{}, func(v *version.Version) error { return version.MayRebalance(caller, v.Signal, false) })
}

func (k *Keeper) move(ctx context.Context, class segment.Class, ref signal.Ref, to api.Distribution, allowed func(*version.Version) error) (int64, error) {
	var moved atomic.Int64
	err := version.UntilSettled(ctx, func() error {
		old, err := k.versions.Load(ctx, ref)
		if err != nil {
			return err
		}
		if err := allowed(old); err != nil {
			return err
		}
		if old.Open {
			return errs.Conflict.Errorf("%s is still being ingested: move it when that has finished", ref)
		}
		next := old.Signal
		next.Distribution, next.Mirrors = to, cmp.Or(to.Mirrors, old.Mirrors)
		if next.Distribution, err = placement.Settle(k.files.Roster(), next.Distribution); err != nil {
			return err
		}
		place := layout(placement.New(k.files.Roster(), next, old.Root.Pieces).Place)
		if placement.Anywhere(old.Distribution) && placement.Anywhere(next.Distribution) {
			homes, err := k.homesOf(ctx, class, old)
			if err != nil {
				return err
			}
			placement.Spread(k.files.Roster(), homes)
			place = toHomes(homes, nil)
		}
		return k.newMover(class, &moved).redistribute(ctx, old, next.Distribution, place)
	})
	return moved.Load(), err
}

// layout says where the parts of a version's ordinal-th piece are to go.
type layout func(p replica.Piece, ordinal int) []placement.Placed

// toHomes sends each piece whole to homes of its own.
func toHomes(homes []placement.Slots, within []int) layout {
	return func(p replica.Piece, ordinal int) []placement.Placed {
		p.Gen = placement.FirstGen(within)
		to := replica.Target{Within: within}
		for slot := range min(replica.Copies, homes[ordinal].Len()) {
			to.Want[slot] = new(homes[ordinal].At(slot))
		}
		return []placement.Placed{{Piece: p.Part(p.Box.Stream, p.Box.Stream+p.Box.Streams), Target: to}}
	}
}

// inPlace leaves each sound copy where it is.
func inPlace(within []int) layout {
	return func(p replica.Piece, _ int) []placement.Placed {
		return toHomes([]placement.Slots{placement.SitesOf(p.Copies)}, within)(p, 0)
	}
}

// homesOf returns where each of a version's pieces is.
func (k *Keeper) homesOf(ctx context.Context, class segment.Class, v *version.Version) (homes []placement.Slots, _ error) {
	for p, err := range v.All().All(k.opener(ctx, class, v.Groups)) {
		if err != nil {
			return nil, k.racedOr(ctx, v, err)
		}
		homes = append(homes, placement.SitesOf(v.Groups.Locate(p).Copies))
		// Any sealed pieces come first. They have one copy, and the rest are about to.
		homes[len(homes)-1], _ = homes[len(homes)-1].Cut(homes[0].Len())
	}
	return homes, nil
}

// chainOf returns the versions that move with one, the oldest first, and then that one.
func (k *Keeper) chainOf(ctx context.Context, last *version.Version) ([]*version.Version, error) {
	chain := []*version.Version{last}
	for base, err := range k.ancestors(ctx, last) {
		if err != nil {
			return nil, err
		}
		if base.Root.Pieces == base.shared.Totals().Pieces { // place counts the pieces of last
			chain = append(chain, base.Version)
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// redistribute moves a version's pieces. The versions that it was appended to would keep the old files, so they move too.
// If any of them has stripes, all are sealed afresh, unless they are placed by hand.
func (m *rowMover) redistribute(ctx context.Context, last *version.Version, to api.Distribution, place layout) error {
	chain, err := m.chainOf(ctx, last)
	if err != nil {
		return err
	}
	var has placement.Code
	var from int64
	for _, v := range chain {
		if code, err := m.versions.CodeAfter(ctx, &v.Record, from); err != nil {
			return err
		} else if from = v.Samples; code.M > has.M {
			has = code
		}
	}
	placed := last.Signal
	if placed.Distribution = to; !has.IsCopies() && placement.Sealable(&placed) { // never by way of two copies
		m.code = m.versions.RoomForStripes().CodeFor(has)
	}
	m.place, m.leavesSpare = place, true
	return m.rewrite(ctx, chain, nil, func(next *version.Record) {
		next.Distribution, m.sameMirrors = to, to.Mirrors == next.Mirrors
	})
}

// rewrite gives new files to some versions that continue each other and any base. Each has its own transaction, and shares the files of the one before.
// The later appends then follow. prepare is given each one's next record, and readies the mover for it.
func (m *rowMover) rewrite(ctx context.Context, chain []*version.Version, base *version.Record, prepare func(next *version.Record)) error {
	work := func() error {
		for _, old := range chain {
			next := old.Record
			prepare(&next)
			if err := m.replace(ctx, old, &next, base); err != nil {
				return err
			}
			base = &next
		}
		return nil
	}
	if chain[0].Ingest == nil {
		return work()
	}
	return m.versions.WhileMoving(ctx, chain[0].Ref(), func() error {
		if err := work(); err != nil {
			return err
		}
		return m.follow(ctx, chain)
	})
}

// replace commits next in place of old. It shares the files of base, unless that is nil, and has new ones for the other rows.
func (m *rowMover) replace(ctx context.Context, old *version.Version, next, base *version.Record) error {
	return m.rewriting(ctx, old, func(w *version.Mover) error { return m.publish(ctx, w, old, next, base) })
}

// publish is the work of replace.
//
// Invariant: no row loses parity, unless it is placed by hand or the nodes in use have no room for its code.
func (m *rowMover) publish(ctx context.Context, w *version.Mover, old *version.Version, next, base *version.Record) error {
	w.ByHand, w.LeavesSpare = placement.ByHand(&next.Signal), m.leavesSpare
	from := cmp.Or(base, &version.Record{}).Samples
	if has, err := m.versions.CodeAfter(ctx, &old.Record, from); err != nil {
		return err
	} else if m.code.M < has.M && !w.ByHand && m.found == nil && !m.versions.RoomForStripes().Cramps(has) {
		return errs.Unavailable.Errorf("%s keeps its stripes of %s, since %s would be less safe: try again", old.Ref(), has, m.code)
	}
	w.UseCode(ctx, m.code)
	m.written[w.Owner] = true
	showBase, err := m.extend(ctx, w, old, base)
	if err != nil {
		return err
	}
	w.BeforeCommit = func(all *manifest.Page) error { return cmp.Or(m.showOwn(ctx, w, all, old.Open), showBase()) }
	if old.Open {
		parent, err := m.versions.Holding(ctx, old.Held.Parent)
		if err != nil {
			return err
		}
		moving := parent // its own rows stay, unless their pages are lost
		if m.found != nil {
			moving = old.Held
		}
		if err := m.move(ctx, w, old, from, moving.Totals()); err != nil {
			return err
		}
		return w.Rebase(ctx, old, parent, m.eventOf(ctx, w, next))
	}
	if err := m.move(ctx, w, old, from, old.Root.Totals); err != nil {
		return err
	}
	held, err := m.versions.Holding(ctx, old.Holding)
	if err != nil {
		return err
	}
	if m.keepsOldNames {
		w.OldNames, held.OldNames = held.OldNames, ""
	}
	return w.Replace(ctx, old, held, next, m.eventOf(ctx, w, next))
}

func (m *rowMover) eventOf(ctx context.Context, w *version.Mover, next *version.Record) catalog.Op {
	if m.code.IsCopies() {
		return event.OfSignal(ctx, "move", next.Ref(), fmt.Sprintf("by %s, %s mirrors, %d bytes copied", next.Key, next.Mirrors, w.Copied))
	}
	return event.OfSignal(ctx, "seal", next.Ref(), fmt.Sprintf("%s, %d bytes written", m.code, w.Copied))
}

// showOwn looks at the files that w has made, just before their commit. Unless they are to have a spare, the old ones then go at once.
// So it returns ErrRaced if any has been lost or found rotten meanwhile, and it reads such stripes back first.
func (m *rowMover) showOwn(ctx context.Context, w *version.Mover, all *manifest.Page, forOpen bool) error {
	depth := replica.ByName
	if !m.code.IsCopies() {
		//guard:seal-pages-first m.spreadPages(ctx, w, all) => error(nil)
		if err := m.spreadPages(ctx, w, all); err != nil || !forOpen {
			return err
		}
		depth = replica.ByReread
	}
	own := owners{w.Owner: true}
	return m.survey(replica.InBackground(ctx), w.Groups, filesAmong(all, m.opener(ctx, m.class, w.Groups), own.wrote, own.wrote), depth, func(chunk surveyed) error {
		//guard:move-own-files slices.Contains(slices.Concat(chunk.found...), replica.Gone)
		if slices.Contains(slices.Concat(chunk.found...), replica.Gone) {
			return version.ErrRaced
		}
		return nil
	})
}

// rewriting runs a mover that reads the files of old. If it fails as those have been moved, it returns ErrRaced.
func (k *Keeper) rewriting(ctx context.Context, old *version.Version, work func(*version.Mover) error) error {
	return k.racedOr(ctx, old, k.versions.AsMover(ctx, work))
}

// racedOr returns ErrRaced in place of an error that may have come from the moving of a version's files.
func (k *Keeper) racedOr(ctx context.Context, old *version.Version, err error) error {
	if err != nil && ctx.Err() == nil {
		now, unread := k.versions.Load(ctx, old.Ref())
		if errors.Is(unread, errs.NotFound) || unread == nil && (now.FilesKey() != old.FilesKey() || errors.Is(err, replica.ErrNoCopy) && now.Groups.Epoch != old.Groups.Epoch) {
			return version.ErrRaced
		}
	}
	return err
}

// errLost is in the chain of a move's error if trying again would not help.
var errLost = errors.New("all its copies are lost or damaged")

// lostOr adds errLost to the error of reading a file, unless that may pass.
func (k *Keeper) lostOr(ctx context.Context, file replica.Piece, err error) error {
	if found, unread := k.files.Survey(ctx, []replica.Piece{file}, replica.ByReread, replica.EveryNode); unread == nil && replica.AllGone(found[0]) {
		return fmt.Errorf("%w: %w", err, errLost)
	}
	return err
}

// opener reads the pages of a version that is to move.
func (k *Keeper) opener(ctx context.Context, class segment.Class, groups *placement.Groups) manifest.Opener {
	open := k.versions.Opener(ctx, class, groups)
	return func(file replica.Piece) (*manifest.Page, error) {
		page, err := open(file)
		if err != nil {
			return nil, k.lostOr(ctx, groups.Anywhere(file), err)
		}
		return page, nil
	}
}

// surveyed is some pieces of a version with their copies located, and the condition of each copy.
type surveyed struct {
	listed, pieces []replica.Piece
	found          [][]replica.Condition
}

// surveyor looks for the copies of a manifest's pieces: on their homes, or on the further homes too.
type surveyor func(context.Context, *placement.Groups, []replica.Piece, replica.Depth) ([]replica.Piece, [][]replica.Condition, error)

// survey looks for pieces on their homes.
func (k *Keeper) survey(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], d replica.Depth, each func(surveyed) error) error {
	return surveyor(k.versions.SurveyHomes).all(ctx, groups, pieces, d, each)
}

// all goes through pieces a chunk at a time. It ends at the first error.
func (look surveyor) all(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], d replica.Depth, each func(surveyed) error) error {
	for listed, err := range manifest.Chunks(pieces, version.Chunk) {
		if err != nil {
			return err
		}
		chunk := surveyed{listed: listed}
		if chunk.pieces, chunk.found, err = look(ctx, groups, listed, d); err != nil {
			return err
		}
		if err := each(chunk); err != nil {
			return err
		}
	}
	return nil
}

// chainMove is one pass over the versions of a name, which gives some of them new files.
type chainMove struct {
	*Keeper
	class segment.Class
	moved *atomic.Int64 // bytes copied
	// written is the holdings that it has made, and shown is those that it has seen to be whole since they were committed.
	written, shown owners
}

func (k *Keeper) newMover(class segment.Class, moved *atomic.Int64) *rowMover {
	return &rowMover{chainMove: &chainMove{k, class, moved, owners{}, owners{}}, sameMirrors: true}
}

// rowMover moves the pieces of a version, or of several that continue each other.
type rowMover struct {
	*chainMove
	place       layout
	sameMirrors bool
	// leavesSpare is for the records' SpareIsLeft.
	leavesSpare bool
	// code is that of the stripes to move into, if any. Any base must have the same.
	code placement.Code
	// found, if it is set, is where the rows are read, in place of the version's own files.
	found *source
	// keepsOldNames is for a move that frees no space, and so need not end the week in which a backup of format 1 serves.
	keepsOldNames bool
	ordinal       int // of the next piece
}

// move has w adopt a version's pieces from some sample on, until it has some totals. It must have been given those before.
func (m *rowMover) move(ctx context.Context, w *version.Mover, old *version.Version, from int64, all manifest.Totals) (err error) {
	wanted := func(t manifest.Totals) bool { return (from == 0 || t.To > from) && t.From < all.To }
	pieces, look := old.All().Search(m.opener(ctx, m.class, w.Groups), wanted), surveyor(m.versions.SurveyCopies)
	if m.found != nil {
		pieces, look = m.found.page.Search(m.openAnywhere(ctx, w.Groups), wanted), m.surveyFound
	}
	if m.code.IsCopies() {
		err = m.copy(ctx, w, pieces, look)
	} else {
		err = m.encode(ctx, w, pieces, all, look)
	}
	//guard:move-checksum t.Rows != all.Rows || t.Sum != all.Sum
	if t := w.Totals(); err == nil && (t.Rows != all.Rows || t.Sum != all.Sum) {
		return errs.Corrupt.Errorf("the rows of %s changed as they were copied, so they stay where they were", old.Ref())
	}
	return err
}

// copy has w list some pieces, each with two copies.
func (m *rowMover) copy(ctx context.Context, w *version.Mover, pieces iter.Seq2[replica.Piece, error], look surveyor) error {
	return look.all(ctx, w.Groups, pieces, replica.ByName, func(chunk surveyed) error {
		var orders []replica.Recopy
		roster := m.files.Roster()
		for i, p := range chunk.pieces {
			for _, part := range m.place(p, m.ordinal) {
				if part.Size == p.Size {
					keep(roster, &part.Target, version.OnHomes(p), chunk.found[i], m.sameMirrors)
				}
				orders = append(orders, replica.Recopy{From: p, Part: part.Piece, To: part.Target, Class: m.class})
			}
			m.ordinal++
		}
		before := w.Copied
		defer func() { m.moved.Add(w.Copied - before) }()
		return w.AdoptAll(ctx, orders)
	})
}

// keep keeps the sound copies that are already where the target wants them. A
// scattered mirror may stay wherever it is apart from the first copy, if it was scattered before.
func keep(roster *replica.Roster, t *replica.Target, held []replica.Copy, found []replica.Condition, sameMirrors bool) {
	for role, c := range held {
		switch {
		case found[role] != replica.Sound:
		case c.Site == *t.Want[0]:
			t.Kept[0] = &c
		case t.Want[1] != nil && c.Site == *t.Want[1]:
			t.Kept[1] = &c
		case t.Want[1] == nil && sameMirrors && role == 1 && roster.Apart(c.Node, t.Want[0].Node):
			t.Kept[1] = &c
		}
	}
}

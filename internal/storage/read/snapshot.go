// Package read opens a version, and reads ranges of its samples, pieces and gaps.
package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Reader opens versions.
type Reader struct{ versions *version.Store }

// New returns a node's Reader.
func New(versions *version.Store) *Reader { return &Reader{versions} }

// Snapshot is one version, for reading. It holds no list of pieces, and follows rows
// that move while it is open. It is safe for concurrent use.
type Snapshot struct {
	api.Signal
	// Count is how many pieces there were when it was opened. A move can split them.
	Count int64
	// IDs are those of the signals whose terms bind the version, and any result of it. Its own is first.
	IDs []string
	// Original is as in its record.
	Original string
	// Ingest is nil for a result.
	Ingest *version.Ingest

	store   *version.Store
	class   segment.Class
	totals  manifest.Totals
	handle  Handle
	current atomic.Pointer[layout]
	unpin   func()
	// gapsPlaced is set once CheckGapsPlaced has passed.
	gapsPlaced atomic.Bool
	// members are those of a join that can be read, and lacking says why any other can't.
	members []member
	lacking error
}

// layout is where a version's pieces were at one moment.
type layout struct {
	page   *manifest.Page
	groups *placement.Groups
	files  [2]version.HoldingID // see Version.FilesKey
	spare  uint64               // the owner of the spare copies that are still kept
	// doubted is set once a read has failed. Reads then also look where groups used to be.
	doubted bool
}

// Of returns a snapshot of a version that has been loaded. It takes no pin, and opens no member of a join.
func (r *Reader) Of(v *version.Version, class segment.Class) *Snapshot {
	sig, page := v.Visible()
	snap := &Snapshot{Signal: sig, IDs: v.IDs(), Original: v.Original, Ingest: v.Ingest, store: r.versions, class: class, totals: page.Totals(), unpin: func() {}}
	snap.Count, snap.handle = snap.totals.Pieces, Handle{Ref: v.Ref(), Root: v.Root, Epoch: v.Groups.Epoch, IDs: snap.IDs, Embargoes: v.Embargoes, Spare: spareOf(v)}
	snap.current.Store(&layout{page: page, groups: v.Groups, files: v.FilesKey(), spare: spareOf(v).Owner})
	return snap
}

// spareOf returns a version's spare, if reads are to go by it before any has failed.
func spareOf(v *version.Version) version.HoldingID {
	if v.SpareIsLeft {
		return version.HoldingID{}
	}
	return v.Spare
}

// Open returns a version that stays readable until Close, even if it is dropped.
// It asks nobody's permission: use OpenFor on a user's behalf.
func (r *Reader) Open(ctx context.Context, ref string) (*Snapshot, error) {
	return r.OpenFor(ctx, api.Caller{Admin: true}, ref)
}

// OpenFor is Open if the caller may read the version.
func (r *Reader) OpenFor(ctx context.Context, caller api.Caller, ref string) (*Snapshot, error) {
	return r.open(ctx, caller, func() (*Snapshot, error) { return r.Peek(ctx, ref) }, r.versions.PinFor)
}

// OpenHeld is OpenFor for a user who may have the version open on some node, and so may go on after a drop.
func (r *Reader) OpenHeld(ctx context.Context, caller api.Caller, ref string) (*Snapshot, error) {
	return r.open(ctx, caller, func() (*Snapshot, error) { return r.PeekHeld(ctx, caller.Name, ref) }, r.versions.PinAgain)
}

// pinner is one of version.Store's ways to pin a version for a user.
type pinner func(ctx context.Context, user string, ref signal.Ref) (unpin func(), err error)

func (r *Reader) open(ctx context.Context, caller api.Caller, peek func() (*Snapshot, error), pin pinner) (snap *Snapshot, err error) {
	err = version.UntilSettled(ctx, func() error {
		if snap, err = peek(); err != nil {
			return err
		}
		if err := r.versions.MayRead(ctx, caller, snap.Signal); err != nil {
			return err
		}
		unpin, err := snap.pinAll(ctx, caller.Name, pin)
		snap.unpin = sync.OnceFunc(unpin)
		return err
	})
	if err != nil {
		return nil, err
	}
	return snap, nil
}

// Peek is Open without the pin: it writes nothing, and needs no Close.
func (r *Reader) Peek(ctx context.Context, ref string) (snap *Snapshot, _ error) {
	err := version.UntilSettled(ctx, func() error {
		v, err := r.versions.Resolve(ctx, ref)
		if err != nil {
			return err
		}
		if snap, err = r.withMembers(ctx, v, ""); err != nil || snap.lacking == nil {
			return err
		}
		// Members are read after their join, so it lacks one only if it has outlived that.
		if _, err = r.versions.Resolve(ctx, v.Ref().String()); errors.Is(err, errs.NotFound) {
			return version.ErrRaced
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return snap, nil
}

// PeekHeld is Peek for a user who has the version open on some node, and so may go on after a drop.
func (r *Reader) PeekHeld(ctx context.Context, user, text string) (*Snapshot, error) {
	snap, gone := r.Peek(ctx, text)
	ref, err := signal.ParseRef(text)
	if gone == nil && snap.lacking != nil {
		ref, gone = snap.Ref(), snap.lacking
	} else if err != nil || !errors.Is(gone, errs.NotFound) {
		return snap, gone
	}
	if pinned, err := r.versions.PinnedFor(ctx, user, ref); err != nil || !pinned {
		return nil, cmp.Or(err, gone)
	}
	v, err := r.versions.Load(ctx, ref)
	if err != nil {
		return nil, err
	}
	if snap, err = r.withMembers(ctx, v, user); err == nil && v.Dropped && snap.lacking != nil { // nobody has the whole of it open
		return nil, version.NotFound(ref)
	}
	return snap, err
}

// NoteUse records that a user has read the version, and so any members.
func (snap *Snapshot) NoteUse() { snap.store.NoteUse(VersionsOf(snap.handle)...) }

// Close gives up the snapshot's pin.
func (snap *Snapshot) Close() { snap.unpin() }

// Handle lets another node read the same version without asking the catalog, unless it is an open ingest.
type Handle struct {
	Ref   signal.Ref     `json:"ref"`
	Root  manifest.Child `json:"root,omitzero"`
	Epoch int64          `json:"epoch,omitempty"`
	// IDs and Embargoes are the catalog's, since an upgrade does not rewrite top pages.
	IDs       []string      `json:"ids,omitempty"`
	Embargoes []api.Embargo `json:"embargoes,omitempty"`
	// Spare is the catalog's too, since it is freed later.
	Spare version.HoldingID `json:"spare,omitzero"`
	// Members are those of a join.
	Members []Handle `json:"members,omitempty"`
	// Samples is set by EndAt.
	Samples int64 `json:"samples,omitempty"`
}

// Handle returns the snapshot's handle.
func (snap *Snapshot) Handle() Handle { return snap.handle }

// Attach opens a version that something else pins or holds. Its reads wait
// behind ingest and users' reads.
func (r *Reader) Attach(ctx context.Context, h Handle) (*Snapshot, error) {
	v, err := r.fromTop(ctx, h)
	if err != nil {
		if v, err = r.versions.Load(ctx, h.Ref); err != nil {
			return nil, err
		}
	}
	snap := r.Of(v, segment.Job)
	if h.Samples > 0 {
		if err := snap.EndAt(ctx, h.Samples); err != nil {
			return nil, err
		}
	}
	return r.attachMembers(ctx, snap, h.Members)
}

func (r *Reader) fromTop(ctx context.Context, h Handle) (*version.Version, error) {
	if h.Root.File.Size == 0 || len(h.IDs) == 0 {
		return nil, version.NotFound(h.Ref)
	}
	groups, err := r.versions.GroupsSince(ctx, h.Epoch)
	if err != nil {
		return nil, err
	}
	top, err := r.versions.Opener(ctx, segment.Job, groups)(h.Root.File)
	if err != nil {
		return nil, err
	}
	record, err := version.RecordIn(top)
	if err != nil {
		return nil, err
	}
	record.Root, record.ID, record.Sources, record.Spare = h.Root, h.IDs[0], h.IDs[1:], h.Spare
	record.Bind(h.Embargoes)
	return &version.Version{Record: *record, Groups: groups}, nil
}

// follow is called when a file of a layout could not be read. It returns nil if another try
// may go better, as the rows have moved, and otherwise the error to give.
func (snap *Snapshot) follow(ctx context.Context, at *layout, failure error) error {
	if !errors.Is(failure, replica.ErrNoCopy) {
		return failure
	}
	v, err := snap.store.Load(ctx, snap.Ref())
	if errors.Is(err, errs.NotFound) {
		return errs.NotFound.Errorf("%s was dropped while it was being read", snap.Ref())
	} else if err != nil {
		return failure
	}
	sameGroups := !v.Groups.AnyMoved() && !snap.mayHaveFurther() || at.doubted && v.Groups.Epoch == at.groups.Epoch
	if v.FilesKey() == at.files && sameGroups {
		return snap.withAwaited(ctx, at, snap.advise(failure))
	}
	_, page := v.Visible()
	snap.current.Store(&layout{page, v.Groups, v.FilesKey(), spareOf(v).Owner, v.FilesKey() == at.files})
	return nil
}

// advise has an error of reading a result say how to make that again, if some of it can't be read.
func (snap *Snapshot) advise(err error) error {
	if snap.Made == nil || !errors.Is(err, replica.ErrNoCopy) {
		return err
	}
	if rows, ok := errors.AsType[*replica.RowsError](err); ok {
		rows.Remedy = api.Remedy(snap.Ref(), true)
		return rows
	}
	return fmt.Errorf("%w (if it is lost for good, %s)", err, api.Remedy(snap.Ref(), true))
}

// mayHaveFurther reports whether some of the version's rows may have further copies. Those of an append may be placed otherwise than its base's.
func (snap *Snapshot) mayHaveFurther() bool {
	return placement.ByHand(&snap.Signal) || snap.Ingest != nil && snap.Ingest.Base > 0
}

// locate returns a manifest's piece with the copies to read.
func (snap *Snapshot) locate(at *layout, p replica.Piece) replica.Piece {
	if len(p.Further) > 0 || placement.ByHand(&snap.Signal) {
		return at.withSpare(snap.store.InReach(at.groups, p))
	}
	return at.withSpare(at.groups.Locate(p))
}

// withSpare lets a located piece be read from its spare copies too, if they are known to be kept.
func (at *layout) withSpare(p replica.Piece) replica.Piece {
	if len(p.Spare) > 0 && p.Spare[0].File.Owner != at.spare {
		p.SpareIsLeft = true
		return p
	}
	for _, c := range p.Spare {
		if c.Site != p.Copies[0].Site { // or it is the same file
			p.Copies = append(slices.Clip(p.Copies), c)
		}
	}
	return p
}

// Holders is replica.Store.Holders, for one of the snapshot's Pieces.
func (snap *Snapshot) Holders(p *replica.Piece) (holders, sources []int) {
	return snap.store.Files.Holders(p)
}

// within returns want, narrowed to the snapshot's samples: an ingest may have grown since.
func (snap *Snapshot) within(want func(manifest.Totals) bool) func(manifest.Totals) bool {
	return func(t manifest.Totals) bool { return t.From < snap.totals.To && want(t) }
}

// Pieces yields, in order of their first samples, the pieces whose span of time meets [from, to),
// with their copies where they are now. It ends at the first error.
func (snap *Snapshot) Pieces(ctx context.Context, from, to int64) iter.Seq2[replica.Piece, error] {
	if snap.IsJoin() {
		return snap.joinedPieces(ctx, from, to)
	}
	return snap.search(ctx, func(t manifest.Totals) bool { return t.From < to && t.To > from })
}

// search goes on in the new manifest if a move takes away the old. A move splits pieces only by stream,
// so it holds back those that start at one sample until it has them all.
func (snap *Snapshot) search(ctx context.Context, want func(manifest.Totals) bool) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) {
		var held []replica.Piece
		release := func() bool {
			stopped := slices.ContainsFunc(held, func(p replica.Piece) bool { return !yield(p, nil) })
			held = held[:0]
			return !stopped
		}
		spared := true // until a search for a spare fails. The caller then has rows out of reach in any case
		var next int64 // all that start before this have been yielded
		rest := snap.within(func(t manifest.Totals) bool { return t.To > next && want(t) })
		for {
			at := snap.current.Load()
			var failure error
			for p, err := range at.page.Search(snap.store.Opener(ctx, snap.class, at.groups), rest) {
				if failure = err; err != nil || p.Box.From < next {
					continue
				}
				if p.Box.From > next && !release() {
					return
				}
				next, held = p.Box.From, append(held, snap.locate(at, p))
				if last := &held[len(held)-1]; spared && snap.store.Files.NeedsSpare(last) {
					spare := snap.store.Files.FindSpare(ctx, last, replica.ByName)
					last.Copies, spared = slices.Concat(last.Copies, spare), len(spare) > 0
				}
			}
			if failure == nil {
				release()
				return
			}
			if err := snap.follow(ctx, at, failure); err != nil {
				yield(replica.Piece{}, fmt.Errorf("%s: %w", snap.Ref(), err))
				return
			}
			held = nil
		}
	}
}

package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// noteTimeout bounds the writing of a batch's note, which outlasts its request.
const noteTimeout = time.Minute

// state returns an ingest as this node last read it. That may be stale: a batch's transaction
// then fails, and it is read again. Unless hopeful, it checks that the writer is still live. On
// a large cluster most batches are their node's first, and only an idle ingest loses its writer.
func (in *Ingester) state(ctx context.Context, caller api.Caller, ref signal.Ref, hopeful bool) (*version.Version, error) {
	if v, ok := in.states.Get(ref); ok && caller.Owns(v.Owner) {
		return v, nil
	}
	in.states.Remove(ref) // the signal may have changed hands
	if err := signal.CheckName(ref.Name); err != nil {
		return nil, err
	}
	s := in.versions
	v, err := s.LoadWithoutTail(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && (v.Dropped || v.Ingest == nil) {
		return nil, errs.NotFound.Errorf("there is no ingest %s: it was dropped, or never begun", ref)
	} else if err != nil {
		return nil, err
	}
	if err := version.MustOwn(caller, v.Owner, ref.Name); err != nil || !v.Open {
		return v, err
	}
	if !hopeful {
		if err := s.Revive(ctx, v); err != nil {
			return nil, err
		}
	}
	in.states.Add(ref, v)
	return v, nil
}

// saving is a batch on its way into the catalog.
type saving struct {
	api.Batch
	whole replica.Piece
	data  []byte
	crc   *uint32 // of data, if its sender gave one
	// pieces is nil until they are written. They were last known good in one term of the ingest's writer, and one epoch.
	pieces []replica.Piece
	term   int
	epoch  int64
	draft  draft
}

func (in *Ingester) save(ctx context.Context, caller api.Caller, b *saving) error {
	s := in.versions
	v, err := in.state(ctx, caller, b.Ref, false)
	if err != nil {
		return err
	}
	if !v.Open && b.whole.Box.From >= v.Samples {
		return cutShort(&v.Record)
	}
	if !v.Open || b.Index < v.Held.Folded {
		in.states.Remove(b.Ref) // it may have been dropped since
		if v, err = in.state(ctx, caller, b.Ref, true); err != nil {
			return err
		}
		saved, err := startingAt(v, in.proving(ctx, v), b.whole.Box.From)
		if err != nil {
			return err
		}
		return in.confirm(ctx, v, b, saved)
	}
	key := version.BatchKey(v.Ingest.Writer, b.Index)
	if err := in.add(ctx, v, b, key); !errors.Is(err, version.ErrRaced) {
		return err
	}
	in.states.Remove(b.Ref)
	if v, err = in.state(ctx, caller, b.Ref, false); err != nil {
		return err
	}
	e, err := s.Catalog.Get(ctx, key)
	if err != nil || e.Rev == 0 {
		return cmp.Or(err, version.ErrRaced)
	}
	saved, err := version.DecodeBatches([]catalog.Entry{e})
	if err != nil {
		return err
	}
	return in.confirm(ctx, v, b, saved[0].Pieces)
}

// confirm acknowledges a batch that is listed already, as some pieces. Its sender may then delete it, so any that can't be read are stored again.
func (in *Ingester) confirm(ctx context.Context, v *version.Version, b *saving, saved []replica.Piece) error {
	if err := b.sameAs(saved); err != nil {
		return err
	}
	lost, err := in.lost(ctx, v, saved)
	if err != nil || !slices.Contains(lost, true) {
		return err
	}
	return in.heal(ctx, b)
}

// add writes and commits a batch, unless its key is taken. It looks before it writes, since lost+found
// could not tell the files of a batch that was refused from those of the one that was acknowledged.
func (in *Ingester) add(ctx context.Context, v *version.Version, b *saving, key string) error {
	//guard:batch-new catalog.Cond{Key: key}
	s, isNew := in.versions, append(v.Writing(), catalog.Cond{Key: key})
	if b.pieces == nil {
		if hold, err := s.Catalog.Hold(ctx, isNew); !hold {
			return cmp.Or(err, version.ErrRaced)
		} else if err := in.checkLead(ctx, v, b); err != nil {
			return err
		}
	}
	if err := in.write(ctx, v, b); err != nil {
		return err
	}
	in.versions.Enter(v.Groups, b.pieces, placement.ByHand(&v.Signal))
	noting, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteTimeout) // a write that is broken off may leave a copy that nobody withdraws
	defer cancel()
	notes, err := s.NoteBatch(noting, v, b.pieces)
	if err != nil {
		return err
	}
	b.draft.notes, b.draft.offered = append(b.draft.notes, notes...), true
	err = s.Commit(ctx, isNew, append(version.ListNotes(notes), version.PutBatch(v.Ingest.Writer, b.Index, b.pieces), s.Renew(v.Ingest.Writer))...)
	if b.draft.committed = err == nil; err == nil {
		in.foldIfDue(ctx, b)
	}
	return err
}

// write gives a batch its files, unless those of an earlier try will serve.
func (in *Ingester) write(ctx context.Context, v *version.Version, b *saving) (err error) {
	files, owner := in.versions.Files, v.Ingest.Writer
	defer func() {
		if b.term, b.epoch = v.Held.Term, v.Groups.Epoch; err != nil {
			b.pieces = nil
		}
	}()
	//guard:batch-term b.term == v.Held.Term => true
	if b.pieces != nil && b.term == v.Held.Term {
		//guard:batch-looks-again b.epoch == v.Groups.Epoch => true
		if b.epoch == v.Groups.Epoch {
			return nil
		}
		if b.pieces, err = files.Secure(rpc.Hurried(ctx, true), segment.Interactive, owner, b.pieces, true); err == nil {
			b.draft.rows = append(b.draft.rows, b.pieces...)
			return nil
		}
	}
	parts := in.place(v.Signal, v.Ingest.Batches(), b.whole, v.Ingest.Blocks+int(b.Index))
	gaps := 0
	for _, part := range parts {
		gaps += len(part.Gaps)
	}
	if gaps > maxSplitGaps {
		return errs.Invalid.Errorf("split by stream, batch %d has %d gaps, and at most %d can be kept: drop %s, ingest it by block, and then redistribute it", b.Index, gaps, maxSplitGaps, b.Ref)
	}
	if err := b.vouch(parts); err != nil {
		return err
	}
	b.pieces, err = in.writeNamed(ctx, segment.Interactive, v.BatchName, parts, b.rows)
	b.draft.rows = append(b.draft.rows, b.pieces...)
	return err
}

// place says where the ordinal-th of about so many pieces goes.
func (in *Ingester) place(v api.Signal, pieces int64, whole replica.Piece, ordinal int) []placement.Placed {
	files := in.versions.Files
	roster := files.Roster()
	parts := placement.New(roster, v, pieces).Place(whole, ordinal)
	anywhere := placement.Anywhere(v.Distribution)
	for i := range parts {
		parts[i].Loose = anywhere
		for role, want := range parts[i].Want {
			if want != nil && (anywhere && (files.Shunned(want.Segment) || files.Contact(roster, want.Node).Late) || len(v.OnSegments) == 0 && !roster.Sound(*want)) {
				parts[i].Want[role] = nil // nobody asked for that segment, so don't wait for it
			}
		}
	}
	return parts
}

func (b *saving) rows(part replica.Piece) []byte {
	span := b.whole.Span(part)
	return b.data[span.From:span.To]
}

func (in *Ingester) writeParts(ctx context.Context, owner uint64, parts []placement.Placed, rows func(replica.Piece) []byte) ([]replica.Piece, error) {
	return in.writePartsAs(ctx, segment.Interactive, owner, parts, rows)
}

func (in *Ingester) writePartsAs(ctx context.Context, class segment.Class, owner uint64, parts []placement.Placed, rows func(replica.Piece) []byte) ([]replica.Piece, error) {
	return in.writeNamed(ctx, class, func(replica.Piece) segment.Name { return replica.NewName(owner) }, parts, rows)
}

// writeNamed writes all of some new pieces, or withdraws them. One that fails does not stop the others,
// since a write that is broken off can't tell which copies it has made.
func (in *Ingester) writeNamed(ctx context.Context, class segment.Class, name func(replica.Piece) segment.Name, parts []placement.Placed, rows func(replica.Piece) []byte) ([]replica.Piece, error) {
	pieces := make([]replica.Piece, len(parts))
	var group errgroup.Group
	for i, part := range parts {
		group.Go(func() (err error) {
			pieces[i], err = in.versions.Files.Write(ctx, class, name(part.Piece), part.Piece, rows(part.Piece), part.Target)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		in.withdraw(ctx, pieces)
		return nil, err
	}
	return pieces, nil
}

// piecesAt returns the pieces of a version that start at a sample, as its manifest lists them.
func (in *Ingester) piecesAt(ctx context.Context, v *version.Version, from int64) ([]replica.Piece, error) {
	return startingAt(v, in.versions.Opener(ctx, segment.Interactive, v.Groups), from)
}

func startingAt(v *version.Version, open manifest.Opener, from int64) (pieces []replica.Piece, _ error) {
	for p, err := range v.All().During(open, from, from+1) {
		if err != nil {
			return nil, err
		}
		if p.Box.From == from {
			pieces = append(pieces, p)
		}
	}
	return pieces, nil
}

// compare returns nil if a version has a batch already.
func (in *Ingester) compare(ctx context.Context, v *version.Version, b *saving) error {
	saved, err := in.piecesAt(ctx, v, b.whole.Box.From)
	if err != nil {
		return err
	}
	return b.sameAs(saved)
}

func (b *saving) sameAs(saved []replica.Piece) error {
	var sum uint64
	same := true
	for _, p := range saved {
		sum += p.Sum
		first, end := p.Box.Stream, p.Box.Stream+p.Box.Streams
		same = same && signal.SameGaps(p.Gaps, b.whole.Part(first, end).Gaps)
	}
	if !same || sum != b.whole.SumOf(b.data) {
		return errs.Exists.Errorf("samples %d to %d of %s differ from the source's, so it is not the one that was stored: ingest it under another name, or drop that version if you can do without its samples", b.whole.Box.From, b.whole.Box.To, b.Ref)
	}
	return nil
}

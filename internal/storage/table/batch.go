package table

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A batch's record goes in the catalog, and repeats a gap for each piece that it touches.
const (
	maxGaps      = 1 << 14
	maxSplitGaps = 2 * maxGaps
)

// ingestState is what a node remembers of an ingest between batches. It may be
// stale: a batch's transaction then fails, and the state is read again.
type ingestState struct {
	version
	epoch catalog.Cond
}

// ingestState checks that the writer is still live, unless hopeful. On a large
// cluster most batches are their node's first, and only an idle ingest loses its writer.
func (s *Store) ingestState(ctx context.Context, caller api.Caller, ref signal.Ref, hopeful bool) (*ingestState, error) {
	state, ok := s.ingests.Get(ref)
	if ok {
		return state, mustOwn(caller, state.Owner, ref.Name)
	}
	if err := signal.CheckName(ref.Name); err != nil {
		return nil, err
	}
	entries, err := s.catalog.GetMany(ctx, refKey(versionPrefix, ref), epochKey)
	if err != nil {
		return nil, err
	}
	missing := errs.NotFound.Errorf("there is no ingest %s: it was dropped, or never begun", ref)
	if entries[0].Rev == 0 {
		return nil, missing
	}
	v, err := decodeVersion(entries[0])
	if err != nil {
		return nil, err
	}
	if v.Dropped || v.Ingest == nil {
		return nil, missing
	}
	if err := mustOwn(caller, v.Owner, ref.Name); err != nil {
		return nil, err
	}
	state = &ingestState{*v, entries[1].Same()}
	if !v.Open {
		return state, nil
	}
	if !hopeful {
		live, err := s.catalog.Get(ctx, liveKey(v.Ingest.Writer))
		if err != nil {
			return nil, err
		}
		if live.Rev == 0 {
			return nil, cmp.Or(s.replaceWriter(ctx, v, entries[0].Same()), errRaced)
		}
	}
	s.ingests.Add(ref, state)
	return state, nil
}

// replaceWriter gives an open ingest a new writer, after its last was released.
func (s *Store) replaceWriter(ctx context.Context, v *version, same catalog.Cond) error {
	owner := rand.Uint64()
	v.Ingest.Writer, v.Owners = owner, append(v.Owners, owner)
	return s.commit(ctx, []catalog.Cond{same},
		catalog.PutJSON(same.Key, v), catalog.Put(refKey(usesOf(owner), v.Ref()), nil), s.renew(owner))
}

// describe checks a batch, and returns it as one piece in the signal's numbering.
func (v *version) describe(b api.Batch) (Piece, error) {
	in := v.Ingest
	if b.Again != nil {
		if b.Again.Base < 0 || b.Again.From < 0 || max(b.Again.Base, b.Again.From) > maxSamples || b.Samples < 1 || b.Samples > batchSamples(signal.Meta{NChan: v.NChan, NPol: v.NPol, Coding: v.Coding}) {
			return Piece{}, errs.Invalid.Errorf("%d samples from %+v are not a stretch of %s", b.Samples, *b.Again, v.Ref())
		}
		return v.pieceOf(b, b.Again.Base, b.Again.From)
	}
	if b.Index < 0 || b.Index > maxSamples/in.BatchSamples || b.Samples < 1 || b.Samples > in.BatchSamples {
		return Piece{}, errs.Invalid.Errorf("batch %d of %d samples doesn't suit %s, whose batches count from 0 and have %d", b.Index, b.Samples, v.Ref(), in.BatchSamples)
	}
	from := b.Index * in.BatchSamples
	if due := min(in.BatchSamples, in.Total-from); in.Total > 0 && b.Samples != due {
		return Piece{}, errs.Invalid.Errorf("batch %d of %s should have %d samples, not %d", b.Index, v.Ref(), max(0, due), b.Samples)
	}
	return v.pieceOf(b, in.Base, from)
}

// pieceOf places a batch that starts at sample from of a source, which starts at sample base of the signal.
func (v *version) pieceOf(b api.Batch, base, from int64) (Piece, error) {
	if len(b.Gaps) > maxGaps {
		return Piece{}, errs.Invalid.Errorf("batch %d has %d gaps, and at most %d can be kept", b.Index, len(b.Gaps), maxGaps)
	}
	p := Piece{Box: v.Range(base+from, base+from+b.Samples), Size: int64(v.Streams()) * v.Coding.Bytes(b.Samples), Scan: v.Ingest.Scan}
	for _, g := range b.Gaps {
		if g.Inherited || g.Swept || g.Weighed || g.Stream < 0 || g.Streams < 1 || g.Streams > v.Streams()-g.Stream || g.From < from || g.To <= g.From || g.To > from+b.Samples {
			return Piece{}, errs.Invalid.Errorf("gap %+v is not within batch %d", g, b.Index)
		}
		g.From, g.To = g.From+base, g.To+base
		p.Gaps = append(p.Gaps, g)
	}
	return p, nil
}

// PutBatch stores one batch, whose samples are the whole of body. Once it
// returns nil, the batch is synced on two nodes and recorded in the catalog.
// Sending a batch again does nothing, unless it differs, which is refused.
func (s *Store) PutBatch(ctx context.Context, caller api.Caller, b api.Batch, body io.Reader) error {
	state, err := s.ingestState(ctx, caller, b.Ref, true)
	if err != nil {
		return err
	}
	whole, err := state.describe(b)
	if err != nil {
		return err
	}
	return withBuffer(ctx, s.batchRoom, whole.Size, func(data []byte) error {
		if n, err := io.ReadFull(body, data); errors.Is(err, errs.Unavailable) {
			return err // the connection failed, and so the batch is worth sending again
		} else if err != nil {
			return errs.Invalid.Errorf("batch %d ended after %d of its %d bytes: send it again", b.Index, n, len(data))
		}
		if n, _ := io.ReadFull(body, make([]byte, 1)); n > 0 {
			return errs.Invalid.Errorf("batch %d has more than the %d bytes of its %d samples", b.Index, len(data), b.Samples)
		}
		if b.Again != nil {
			return s.makeRoom(ctx, s.heal(ctx, b, whole, data), whole.Size)
		}
		err := untilSettled(ctx, func() error { return s.saveBatch(ctx, caller, b, whole, data) })
		return s.makeRoom(ctx, err, whole.Size*state.batchesFrom(b.Index))
	})
}

// batchesFrom returns how many batches are due from one on. Of a pipe's, it is a guess.
func (v *version) batchesFrom(index int64) int64 {
	const ofPipe = 128
	if v.Ingest.Total == 0 {
		return ofPipe
	}
	return (v.Ingest.Total-1)/v.Ingest.BatchSamples + 1 - index
}

func (s *Store) saveBatch(ctx context.Context, caller api.Caller, b api.Batch, whole Piece, data []byte) error {
	state, err := s.ingestState(ctx, caller, b.Ref, false)
	if err != nil {
		return err
	}
	if !state.Open {
		l, err := s.load(ctx, segment.Interactive, b.Ref)
		if err != nil {
			return err
		}
		if whole.Box.From >= l.Samples {
			return l.cutShort()
		}
		return sameBatch(b, whole, data, l.listed)
	}
	owner := state.Ingest.Writer
	parts := s.roster().placer(state.Signal).place(whole, state.Ingest.Blocks+int(b.Index))
	gaps := 0
	for _, part := range parts {
		gaps += len(part.Gaps)
	}
	if gaps > maxSplitGaps {
		return errs.Invalid.Errorf("split by stream, batch %d has %d gaps, and at most %d can be kept: drop %s, ingest it by block, and then redistribute it", b.Index, gaps, maxSplitGaps, b.Ref)
	}
	pieces := make([]Piece, len(parts))
	group, each := errgroup.WithContext(ctx)
	anywhere := state.Key == api.ByBlock && len(state.OnSegments) == 0 && state.Mirrors == api.Scattered
	for i, part := range parts {
		if want := part.Want[0]; anywhere && want != nil && s.writes.shunned(want.Segment) {
			part.Want[0] = nil // nobody asked for that segment, so don't wait for it again
		}
		group.Go(func() (err error) {
			span := whole.span(part.Piece)
			pieces[i], err = s.write(each, segment.Interactive, newName(owner), part.Piece, data[span.From:span.To], part.target)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	key := batchKey(b.Ref, b.Index)
	conds := []catalog.Cond{catalog.Exists(liveKey(owner)), {Key: key}, state.epoch}
	if err := s.commit(ctx, conds, catalog.PutJSON(key, pieces).IfRoom(), s.renew(owner)); !errors.Is(err, errRaced) {
		return err
	}
	s.ingests.Remove(b.Ref)
	entries, err := s.catalog.GetMany(ctx, key, refKey(dropPrefix, b.Ref))
	if err != nil || entries[0].Rev == 0 || entries[1].Rev != 0 {
		return cmp.Or(err, errRaced)
	}
	var saved []Piece
	if err := entries[0].Decode(&saved); err != nil {
		return err
	}
	return sameBatch(b, whole, data, saved)
}

// sameBatch returns nil if a batch is among saved pieces already.
func sameBatch(b api.Batch, whole Piece, data []byte, saved []Piece) error {
	var sum uint64
	same := true
	for _, p := range saved {
		if p.Box.From == whole.Box.From {
			sum += p.Sum
			same = same && slices.Equal(p.Gaps, whole.part(p.Box.Stream, p.Box.Stream+p.Box.Streams).Gaps)
		}
	}
	if !same || sum != whole.sumOf(data) {
		return errs.Exists.Errorf("samples %d to %d of %s differ from the source's, so it is not the one that was stored: ingest it under another name, or drop that version first", whole.Box.From, whole.Box.To, b.Ref)
	}
	return nil
}

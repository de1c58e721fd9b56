package ingest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A batch's record repeats a gap for each piece that it touches.
const maxSplitGaps = 2 * api.MaxBatchGaps

var errNoWeights = errs.Invalid.Errorf("only a filterbank or profile of real float32 values can keep weights: convert the samples to that")

func takesWeights(m signal.Meta) bool {
	return m.Kind.Detected() && m.Coding.Bits == 32 && !m.Coding.Complex
}

// checkWeights refuses rows of weights of which one is negative or not finite.
func checkWeights(rows []byte) error {
	for _, w := range signal.As[float32](rows) {
		if !(w >= 0 && w <= math.MaxFloat32) {
			return errs.Invalid.Errorf("a weight is %g, but must be finite and not negative", w)
		}
	}
	return nil
}

// describe checks a batch, and returns it as one piece in the signal's numbering.
func describe(v *version.Record, b api.Batch) (replica.Piece, error) {
	in := v.Ingest
	if b.Again != nil {
		if b.Again.From < 0 || b.Again.Base < -b.Again.From || max(b.Again.Base, b.Again.From) > maxSamples || b.Samples < 1 || b.Samples > batchSamples(signal.Meta{NChan: v.NChan, NPol: v.NPol, Coding: v.Coding, Samples: maxSamples}) {
			return replica.Piece{}, errs.Invalid.Errorf("%d samples from %+v are not a stretch of %s", b.Samples, *b.Again, v.Ref())
		}
		return pieceOf(v, b, b.Again.Base, b.Again.From)
	}
	if v.IsJoin() {
		return replica.Piece{}, errs.Invalid.Errorf("%s is a join or an amendment, which takes no batches: send them to the recording that it reads", v.Ref())
	}
	if b.Index < 0 || b.Index > maxSamples/in.BatchSamples || b.Samples < 1 || b.Samples > in.BatchSamples {
		return replica.Piece{}, errs.Invalid.Errorf("batch %d of %d samples doesn't suit %s, whose batches count from 0 and have %d", b.Index, b.Samples, v.Ref(), in.BatchSamples)
	}
	from := b.Index * in.BatchSamples
	if due := min(in.BatchSamples, in.Total-from); in.Total > 0 && b.Samples != due {
		return replica.Piece{}, errs.Invalid.Errorf("batch %d of %s should have %d samples, not %d", b.Index, v.Ref(), max(0, due), b.Samples)
	}
	return pieceOf(v, b, in.Base, from)
}

// pieceOf places a batch that starts at sample from of a source, which starts at sample base of the signal.
func pieceOf(v *version.Record, b api.Batch, base, from int64) (replica.Piece, error) {
	if len(b.Gaps) > api.MaxBatchGaps {
		return replica.Piece{}, errs.Invalid.Errorf("batch %d has %d gaps, and at most %d can be kept, so the ingest can't be completed: drop %s", b.Index, len(b.Gaps), api.MaxBatchGaps, b.Ref)
	}
	p := replica.Piece{Box: v.Range(base+from, base+from+b.Samples), Size: int64(v.Streams()) * v.Coding.Bytes(b.Samples), Scan: v.Ingest.Scan}
	if b.Weights {
		if !takesWeights(v.Meta) {
			return replica.Piece{}, errNoWeights
		}
		p = p.Part(0, v.StoredStreams())
	}
	for _, g := range b.Gaps {
		first, end := from, from+b.Samples
		if g.Swept {
			first, end = -signal.Far, signal.Far
		}
		if g.Swept && !g.Inherited || g.Weighed || !g.FitsStreams(v.Streams(), v.NPol) || g.From < first || g.To <= g.From || g.To > end {
			return replica.Piece{}, errs.Invalid.Errorf("gap %+v is not within batch %d", g, b.Index)
		}
		g.From, g.To = g.From+base, g.To+base
		p.Gaps = append(p.Gaps, g)
	}
	return p, nil
}

// PutBatch stores one batch, whose samples are the whole of body, which may be segment.Checked.
// Once it returns nil, the batch is synced on two nodes and recorded in the catalog.
// Sending a batch again restores what is lost of it, and is refused if it differs.
func (in *Ingester) PutBatch(ctx context.Context, caller api.Caller, b api.Batch, body io.Reader) error {
	s := in.versions
	if b.Again != nil {
		in.states.Remove(b.Ref) // no transaction would show that the signal has changed hands
	}
	state, err := in.state(ctx, caller, b.Ref, true)
	if err != nil {
		return err
	}
	whole, err := describe(&state.Record, b)
	if err != nil {
		return err
	}
	whole.Gaps = signal.WithoutOverlaps(whole.Gaps, api.MaxBatchGaps)
	return s.Files.ReceiveBatch(ctx, fmt.Sprint("batch ", b.Index), whole.Size, body, func(data []byte) error {
		batch := &saving{Batch: b, whole: whole, data: data, crc: crcOf(body)}
		err := checkWeights(data[whole.RowSize()*int64(state.Streams()):])
		if err == nil && b.Again != nil {
			err = in.heal(ctx, batch)
		} else if err == nil {
			err = s.UntilCommitted(ctx, func() error { return in.save(ctx, caller, batch) })
			in.finish(ctx, b.Ref, batch.draft)
		}
		for i := 0; batch.draft.committed && in.Saved != nil && state.Kind == signal.Voltage && i < len(batch.pieces); i++ {
			in.Saved(b.Ref, state.Coding, &batch.pieces[i], batch.rows(batch.pieces[i]))
		}
		if !batch.draft.committed { // so no disk has checked it, and a changed bit may be why it was refused
			err = cmp.Or(batch.intact(), err)
		}
		return s.MakeRoom(ctx, err)
	})
}

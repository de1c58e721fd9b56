package ingest

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// holes has the batches of zeros that stand in for missing ones, by first sample.
// It outlasts a close's lost races, so that each is written once.
type holes map[int64]*saving

// fill completes an open ingest's tail up to its last saved batch, with a gap for each missing one. It commits nothing.
func (h holes) fill(ctx context.Context, in *Ingester, v *version.Version) error {
	const writesAtOnce = 16
	_, end := (&version.Version{Record: v.Record, Held: v.Held}).Unbroken()
	step, scan := v.Ingest.BatchSamples, v.Ingest
	var whole []version.Batch
	missing := map[int]*saving{} // by place in whole
	for _, saved := range v.Tail {
		next := saved.Pieces[0].Box
		for end < next.From {
			if len(missing) > version.MostHoles(len(v.Tail)) {
				return errs.Invalid.Errorf("too many batches of %s are missing to be stored as gaps: run the same ingest again, or close it with --discard, which deletes all beyond the first", v.Ref())
			}
			index := (end - scan.Base) / step
			to := scan.Base + (index+1)*step
			if h[end] == nil {
				h[end] = &saving{Batch: api.Batch{Ref: v.Ref(), Index: index}, whole: v.GapPiece(end, to)}
			}
			missing[len(whole)], scan.Missing = h[end], scan.Missing+to-end
			whole, end = append(whole, version.Batch{Index: index}), to
		}
		whole, end = append(whole, saved), next.To
	}
	if len(missing) == 0 {
		return nil
	}
	zeros := make([]byte, int64(v.Streams())*v.Coding.Bytes(step))
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	for at, b := range missing {
		writes.Go(func() error {
			b.data = zeros[:b.whole.Size]
			if err := in.write(ctx, v, b); err != nil {
				return err
			}
			in.versions.Enter(v.Groups, b.pieces, placement.ByHand(&v.Signal))
			whole[at].Pieces = b.pieces
			return nil
		})
	}
	v.Tail = whole
	return writes.Wait()
}

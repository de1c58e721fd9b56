package maintain

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// unfinished returns the source that is every saved batch of an open ingest, as closing it would keep them.
func unfinished(v *version.Version) (*source, error) {
	src, in := &source{Record: v.Record, page: v.All(), groups: v.Groups}, *v.Ingest
	totals := src.page.Totals()
	if totals.Pieces == 0 {
		return nil, errs.Invalid.Errorf("%s has no samples to bring back", v.Ref())
	}
	unbroken, end := v.Unbroken()
	in.Missing = max(0, totals.To-end)
	for _, b := range v.Tail[len(unbroken):] {
		in.Missing -= b.Pieces[0].Box.Len()
	}
	if in.Missing/in.BatchSamples > int64(version.MostHoles(len(v.Tail))) {
		return nil, errs.Invalid.Errorf("too many batches of %s are missing to be stored as gaps: free its name, undrop it, and run the same ingest again", v.Ref())
	}
	src.Samples, src.Ingest = totals.To, &in
	return src, nil
}

// addHole lists a gap for the samples of an open ingest that never came.
func (k *Keeper) addHole(ctx context.Context, w *version.Mover, v *version.Record, from, to int64) error {
	for step := v.Ingest.BatchSamples; from < to; from += step {
		gap := v.GapPiece(from, min(to, from+step))
		for _, part := range placement.New(k.files.Roster(), v.Signal, 0).Place(gap, int(from/step)) {
			written, err := k.files.Write(ctx, segment.Job, replica.NewName(w.Owner), part.Piece, make([]byte, part.Size), part.Target)
			if err == nil {
				err = w.Add(written)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

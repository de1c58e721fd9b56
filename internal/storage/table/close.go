package table

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// CloseIngest turns an open ingest whose batches are all saved into a version,
// or with r.Prefix one whose first batches are.
func (s *Store) CloseIngest(ctx context.Context, caller api.Caller, r api.CloseIngest) (info api.Closed, err error) {
	if r.Version == 0 {
		latest, err := s.Describe(ctx, r.Ref)
		if err != nil {
			return info, err
		}
		r.Ref = latest.Ref()
	}
	err = untilSettled(ctx, func() error {
		state, err := s.ingestState(ctx, caller, r.Ref, false)
		if err != nil {
			return err
		}
		// Each batch rewrites the live key, so none can slip in after this read.
		entries, err := s.catalog.GetMany(ctx, liveKey(state.Ingest.Writer), epochKey)
		if err != nil {
			return err
		}
		live, epoch := entries[0], entries[1]
		l, err := s.load(ctx, segment.Interactive, r.Ref)
		if err != nil {
			return err
		}
		if l.Open && (live.Rev == 0 || l.Dropped || l.Ingest.Writer != state.Ingest.Writer) {
			s.ingests.Remove(r.Ref)
			return errRaced
		}
		if info.Discarded, err = l.canClose(r); err != nil {
			return err
		}
		if l.Open {
			if l, err = s.close(ctx, l, live.Same(), epoch.Same()); err != nil {
				return err
			}
		}
		info.SignalInfo = l.info()
		return nil
	})
	return info, s.makeRoom(ctx, err, 1)
}

// canClose returns how many saved samples of each stream closing would discard.
func (l *layout) canClose(r api.CloseIngest) (discarded int64, err error) {
	if !r.Prefix {
		return 0, l.complete(r.Samples)
	}
	sig, _ := l.visible()
	if sig.Samples == l.Ingest.Base {
		return 0, errs.Invalid.Errorf("the first batch of %s was never saved, so there is nothing to keep: run the same ingest again, or drop it", l.Ref())
	}
	for _, b := range l.batches {
		if box := b.pieces[0].Box; box.From >= sig.Samples {
			discarded += box.Len()
		}
	}
	return discarded, nil
}

// complete returns an error unless the ingest holds just so many samples.
func (l *layout) complete(samples int64) error {
	sig, pieces := l.visible()
	saved := sig.Samples - l.Ingest.Base
	switch {
	case samples <= 0:
		return errs.Invalid.Errorf("no samples were sent for %s: send some, or drop it", l.Ref())
	case l.Ingest.Total > 0 && samples != l.Ingest.Total:
		return errs.Invalid.Errorf("%s was begun with %d samples, and can't be closed with %d", l.Ref(), l.Ingest.Total, samples)
	case saved < samples && !l.Open:
		return l.cutShort()
	case saved < samples:
		return errs.Invalid.Errorf("only the first %d of %d samples of %s are saved: run the same ingest again to send the rest", saved, samples, l.Ref())
	case saved > samples || len(pieces) != len(l.all()):
		return errs.Invalid.Errorf("%s holds batches beyond its first %d samples, so it can't be closed there", l.Ref(), samples)
	}
	return nil
}

func (s *Store) close(ctx context.Context, open *layout, live, epoch catalog.Cond) (*layout, error) {
	h, sameHead, err := s.head(ctx, open.Name)
	if err != nil {
		return nil, err
	}
	l := &layout{version: open.version}
	l.Signal, l.listed = open.visible()
	l.Open, h.Open = false, false
	if err := s.writeManifest(ctx, l.Ingest.Writer, &l.version, l.listed); err != nil {
		return nil, err
	}
	ops := append(saveOps(l, open.unsettled()), catalog.PutJSON(sameHead.Key, h), catalog.DeletePrefix(batchesOf(l.Ref())), catalog.Delete(live.Key))
	return l, s.commit(ctx, []catalog.Cond{open.same, sameHead, live, epoch}, ops...)
}

// cutShort is the error for samples that come after an ingest was closed at its prefix.
func (v *version) cutShort() error {
	return errs.Exists.Errorf("%s was closed after %d samples of this source, and takes no more: ingest it under another name, or drop that version first", v.Ref(), v.Samples-v.Ingest.Base)
}

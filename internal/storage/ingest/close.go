package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// CloseIngest turns an open ingest whose batches are all saved into a version,
// or with r.Saved or r.Prefix one that was interrupted.
func (in *Ingester) CloseIngest(ctx context.Context, caller api.Caller, r api.CloseIngest) (info api.Closed, err error) {
	s := in.versions
	if r.Version == 0 {
		latest, err := s.Describe(ctx, r.Ref)
		if err != nil {
			return info, err
		}
		r.Ref = latest.Ref()
	}
	var v *version.Version
	var written draft
	gaps := holes{}
	defer in.states.Remove(r.Ref)
	err = s.UntilCommitted(ctx, func() error {
		state, err := in.state(ctx, caller, r.Ref, false)
		if err != nil {
			return err
		}
		// Each batch rewrites the live key, so none can slip in after this read.
		live, err := s.Catalog.Get(ctx, version.LiveKey(state.Ingest.Writer))
		if err != nil {
			return err
		}
		if v, err = s.Load(ctx, r.Ref); err != nil {
			return err
		}
		if v.Open && (live.Rev == 0 || v.Dropped) {
			in.states.Remove(r.Ref)
			return version.ErrRaced
		}
		var idle []catalog.Cond
		if v.Open && (r.Saved || r.Prefix) { // any other close says where it ends
			idle, err = s.IdleSince(ctx, v, live)
			if r.Discard && errors.Is(err, catalog.ErrOvertaken) { // another try would delete what its user has not seen
				return version.ErrChanged(v.Ref())
			} else if err != nil {
				return err
			}
		}
		if err := in.takeBackToClose(ctx, v, r); err != nil {
			return err
		}
		if v.Open && r.Saved && !r.Prefix {
			if err := gaps.fill(ctx, in, v); err != nil {
				return err
			}
		}
		if info.Discarded, err = canClose(v, r); err != nil || !v.Open {
			return err
		}
		return in.close(ctx, v, live.Same(), idle, &written)
	})
	for _, zeros := range gaps {
		written.rows = append(written.rows, zeros.draft.rows...)
	}
	in.finish(ctx, r.Ref, written)
	if err != nil {
		return info, s.MakeRoom(ctx, err)
	}
	info.Missing = v.Ingest.Missing
	info.SignalInfo, err = in.reader.Of(v, segment.Interactive).Info(ctx)
	return info, err
}

// canClose returns how many saved samples of each stream closing would discard.
func canClose(v *version.Version, r api.CloseIngest) (discarded int64, err error) {
	unbroken, end := v.Unbroken()
	for _, b := range v.Tail[len(unbroken):] {
		discarded += b.Pieces[0].Box.Len()
	}
	saved := end - v.Ingest.Base
	switch {
	case (r.Saved || r.Prefix) && saved == 0:
		return 0, errs.Invalid.Errorf("the first batch of %s was never saved, so there is nothing to keep: run the same ingest again, or drop it", v.Ref())
	case r.Prefix && discarded > 0 && !r.Discard:
		return 0, errs.Invalid.Errorf("%s has %d saved samples beyond a missing batch: `chirpdb close` keeps them, and `chirpdb close --discard` deletes them", v.Ref(), discarded)
	case r.Saved || r.Prefix:
		return discarded, nil
	case r.Samples <= 0:
		return 0, errs.Invalid.Errorf("no samples were sent for %s: send some, or drop it", v.Ref())
	case v.Ingest.Total > 0 && r.Samples != v.Ingest.Total:
		return 0, errs.Invalid.Errorf("%s was begun with %d samples, and can't be closed with %d", v.Ref(), v.Ingest.Total, r.Samples)
	case saved < r.Samples && !v.Open, v.Ingest.Missing > 0:
		return 0, cutShort(&v.Record)
	case saved < r.Samples:
		return 0, errs.Invalid.Errorf("only the first %d of %d samples of %s are saved: run the same ingest again to send the rest", saved, r.Samples, v.Ref())
	case saved > r.Samples || discarded > 0:
		return 0, errs.Invalid.Errorf("%s holds batches beyond its first %d samples, so it can't be closed there", v.Ref(), r.Samples)
	}
	return 0, nil
}

// close commits an open ingest's unbroken prefix, and leaves v as the closed version.
func (in *Ingester) close(ctx context.Context, v *version.Version, live catalog.Cond, idle []catalog.Cond, written *draft) error {
	s := in.versions
	h, err := s.Head(ctx, v.Name)
	if err != nil {
		return err
	}
	batches, end := v.Unbroken()
	b := s.NewBuilder(ctx, v.Ingest.Writer, v.Groups)
	write := b.Write
	b.Write = func(data []byte, top bool) (replica.Piece, error) {
		page, err := write(data, top)
		if err == nil {
			written.pages = append(written.pages, page)
		}
		return page, err
	}
	err = b.Continue(v.Held.Tree)
	for i := 0; err == nil && i < len(batches); i++ {
		err = b.Add(batches[i].Pieces...)
	}
	if err != nil {
		return err
	}
	//guard:close-record v.Same
	//guard:close-head h.Same
	//guard:close-live live
	//guard:close-holding v.Held.Same
	//guard:close-epoch version.InEpoch(v.Groups)
	conds := []catalog.Cond{v.Same, h.Same, live, v.Held.Same, version.InEpoch(v.Groups)}
	v.Samples, v.Open, h.Open = end, false, false
	if err := v.Finish(b, s.Clock.Now()); err != nil {
		return err
	}
	if want := v.Ingest.Checksum; want != "" && v.Checksum != want {
		return errs.Exists.Errorf("the samples of %s are not those of the version whose manifest is lost: drop it, and ingest the original, or these under another name", v.Ref())
	}
	held, owner := v.Held, v.Ingest.Writer
	held.Tree, held.Open, held.Trimmed = []manifest.Child{v.Root}, false, held.Trimmed || len(batches) < len(v.Tail)
	v.Held, v.Tail = nil, nil
	same, ops, err := s.Grow(ctx, &v.Record, v.Bytes)
	if err != nil {
		return err
	}
	ops = append(ops, v.Put(), h.Put(), held.Put(), catalog.DeletePrefix(version.TailOf(owner)), catalog.Delete(live.Key),
		event.OfSignal(ctx, "close", v.Ref(), fmt.Sprintf("%d samples, checksum %s", v.Samples, v.Checksum)))
	ops = slices.Concat(ops, version.EndNotes(owner), s.AskSeal(&v.Record))
	//guard:close-extent same
	//guard:close-not-resumed idle
	err = s.Commit(ctx, slices.Concat(conds, same, idle), ops...)
	written.offered, written.committed = true, err == nil
	return err
}

// cutShort is the error for samples that come after an ingest was closed without them.
func cutShort(v *version.Record) error {
	return errs.Exists.Errorf("%s was closed with %d samples of this source, and takes no more: ingest it under another name, or drop that version if you can do without its samples", v.Ref(), v.Samples-v.Ingest.Base-v.Ingest.Missing)
}

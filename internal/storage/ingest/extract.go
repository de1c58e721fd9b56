package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Extract copies a stretch of a recording into a new one, which shares no file with it, and is bound by its embargoes.
// It appears whole or not at all. If the name has that very extract already, nothing changes.
func (in *Ingester) Extract(ctx context.Context, caller api.Caller, r api.ExtractRequest) (signal.Ref, error) {
	s := in.versions
	src, err := in.reader.OpenFor(ctx, caller, r.Input)
	if err != nil {
		return signal.Ref{}, err
	}
	defer src.Close()
	src.NoteUse()
	stretch, err := stretchOf(src.Signal, r)
	if err != nil {
		return signal.Ref{}, err
	}
	draft, err := describeExtract(src, stretch)
	if err != nil {
		return signal.Ref{}, err
	}
	if r.Into, err = api.ExpandInto(r.Into, &src.Signal); err != nil {
		return signal.Ref{}, err
	} else if r.Into == "" {
		veil, err := user.Veil(ctx, s.Catalog, src.IDs)
		if err != nil {
			return signal.Ref{}, err
		}
		r.Into = fmt.Sprintf("%s.extract_%s.%s", src.Name, veil(draft.Ingest.Source), caller.Name)
	}
	if err := signal.CheckName(r.Into); err != nil {
		return signal.Ref{}, err
	}
	var made signal.Ref
	err = version.UntilSettled(ctx, func() error {
		h, err := s.Head(ctx, r.Into)
		if err != nil {
			return err
		} else if h.Latest != 0 {
			made = signal.Ref{Name: r.Into, Version: h.Latest}
			return in.checkRepeat(ctx, caller, made, draft.Ingest.Source)
		} else if seen := catalog.Seen(ctx); seen != 0 && h.Same.Rev > seen { // this request would undo a later drop
			return catalog.ErrOvertaken
		}
		return s.AsMover(ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) error {
			v := *draft
			v.Name = r.Into
			if err := in.copyStretch(ctx, w, &v, src, stretch.From); err != nil {
				return err
			}
			err := w.PublishExtract(ctx, caller, h, &v)
			made = v.Ref()
			return err
		})
	})
	return made, s.MakeRoom(ctx, err)
}

// stretchOf returns the samples that a request means.
func stretchOf(src api.Signal, r api.ExtractRequest) (stretch signal.Box, err error) {
	if !isRecordedVoltage(src) {
		return stretch, errs.Invalid.Errorf("%s has been processed, and only recorded voltages can be extracted: give --from and --duration to a job, or to export", src.Ref())
	}
	part := recipe.Selection{From: r.From, Duration: r.Duration}
	from, to, err := part.Samples(src.Meta)
	if stretch = src.Range(from, to); r.DM != 0 {
		var job *recipe.Recipe
		if job, err = recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{r.DM}, Reference: r.Reference, Selection: part, Edges: recipe.Pad}, src.Meta, nil); err == nil {
			stretch = job.Reads()
		}
	}
	if err == nil && src.Open && stretch.To == src.Samples {
		err = errs.Conflict.Errorf("%s is still being ingested, and the stretch reaches the end of what it has so far: try again later", src.Ref())
	}
	return stretch, err
}

// describeExtract returns the record of an extract, without its name, owner or rows.
func describeExtract(src *read.Snapshot, stretch signal.Box) (*version.Record, error) {
	var terms version.Result
	terms.Inherit(src.Signal, src.IDs)
	v := &version.Record{Sources: terms.Sources, Signal: api.Signal{
		Meta: src.Meta, Embargoes: terms.Embargoes, Distribution: api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered},
		Extracted: &api.Extraction{Input: src.Ref(), RecordingStart: *src.RecordingStart()}, PrivateStart: terms.PrivateStart,
	}}
	v.Samples, v.Start = stretch.Len(), src.Start.AddSamples(stretch.From, src.Rate)
	fingerprint := sha256.Sum256(fmt.Appendln(nil, "extract", src.IDs[0], src.Ref(), stretch.From, stretch.To))
	v.Ingest = &version.Ingest{Source: fmt.Sprintf("%x", fingerprint), Release: api.Release, Asked: v.Distribution, Total: v.Samples, BatchSamples: batchSamples(v.Meta)}
	return v, terms.CheckSources()
}

// checkRepeat refuses a version unless it is the caller's extract with a fingerprint, can still be read, and will last.
// Whoever is told that it is there may delete the original.
func (in *Ingester) checkRepeat(ctx context.Context, caller api.Caller, ref signal.Ref, fingerprint string) error {
	v, err := in.versions.Load(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && v.Dropped {
		return version.ErrRaced
	} else if err != nil {
		return err
	}

	if !caller.Owns(v.Owner) || v.Extracted == nil || v.Ingest.Source != fingerprint {
		return errs.Exists.Errorf("signal %s exists: choose another name, or drop it", ref.Name)
	}
	if !v.Expires.IsZero() {
		return errs.Exists.Errorf("%s is this extract, but it expires at %s: keep it with `chirpdb set %s --keep forever`, or choose another name",
			ref, v.Expires.UTC().Format(time.RFC3339), ref.Name)
	}
	stored, err := in.stretches(ctx, v, 0, v.Samples)
	if err == nil && slices.ContainsFunc(stored, func(s api.Stretch) bool { return s.Resend }) {
		return errs.Exists.Errorf("%s is this extract, but some of its rows are out of reach: start any node that is down, or choose another name", ref)
	}
	return err
}

// copyStretch gives w the pieces of an extract that begins at a sample of src.
func (in *Ingester) copyStretch(ctx context.Context, w *version.Mover, v *version.Record, src *read.Snapshot, first int64) error {
	const atOnce, inRound = 8, 64 // batches
	step := v.Ingest.BatchSamples
	for done := int64(0); done < v.Ingest.Batches(); done += inRound {
		batches := make([][]replica.Piece, min(inRound, v.Ingest.Batches()-done))
		copies, each := errgroup.WithContext(ctx)
		copies.SetLimit(atOnce)
		for i := range batches {
			copies.Go(func() (err error) {
				from := (done + int64(i)) * step
				batches[i], err = in.copyBox(each, w.Owner, v, src, first, v.Range(from, min(from+step, v.Samples)))
				return err
			})
		}
		if err := copies.Wait(); err != nil {
			return err
		}
		if err := w.Add(slices.Concat(batches...)...); err != nil {
			return err
		}
	}
	return nil
}

// copyBox writes a box of such an extract, in one piece unless that would have too many gaps.
func (in *Ingester) copyBox(ctx context.Context, owner uint64, v *version.Record, src *read.Snapshot, first int64, box signal.Box) (pieces []replica.Piece, _ error) {
	gaps, err := src.Gaps(ctx, box.Moved(0, first))
	if err != nil {
		return nil, err
	}
	if half := box.Len() / 16 * 8; len(gaps) > api.MaxBatchGaps && half > 0 {
		early, err := in.copyBox(ctx, owner, v, src, first, box.Clip(box.From, box.From+half))
		if err != nil {
			return nil, err
		}
		late, err := in.copyBox(ctx, owner, v, src, first, box.Clip(box.From+half, box.To))
		return append(early, late...), err
	}
	for i := range gaps {
		gaps[i].From, gaps[i].To = gaps[i].From-first, gaps[i].To-first
	}
	b := &saving{whole: replica.Piece{Box: box, Size: v.Coding.BoxBytes(box), Gaps: signal.WithoutOverlaps(gaps, api.MaxBatchGaps)}}
	err = in.versions.Files.WithCopyBuffer(ctx, b.whole.Size, func(data []byte) (err error) {
		b.data = data
		parts := in.place(v.Signal, v.Ingest.Batches(), b.whole, int(box.From/v.Ingest.BatchSamples))
		if err := cmp.Or(src.ReadRecorded(ctx, box.Moved(0, first), data), b.vouch(parts)); err != nil {
			return err
		}
		pieces, err = in.writePartsAs(ctx, segment.Job, owner, parts, b.rows)
		return err
	})
	return pieces, err
}

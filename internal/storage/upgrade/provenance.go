package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// completeAll gives the records what format 1 left to be looked up, whether or not an earlier release has converted them.
// A result that has no record of its input's start is given one, and any result the sources of format 1 that it lacks, in place of any that are wrong.
// A recording's versions each get links to all their pieces, so the janitor is asked to have them share files, as appends do.
func (u *Upgrader) completeAll(ctx context.Context) error {
	u.evidence.inputs, _ = lru.New[signal.Ref, *version.Version](1 << 12) // only a size below 1 is refused
	defer u.evidence.inputs.Purge()
	marked := "" // the janitor goes on from a name's first mark to its later versions
	return u.rewriteOld(ctx, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		switch err := e.Decode(&r); {
		case err != nil:
			return nil, err
		case r.ID == "" && r.Ingest != nil && r.Ingest.Base > 0 && r.Name != marked:
			marked = r.Name
			return []catalog.Op{catalog.Put(version.RefKey(version.BehindPrefix, r.Ref()), nil)}, nil
		case r.Made != nil && (r.Made.RecordingStart == nil || slices.ContainsFunc(r.Sources, isOldLineage)):
			return u.completeResult(ctx, &r)
		}
		return nil, nil
	})
}

func (u *Upgrader) completeResult(ctx context.Context, r *version.Record) (_ []catalog.Op, err error) {
	if r.Common != nil { // part of its header is kept apart
		v, err := u.versions.LoadRecord(ctx, r.Ref())
		if err != nil {
			return nil, err
		}
		v.Access, v.Embargoes = r.Access, r.Embargoes // as they are stored, since they name lineages
		r = &v.Record
	}
	was := r.Put()
	if r.Format != version.Format {
		err = u.measureProfile(ctx, r)
	}
	if err == nil && r.Made.RecordingStart == nil {
		err = u.traceInput(ctx, r)
	}
	if err := cmp.Or(err, u.traceSources(ctx, r), u.dropSuccessors(ctx, r)); err != nil {
		return nil, err
	}
	if now := r.Put(); !bytes.Equal(now.Value(), was.Value()) {
		return []catalog.Op{now}, nil
	}
	return nil, nil
}

// input is LoadRecord for completeAll, in which many results ask for one input, each several times. The caller must not change it.
func (u *Upgrader) input(ctx context.Context, ref signal.Ref) (v *version.Version, err error) {
	v, known := u.evidence.inputs.Get(ref)
	if !known {
		if v, err = u.versions.LoadRecord(ctx, ref); err != nil && !errors.Is(err, errs.NotFound) {
			return nil, err
		}
		u.evidence.inputs.Add(ref, v)
	}
	if v == nil {
		return nil, version.NotFound(ref)
	}
	return v, nil
}

// traceInput notes in a result what format 1 left to be looked up: its input's checksum and start, and its recording's start.
// They stay unknown if those versions have gone.
func (u *Upgrader) traceInput(ctx context.Context, r *version.Record) error {
	input, err := u.inputOf(ctx, r)
	if input == nil {
		return err
	}
	made := *r.Made
	if made.InputChecksum = input.Checksum; made.Request.Period != 0 {
		made.InputStart = new(input.Start)
	}
	for input != nil && input.RecordingStart() == nil {
		input, err = u.inputOf(ctx, input)
	}
	if input != nil {
		made.RecordingStart = input.RecordingStart()
	}
	r.Made = &made
	return err
}

// inputOf returns the version that a result was made from, or nil. A name and a number are proof only in the cluster
// that made the result: one that has been loaded may find another signal there.
func (u *Upgrader) inputOf(ctx context.Context, r *version.Record) (*version.Record, error) {
	if r.Made == nil {
		return nil, nil //nolint:nilnil // it is a recording
	}
	input, err := u.input(ctx, r.Made.Input)
	if errors.Is(err, errs.NotFound) || err == nil && r.ID != "" && input.Checksum != r.Made.InputChecksum {
		return nil, nil //nolint:nilnil // it has gone
	} else if err != nil {
		return nil, err
	}
	return &input.Record, nil
}

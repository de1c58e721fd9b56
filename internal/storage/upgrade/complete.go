package upgrade

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// completedKey exists once every version has been converted, and completeAll has been through them.
const completedKey = "table/upgrade-completed"

// completeAll does what converting each version by itself leaves undone, whichever release converted it.
// A recording's versions each have links to all their pieces, so the janitor is asked to have them share files, as appends do.
// And a result that has no record of its input's start is given one, and any result the sources of format 1 that it lacks, in place of any that are wrong.
func (u *Upgrader) completeAll(ctx context.Context) error {
	marked := "" // the janitor goes on from a name's first mark to its later versions
	for r, err := range u.versions.Records(ctx, "") {
		switch {
		case err != nil:
		case r.Format != version.Format:
		case r.IsOldAppend() && r.Name != marked:
			marked, err = r.Name, u.versions.Commit(ctx, nil, catalog.Put(version.RefKey(version.BehindPrefix, r.Ref()), nil))
		case r.Made != nil && (r.Made.RecordingStart == nil || slices.ContainsFunc(r.Sources, version.IsOldLineage)):
			err = version.UntilSettled(ctx, func() error { return u.completeResult(ctx, r.Ref()) })
		}
		if err != nil && !errors.Is(err, errs.NotFound) {
			return err
		}
	}
	return nil
}

func (u *Upgrader) completeResult(ctx context.Context, ref signal.Ref) error {
	v, err := u.versions.LoadOld(ctx, ref)
	if err != nil {
		return err
	}
	was, sources := *v.Made, v.Sources
	if was.RecordingStart == nil {
		err = u.traceInput(ctx, &v.Record)
	}
	if err := cmp.Or(err, u.traceSources(ctx, &v.Record), u.dropSuccessors(ctx, &v.Record)); err != nil {
		return err
	} else if v.Made.InputChecksum == was.InputChecksum && v.Made.RecordingStart == was.RecordingStart && slices.Equal(v.Sources, sources) {
		return nil
	}
	//guard:upgrade-complete-record v.Same
	return u.versions.Commit(ctx, []catalog.Cond{v.Same}, v.Put())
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
	input, err := u.versions.LoadOld(ctx, r.Made.Input)
	if errors.Is(err, errs.NotFound) || err == nil && r.Lineage != "" && input.Checksum != r.Made.InputChecksum {
		return nil, nil //nolint:nilnil // it has gone
	} else if err != nil {
		return nil, err
	}
	return &input.Record, nil
}

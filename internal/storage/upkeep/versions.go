package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// FilesOf yields a version's pieces, pages and notes.
func (env *Env) FilesOf(ctx context.Context, v *version.Version) iter.Seq2[replica.Piece, error] {
	return v.Files(env.versions.Opener(ctx, segment.Background, v.Groups))
}

// LacksNote reports whether a version is an open ingest that needs a new note, given the conditions of those that it has.
func LacksNote(v *version.Version, notes [][]replica.Condition) bool {
	return v.IsNoted() && (len(notes) == 0 || slices.ContainsFunc(notes, replica.AllGone))
}

// ErrPageAway is the error of FilesInReach for a page that may yet be read.
var ErrPageAway = errors.New("a page of the manifest is out of reach")

// FilesInReach is FilesOf, but passes over whatever is under a page that is lost for good. One that is only away may list anything.
func (env *Env) FilesInReach(ctx context.Context, v *version.Version) iter.Seq2[replica.Piece, error] {
	return v.Files(env.OpenOrSkip(ctx, segment.Background, v.Groups))
}

// OpenOrSkip takes a page that is lost for good as empty.
func (env *Env) OpenOrSkip(ctx context.Context, class segment.Class, groups *placement.Groups) manifest.Opener {
	open := env.versions.Opener(ctx, class, groups)
	return func(file replica.Piece) (*manifest.Page, error) {
		page, err := open(file)
		if !errors.Is(err, replica.ErrNoCopy) {
			return page, err
		}
		if !env.IsLostForGood(ctx, groups, file) {
			return nil, cmp.Or(ctx.Err(), ErrPageAway)
		}
		return &manifest.Page{}, nil
	}
}

// RacedOr returns ErrRaced in place of an error that may have come from the moving of a version's files.
// Another node may have done the reading, and then only the kind of its error is known.
func (env *Env) RacedOr(ctx context.Context, old *version.Version, err error) error {
	if err != nil && ctx.Err() == nil {
		now, unread := env.versions.Load(ctx, old.Ref())
		if errors.Is(unread, errs.NotFound) || unread == nil && (now.FilesKey() != old.FilesKey() || errors.Is(err, errs.Unavailable) && now.Groups.Epoch != old.Groups.Epoch) {
			return version.ErrRaced
		}
	}
	return err
}

// ErrLost is in the chain of a move's error if trying again would not help.
var ErrLost = errors.New("all its copies are lost or damaged")

// lostOr adds ErrLost to the error of reading a file, unless that may pass.
func (env *Env) lostOr(ctx context.Context, file replica.Piece, err error) error {
	if found, unread := env.files.Survey(ctx, []replica.Piece{file}, replica.ByReread, replica.EveryNode); unread == nil && replica.AllGone(found[0]) {
		return fmt.Errorf("%w: %w", err, ErrLost)
	}
	return err
}

// Opener reads the pages of a version that is to move.
func (env *Env) Opener(ctx context.Context, class segment.Class, groups *placement.Groups) manifest.Opener {
	open := env.versions.Opener(ctx, class, groups)
	return func(file replica.Piece) (*manifest.Page, error) {
		page, err := open(file)
		if err != nil {
			return nil, env.lostOr(ctx, groups.Anywhere(file), err)
		}
		return page, nil
	}
}

// LoadStripes returns a version, and what stripes it has.
func (env *Env) LoadStripes(ctx context.Context, ref signal.Ref) (v *version.Version, has version.Stripes, err error) {
	if v, err = env.versions.Load(ctx, ref); err == nil {
		has, err = env.versions.StripesOf(ctx, &v.Record)
	}
	return v, has, err
}

// MarkDegraded marks the versions that use some holdings, for Health to show and the janitor to mend.
func (env *Env) MarkDegraded(ctx context.Context, holdings []*version.Holding) error {
	marked := map[version.HoldingID]bool{}
	for _, h := range holdings {
		if marked[h.ID] {
			continue
		}
		marked[h.ID] = true
		refs, err := env.versions.Users(ctx, h, VersionsAtOnce)
		if err != nil {
			return err
		}
		ops := make([]catalog.Op, len(refs))
		for i, ref := range refs {
			ops[i] = version.MarkDegraded(ref)
		}
		if err := env.versions.Commit(ctx, nil, ops...); err != nil {
			return err
		}
	}
	return nil
}

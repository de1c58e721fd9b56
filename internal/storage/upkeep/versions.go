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

// LacksNote reports whether a version is an open ingest that needs a new note, given the conditions of its notes' copies.
func LacksNote(v *version.Version, notes [][]replica.Condition) bool {
	return v.IsNoted() && (len(notes) == 0 || slices.ContainsFunc(notes, replica.AllGone))
}

// ErrPageAway says that a page of a manifest can't be read now, but may be later.
var ErrPageAway = errors.New("a page of the manifest is out of reach")

// FilesInReach is like FilesOf, but skips whatever is listed under a page that is lost for good.
// A page that is only out of reach may list anything, so it gives ErrPageAway.
func (env *Env) FilesInReach(ctx context.Context, v *version.Version) iter.Seq2[replica.Piece, error] {
	return v.Files(env.OpenOrSkip(ctx, segment.Background, v.Groups))
}

// OpenOrSkip returns a reader of pages for which one that is lost for good is empty.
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

// RacedOr returns ErrRaced if a version's files have been moved since it was loaded, which may explain an error. Otherwise it returns that error.
// It goes by the error's kind, which is all that is known of it if another node did the reading.
func (env *Env) RacedOr(ctx context.Context, old *version.Version, err error) error {
	if err != nil && ctx.Err() == nil {
		now, unread := env.versions.Load(ctx, old.Ref())
		if errors.Is(unread, errs.NotFound) || unread == nil && (now.FilesKey() != old.FilesKey() || errors.Is(err, errs.Unavailable) && now.Groups.Epoch != old.Groups.Epoch) {
			return version.ErrRaced
		}
	}
	return err
}

// ErrLost is wrapped by the error of a read that would not succeed if it were tried again.
var ErrLost = errors.New("all its copies are lost or damaged")

// lostOr adds ErrLost to the error of reading a file, if every copy is gone.
func (env *Env) lostOr(ctx context.Context, file replica.Piece, err error) error {
	if found, unread := env.files.Survey(ctx, []replica.Piece{file}, replica.ByReread, replica.EveryNode); unread == nil && replica.AllGone(found[0]) {
		return fmt.Errorf("%w: %w", err, ErrLost)
	}
	return err
}

// Opener returns a reader of pages whose errors wrap ErrLost if the page has no copy left.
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

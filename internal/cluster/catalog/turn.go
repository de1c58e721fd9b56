package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// turnPrefix, a subject and a slash are a key that each request about that subject rewrites as it begins.
const turnPrefix = "turn/"

// ErrOvertaken has a client that is still there send its request again.
var ErrOvertaken = errs.Unavailable.Errorf("a later request about the same thing has overtaken this one: make it again")

type (
	turnKey struct{}
	seenKey struct{}
)

// AsOf returns the context of a request whose client had just read a revision.
func AsOf(ctx context.Context, seen int64) context.Context {
	return context.WithValue(ctx, seenKey{}, seen)
}

// Seen returns that revision, or 0 if the client gave none.
func Seen(ctx context.Context) int64 {
	seen, _ := ctx.Value(seenKey{}).(int64)
	return seen
}

// TakeTurn orders the requests about a subject, so that one which arrives late, or pauses, can't undo a newer one.
// It fails if another has begun since the revision that the client has seen, unless that is 0.
// Commits under the context that it returns fail once the next has begun.
func (c *Catalog) TakeTurn(ctx context.Context, subject string) (context.Context, error) {
	key := turnPrefix + subject + "/"
	var conds []Cond
	if seen := Seen(ctx); seen != 0 {
		conds = []Cond{Unchanged(key, seen)}
	}
	rev, err := c.Commit(ctx, conds, Put(key, nil))
	if errors.Is(err, errs.Conflict) {
		err = ErrOvertaken
	}
	return context.WithValue(ctx, turnKey{}, Cond{Key: key, Rev: rev}), err
}

// commitInTurn is commit, under the turn that ctx has, if any.
func (c *Catalog) commitInTurn(ctx context.Context, conds []Cond, ops []Op) (int64, error) {
	turn, ok := ctx.Value(turnKey{}).(Cond)
	if !ok {
		return c.commit(ctx, conds, ops)
	}
	rev, err := c.commit(ctx, append(slices.Clip(conds), turn), ops)
	if errors.Is(err, errs.Conflict) {
		if now, unread := c.Get(ctx, turn.Key); unread != nil {
			return 0, unread
		} else if now.Rev != turn.Rev {
			return 0, ErrOvertaken
		}
	}
	return rev, err
}

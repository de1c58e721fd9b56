package catalog

import "context"

type readsAtKey struct{}

// ReadingAt returns a context whose reads all see one revision, or with 0 the latest again.
// They fail with errs.Conflict once that revision is some minutes old.
func ReadingAt(ctx context.Context, rev int64) context.Context {
	return context.WithValue(ctx, readsAtKey{}, rev)
}

// ReadsAt returns the revision that a context's reads see, or 0 for the latest.
func ReadsAt(ctx context.Context) int64 {
	rev, _ := ctx.Value(readsAtKey{}).(int64)
	return rev
}

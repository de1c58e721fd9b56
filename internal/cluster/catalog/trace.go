package catalog

import "context"

// Tracer sees the calls that are made under a context, before they are sent. It can delay one, and so
// stage a race in a test, but can't change it.
type Tracer interface {
	// Get is given the keys of a Get or GetMany.
	Get(keys []string)
	// Commit is given a commit's changes, and what it returns is given the outcome.
	Commit(ops []Op) (done func(error))
}

type tracerKey struct{}

// WithTracer returns a context whose calls t sees.
func WithTracer(ctx context.Context, t Tracer) context.Context {
	return context.WithValue(ctx, tracerKey{}, t)
}

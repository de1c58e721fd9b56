package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

// inUsersTurn is priority.InTurn for a step that has a result, and moves no samples through this node.
func inUsersTurn[T any](ctx context.Context, kind priority.Kind, step func() (T, error)) (result T, err error) {
	err = priority.InTurn(ctx, kind, 0, func() error {
		result, err = step()
		return err
	})
	return result, err
}

// fairly runs a handler as one step. It must neither read a body nor send its own reply.
func fairly(kind priority.Kind, h handler) handler {
	return func(c *call) (any, error) {
		return inUsersTurn(c.ctx, kind, func() (any, error) { return h(c) })
	}
}

// asIngestStep makes a step of a call whose body has been received.
func asIngestStep[In, Out any](handle func(context.Context, api.Caller, In) (Out, error)) func(context.Context, api.Caller, In) (Out, error) {
	return func(ctx context.Context, caller api.Caller, in In) (Out, error) {
		return inUsersTurn(ctx, priority.Ingest, func() (Out, error) { return handle(ctx, caller, in) })
	}
}

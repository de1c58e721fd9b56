package client

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const rebalancePath = "/v1/rebalance"

// Rebalancing is how far the latest rebalance has come.
type Rebalancing = api.Rebalancing

// StartRebalance has the cluster even out its disks, unless it is doing so. That goes on without the caller. It needs an administrator.
func (c *Client) StartRebalance(ctx context.Context) (Rebalancing, error) {
	return setting[Rebalancing](ctx, c, post(rebalancePath, nil))
}

// CancelRebalance has no further move begun. It needs an administrator.
func (c *Client) CancelRebalance(ctx context.Context) (Rebalancing, error) {
	return setting[Rebalancing](ctx, c, remove(rebalancePath))
}

// AwaitRebalance returns once no rebalance is running, and tells progress, if that is not nil, how it goes meanwhile.
// It fails with ErrCancelled if the latest was cancelled.
func (c *Client) AwaitRebalance(ctx context.Context, progress func(Rebalancing)) (Rebalancing, error) {
	for {
		state, err := call[Rebalancing](ctx, c, lasting, get(rebalancePath))
		if err == nil && state.Cancelled {
			err = errs.Cancelled.Errorf("the rebalance has been cancelled")
		}
		if err != nil || !state.Running {
			return state, err
		}
		if progress != nil {
			progress(state)
		}
		if !sleep.For(ctx, time.Second/4) {
			return state, ctx.Err()
		}
	}
}

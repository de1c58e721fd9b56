package client

import "context"

// Extract has the cluster copy a stretch of a recording's original bits into an independent recording, which is as private as its source.
func (c *Client) Extract(ctx context.Context, r ExtractRequest) (SignalInfo, error) {
	return c.describeAnew(ctx, post("/v1/extract", r))
}

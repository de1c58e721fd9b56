package client

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Join makes one observation of several recorders' bands, given in any order. It copies no samples.
func (c *Client) Join(ctx context.Context, name string, members ...string) (SignalInfo, error) {
	return c.describeAnew(ctx, post("/v1/join", api.JoinRequest{Name: name, Members: members}))
}

// JoinPrivately is Join, but a join under a free name is private to its owner from the first.
func (c *Client) JoinPrivately(ctx context.Context, name string, members ...string) (SignalInfo, error) {
	return c.describeAnew(ctx, post("/v1/join", api.JoinRequest{Name: name, Members: members, Private: true}))
}

// Amend makes a new version of a recording's rows, with its band, rate, start or header put right.
func (c *Client) Amend(ctx context.Context, r AmendRequest) (SignalInfo, error) {
	return c.describeAnew(ctx, post("/v1/amend", r))
}

func (c *Client) describeAnew(ctx context.Context, r request) (SignalInfo, error) {
	made, err := setting[Ref](ctx, c, r.once())
	if err != nil {
		return SignalInfo{}, err
	}
	return c.Info(ctx, made.String())
}

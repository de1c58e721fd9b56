package client

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

type (
	// Found is what a restore that accepted loss has left in lost+found.
	Found = api.Found
	// FoundVersion is one version there.
	FoundVersion = api.FoundVersion
)

// Found lists the versions in lost+found. It needs an administrator.
func (c *Client) Found(ctx context.Context) (Found, error) {
	return call[Found](ctx, c, brief, get("/v1/catalog/found"))
}

// BringBack copies a whole version in lost+found to a name that is free. It needs an administrator.
func (c *Client) BringBack(ctx context.Context, id, into string) (Signal, error) {
	return callAsOfNow[Signal](ctx, c, post("/v1/catalog/found", api.BringBackRequest{ID: id, Into: into}))
}

// PurgeFound deletes all that lost+found has now, for good. It needs an administrator.
func (c *Client) PurgeFound(ctx context.Context) error {
	_, err := callAsOfNow[struct{}](ctx, c, remove("/v1/catalog/found"))
	return err
}

// Reopen lets users read each other's signals again after a restore with loss. It needs an administrator.
func (c *Client) Reopen(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, brief, post("/v1/catalog/reopen", struct{}{}))
	return err
}

package client

import (
	"context"
	"io"
	"net/http"
)

// CatalogSeat is a node that runs one of the catalog's members.
type CatalogSeat struct {
	Node    int    `json:"node"`
	Address string `json:"addr"`
	// Member is always true.
	Member bool `json:"member"`
	// Votes is false for a member that is still joining.
	Votes bool `json:"votes"`
}

// CatalogStatus says where the catalog is kept.
type CatalogStatus struct {
	// Incarnation is 0 until the first restore with loss, and then the time of the last, in microseconds since 1970.
	Incarnation uint64        `json:"incarnation"`
	Seats       []CatalogSeat `json:"seats"`
	// Leader is the node whose member leads, or nil during an election.
	Leader *int `json:"leader,omitempty"`
	// NeededRacks names the racks whose loss would stop it.
	NeededRacks []string `json:"needed_racks,omitempty"`
}

// CatalogStatus returns where the catalog is kept.
func (c *Client) CatalogStatus(ctx context.Context) (CatalogStatus, error) {
	return call[CatalogStatus](ctx, c, brief, get("/v1/catalog"))
}

// BackUpCatalog gives save a backup of the catalog, and a new one each time that
// save fails with errs.Unavailable. It needs an administrator. Once save has succeeded, the cluster notes the time for its metrics.
func (c *Client) BackUpCatalog(ctx context.Context, save func(io.Reader) error) error {
	err := c.retry(ctx, brief, anyNode, func(node int) error {
		reply, err := c.peers.Do(ctx, node, http.MethodGet, "/v1/catalog/backup")
		if err != nil {
			return err
		}
		defer reply.Close()
		return save(reply)
	})
	if err == nil {
		_, _ = call[struct{}](ctx, c, brief, post("/v1/catalog/backup", nil)) // the backup is good even so, and at worst an alert asks for another
	}
	return err
}

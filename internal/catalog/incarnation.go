package catalog

import "context"

const (
	// RestoredKey exists from a restore until storage has reconciled the catalog
	// with what the segments hold, and deleted it. No file may be collected meanwhile.
	RestoredKey = "catalog/restored"
	// IncarnationKey holds the incarnation. It is absent until the first restore.
	IncarnationKey = "catalog/incarnation"
)

// Incarnation names the catalog's history: it changes at each restore from a backup.
func (c *Catalog) Incarnation(ctx context.Context) (string, error) {
	e, err := c.Get(ctx, IncarnationKey)
	return string(e.Value), err
}

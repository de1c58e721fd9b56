package version

import (
	"cmp"
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A stripe's parity is as long as its longest piece, however few pieces it has. So the stripes of a short recording or append
// take more room than its two copies did. The catalog keeps an account of that excess, by which unasked seals are limited.

// noteExcess returns the changes that enter the mover's Excess under its holding. The key is deleted with that.
func (w *Mover) noteExcess(id HoldingID) []catalog.Op {
	if w.Excess <= 0 {
		return nil
	}
	return []catalog.Op{catalog.PutJSON(id.Key(excessPrefix), w.Excess)}
}

// ExcessBytes adds up the account.
func (s *Store) ExcessBytes(ctx context.Context) (total int64, _ error) {
	for e, err := range s.Walk(ctx, excessPrefix, maxPage, maxPage) {
		var bytes int64
		if err := cmp.Or(err, e.Decode(&bytes)); err != nil {
			return 0, err
		}
		total += bytes
	}
	return total, nil
}

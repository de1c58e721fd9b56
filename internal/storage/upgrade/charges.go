package upgrade

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// chargeOwners counts all of each result against its owner. Earlier releases left out its weights, charged an administrator who
// made it again, and charged nobody for a copy from lost+found. Results of format 1, which had no quotas, stay exempt.
func (u *Upgrader) chargeOwners(ctx context.Context) error {
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		if err := e.Decode(&r); err != nil || r.Dropped || r.Charge.Bytes == 0 || r.Charge.Exempt && r.Original == "" || r.Charge == r.Due() {
			return nil, err
		}
		if r.Charge.User != r.Owner && r.Maker == r.Charge.User { // a gift would have moved the charge
			r.Maker, r.RunBy = r.Owner, r.Maker
		}
		ops := r.Recharge(r.Due())
		return append(ops, r.Put()), nil
	})
}

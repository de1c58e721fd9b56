package upgrade

import (
	"context"
	"encoding/json"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// countUpgradeAsUse gives a last use to each version that has none. Earlier releases recorded no use, or none before
// their own upgrade or a load. So a version without one may have been read a moment ago, and must not seem unused.
func (u *Upgrader) countUpgradeAsUse(ctx context.Context) error {
	used, now := shelf.NewMap[bool](u.shelf), u.versions.Clock.Now()
	if err := decodeEach(ctx, u, version.UsedPrefix, func(key string, _ *json.RawMessage) { used.Set(key, true) }); err != nil {
		return err
	}
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		if ref := version.RefIn(e.Key); !used.Get(keyOf(ref)) {
			return []catalog.Op{version.Used(ref, now)}, nil
		}
		return nil, nil
	})
}

// clearGivenExpiries keeps each result that has changed hands. Earlier releases left it the expiry that its maker had asked for,
// and nothing shows whether its new owner has set one since. Its timer ends by itself.
func (u *Upgrader) clearGivenExpiries(ctx context.Context) error {
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		if err := e.Decode(&r); err != nil || r.Made == nil || r.Dropped || r.Expires.IsZero() || r.Maker == "" || r.Maker == r.Owner {
			return nil, err
		}
		detail := "kept until it is dropped, since it has changed hands; was to expire at " + r.Expires.UTC().Format(time.RFC3339)
		r.Expires = time.Time{}
		return []catalog.Op{r.Put(), event.OfSignal(ctx, "set", r.Ref(), detail)}, nil
	})
}

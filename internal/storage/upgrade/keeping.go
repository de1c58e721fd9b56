package upgrade

import (
	"context"
	"encoding/json"
	"strings"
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

// clearUnaskedExpiries keeps each result that has changed hands, or that a remake may have made. Earlier releases gave those the expiry of
// their maker or their old version, and nothing shows whether their owner has set one since. Their timers end by themselves.
func (u *Upgrader) clearUnaskedExpiries(ctx context.Context) error {
	var remakes lazy[shelf.Map[bool]]
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		if err := e.Decode(&r); err != nil || r.Made == nil || r.Dropped || r.Expires.IsZero() {
			return nil, err
		}
		why := "it has changed hands"
		if r.Maker == "" || r.Maker == r.Owner {
			jobs, err := remakes.get(func(jobs *shelf.Map[bool]) error { return u.readRemakes(ctx, jobs) })
			if err != nil || !jobs.Get(r.Made.Job) {
				return nil, err
			}
			why = "a remake may have given it its expiry"
		}
		detail := "kept until it is dropped, since " + why + "; was to expire at " + r.Expires.UTC().Format(time.RFC3339)
		r.Expires = time.Time{}
		return []catalog.Op{r.Put(), event.OfSignal(ctx, "set", r.Ref(), detail)}, nil
	})
}

// readRemakes notes the IDs of the jobs on record that gave a lifetime and may have been remakes. Those named their definition, as few others do.
func (u *Upgrader) readRemakes(ctx context.Context, ids *shelf.Map[bool]) error {
	if *ids = shelf.NewMap[bool](u.shelf); u.Jobs == nil {
		return nil
	}
	for job, err := range u.Jobs(ctx) {
		if err != nil {
			return err
		}
		if r := job.Request; r.Keep != 0 && r.Definition != 0 && r.Into == job.Signal && strings.Contains(r.Input, "@") && job.Version > 1 {
			ids.Set(job.ID, true)
		}
	}
	return nil
}

package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// Restore makes a stopped node the only seat of a new incarnation of the catalog, holding a
// backup of this cluster. Once the node runs, the others learn of it, leave the catalog that
// they knew, and take seats again. Nothing changes unless the whole backup is sound.
func Restore(ctx context.Context, cfg Config, cluster string, info catalog.BackupInfo, entries iter.Seq2[catalog.Entry, error]) error {
	if info.Cluster != cluster {
		return errs.Invalid.Errorf("the backup is of cluster %s, and this node belongs to cluster %s", info.Cluster, cluster)
	}
	nodes, err := cfg.known()
	if err != nil {
		return errs.Corrupt.Errorf("this node's list of added nodes is unreadable, so restore on another: %w", err)
	}
	// An incarnation must exceed all earlier ones, even those that this disk has forgotten: hence the clock.
	r := Roster{
		Format: format, Version: 1,
		Incarnation: max(uint64(time.Now().UnixMicro()), uint64(info.Revision)+1, readRoster(cfg.Dir).Incarnation+1),
		Seats:       []Seat{{Node: cfg.Node, Addrs: cfg.Nodes[cfg.Node].Addrs, Member: true}},
		Withdrawn:   readRoster(cfg.Dir).Withdrawn,
	}
	roster, err := json.Marshal(r)
	if err != nil {
		return err
	}
	spec := cfg.spec(r)
	err = etcd.Build(ctx, spec, func(yield func(catalog.Entry, error) bool) {
		incarnation := fmt.Append(nil, r.Incarnation)
		for key, value := range map[string][]byte{rosterKey: roster, catalog.IncarnationKey: incarnation, catalog.RestoredKey: incarnation} {
			if !yield(catalog.Entry{Key: key, Value: value}, nil) {
				return
			}
		}
		member.Amend(entries, nodes, cfg.Node)(yield)
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(spec.Dir))
	}
	return writeRoster(cfg.Dir, r)
}

// Announce tells a stopped node of a restore made on another, so that it never serves the catalog that it knew.
func Announce(restored, to Config) error {
	if err := disk.MkdirAll(to.Dir, 0o700); err != nil {
		return err
	}
	return writeRoster(to.Dir, readRoster(restored.Dir))
}

package version

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A converted version's files have two names for a while. This file keeps the former ones from the collector, and then lets them go.

const (
	oldUsePrefix = "table/use/" // OWNER/REF: this version has files of that owner
	oldPrefix    = "table/old/" // TIME/REF: oldNames, to be forgotten then
	// oldNamesTime is how long a converted version's files keep their old names as well,
	// so that a backup of the catalog from before the upgrade can still be restored.
	oldNamesTime = 7 * 24 * time.Hour
)

func oldUsesOf(owner uint64) string { return fmt.Sprintf("%s%016x/", oldUsePrefix, owner) }

// oldNames is a version's claim on the files of some owners of format 1.
type oldNames struct {
	Ref    signal.Ref `json:"ref"`
	Owners []uint64   `json:"owners"`
}

// KeepOldNames returns the change that ends a converted version's claim in a week, or when its holding is freed.
func (s *Store) KeepOldNames(owners []uint64, h *Holding) catalog.Op {
	h.OldNames = RefKey(timeKey(oldPrefix, s.Clock.Now().Add(oldNamesTime)), h.Ref)
	return catalog.PutJSON(h.OldNames, oldNames{h.Ref, owners})
}

// ReleaseOldNames returns the changes that end a version's claim at once.
func ReleaseOldNames(ref signal.Ref, owners []uint64) []catalog.Op {
	ops := []catalog.Op{SweepNotice(owners)}
	for _, owner := range owners {
		ops = append(ops, catalog.Delete(RefKey(oldUsesOf(owner), ref)))
	}
	return ops
}

func (s *Store) forgetOldNames(ctx context.Context, key string) error {
	e, err := s.Catalog.Get(ctx, key)
	if err != nil || e.Rev == 0 {
		return err
	}
	return s.deleteOldNames(ctx, e)
}

// expireOldNames spares a version that lacks copies. A disk that missed the conversion may have the last ones, under their old names alone.
func (s *Store) expireOldNames(ctx context.Context, e catalog.Entry) error {
	//guard:old-names-hurt err != nil || degraded
	if degraded, err := s.anyDegraded(ctx, RefIn(e.Key).Name); err != nil || degraded {
		return err
	}
	return s.deleteOldNames(ctx, e)
}

func (s *Store) deleteOldNames(ctx context.Context, e catalog.Entry) error {
	var names oldNames
	if err := e.Decode(&names); err != nil {
		return err
	}
	return s.Commit(ctx, nil, append(ReleaseOldNames(names.Ref, names.Owners), catalog.Delete(e.Key))...)
}

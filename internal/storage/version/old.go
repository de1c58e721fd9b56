package version

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Package upgrade converts versions of format 1. This file has what the records of format 2
// must know of them: until then they can be listed and dropped, and their files are kept.

const (
	oldUsePrefix   = "table/use/"   // OWNER/REF: this version has files of that owner
	oldBatchPrefix = "table/batch/" // REF/INDEX: the pieces of a batch of an open ingest
	oldPrefix      = "table/old/"   // TIME/REF: oldNames, to be forgotten then
	// oldNamesTime is how long a converted version's files keep their old names as well,
	// so that a backup of the catalog from before the upgrade can still be restored.
	oldNamesTime = 7 * 24 * time.Hour
)

// OldRecord is the fields that only a record of format 1 has.
type OldRecord struct {
	Manifest replica.Piece `json:"manifest,omitzero"`
	Owners   []uint64      `json:"owners,omitempty"`
}

// IsOldAppend reports whether a version was made by an append in format 1.
func (r *Record) IsOldAppend() bool { return r.Lineage == "" && r.Ingest != nil && r.Ingest.Base > 0 }

func oldUsesOf(owner uint64) string { return fmt.Sprintf("%s%016x/", oldUsePrefix, owner) }

// OldBatchesOf is the prefix of the batches of an open ingest of format 1.
func OldBatchesOf(ref signal.Ref) string { return RefKey(oldBatchPrefix, ref) + "/" }

// errNotUpgraded is in the chain of an error when a version could not be converted.
var errNotUpgraded = errors.New("it was stored by an earlier release, and can't be converted yet")

func (s *Store) upgrade(ctx context.Context, ref signal.Ref) error {
	err := s.Upgrade(ctx, ref)
	if err == nil || errors.Is(err, ErrRaced) {
		return err
	}
	return errs.Unavailable.Errorf("%s: %w: %v", ref, errNotUpgraded, err) //nolint:errorlint // its kind must not show through
}

// traceOld gives a record its sources, if it is of a result that has not been converted. It needs no segment to be up.
func (s *Store) traceOld(ctx context.Context, r *Record) error {
	if r.Format == Format {
		return nil
	}
	return s.Trace(catalog.ReadingAt(ctx, 0), r)
}

// LoadOld reads a version's record without converting it.
func (s *Store) LoadOld(ctx context.Context, ref signal.Ref) (*Version, error) {
	return s.record(ctx, ref)
}

// oldNames is a version's claim on the files of some owners of format 1.
type oldNames struct {
	Ref    signal.Ref `json:"ref"`
	Owners []uint64   `json:"owners"`
}

// KeepOldNames returns the change that ends a converted version's claim in a week, or when its holding is freed.
func (s *Store) KeepOldNames(old *Record, h *Holding) catalog.Op {
	h.OldNames = RefKey(timeKey(oldPrefix, s.Clock.Now().Add(oldNamesTime)), old.Ref())
	return catalog.PutJSON(h.OldNames, oldNames{old.Ref(), old.Owners})
}

func (n oldNames) forget() []catalog.Op {
	ops := []catalog.Op{SweepNotice(n.Owners)}
	for _, owner := range n.Owners {
		ops = append(ops, catalog.Delete(RefKey(oldUsesOf(owner), n.Ref)))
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
	//guard:old-names-hurt err != nil || hurt
	if hurt, err := s.anyHurt(ctx, RefIn(e.Key).Name); err != nil || hurt {
		return err
	}
	return s.deleteOldNames(ctx, e)
}

func (s *Store) deleteOldNames(ctx context.Context, e catalog.Entry) error {
	var names oldNames
	if err := e.Decode(&names); err != nil {
		return err
	}
	return s.Commit(ctx, nil, append(names.forget(), catalog.Delete(e.Key))...)
}

// LoadIfUpgraded is Load, but returns nil for a version that can't be converted yet.
func (s *Store) LoadIfUpgraded(ctx context.Context, ref signal.Ref) (*Version, error) {
	v, err := s.Load(ctx, ref)
	if errors.Is(err, errNotUpgraded) {
		return nil, nil //nolint:nilnil // the janitor's upgrade reports it
	}
	return v, err
}

// DeleteStrayTails deletes the batches that interrupted conversions have saved. Call it only once none can still succeed.
func (s *Store) DeleteStrayTails(ctx context.Context) error {
	for page := (catalog.ListOptions{Limit: 1, KeysOnly: true}); ; {
		next, _, err := s.Catalog.List(ctx, tailPrefix, page)
		if err != nil || len(next) == 0 {
			return err
		}
		var owner uint64
		if _, err := fmt.Sscanf(next[0].Key, tailPrefix+"%x/", &owner); err != nil {
			return err
		}
		if _, err = s.Holding(ctx, HoldingID{Owner: owner}); errors.Is(err, ErrRaced) {
			err = s.Commit(ctx, nil, catalog.DeletePrefix(TailOf(owner)))
		}
		if err != nil {
			return err
		}
		page.After = TailOf(owner) + "~"
	}
}

// UpgradedKey exists once no version of format 1 is left.
const UpgradedKey = "table/upgraded"

// Upgraded reports whether every version has been converted.
func (s *Store) Upgraded(ctx context.Context) (bool, error) {
	found, err := s.Catalog.GetMany(ctx, UpgradedKey)
	if err != nil || found[0].Rev != 0 {
		return err == nil, err
	}
	uses, _, err := s.Catalog.List(ctx, oldUsePrefix, catalog.ListOptions{Limit: 1, KeysOnly: true})
	return err == nil && len(uses) == 0, err
}

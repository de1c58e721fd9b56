package version

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// Tidy is the janitor's round. Idle, it is fourteen short reads.
func (s *Store) Tidy(ctx context.Context) error {
	now := s.Clock.Now()
	return errors.Join(
		s.SettleDrops(ctx),
		s.Catalog.ForgetOutcomes(ctx, now),
		s.EachKey(ctx, expiryPrefix, timeKey(expiryPrefix, now), s.expire),
		s.EachKey(ctx, trashPrefix, timeKey(trashPrefix, now), s.expireTrash),
		s.EachKey(ctx, oldPrefix, timeKey(oldPrefix, now), s.expireOldNames),
		s.purgeDropped(ctx),
		s.EachKey(ctx, holding.FreePrefix, "", s.free),
		s.EachKey(ctx, namelessPrefix+ForLoad.prefix(), "", s.freeAbandoned),
		s.EachKey(ctx, namelessPrefix+ForJob.prefix(), "", s.freeAbandoned),
		s.announce(ctx),
		addUp(ctx, s, spentPrefix, addBytes),
		addUp(ctx, s, usagePrefix, addUsage),
		s.tendWriters(ctx),
		s.EachKey(ctx, SweepPrefix, timeKey(SweepPrefix, now.Add(-TermPaces*s.Pace)), func(ctx context.Context, e catalog.Entry) error {
			return s.Commit(ctx, nil, catalog.Delete(e.Key))
		}))
}

// purge forgets a dropped version that nothing pins. No new pin can then be taken.
func (s *Store) purge(ctx context.Context, e catalog.Entry) error {
	ref := RefIn(e.Key)
	//guard:purge-skips-pinned err != nil || pinned
	if pinned, err := s.Pinned(ctx, ref); err != nil || pinned {
		return err
	}
	v, err := s.record(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	//guard:purge-record v.Same
	//guard:purge-unpinned catalog.Empty(pinsOf(ref))
	conds := []catalog.Cond{v.Same, catalog.Empty(pinsOf(ref))}
	ops := []catalog.Op{catalog.Delete(e.Key), catalog.Delete(v.Same.Key), catalog.Delete(RefKey(DegradedPrefix, ref)), catalog.Delete(RefKey(UsedPrefix, ref))}
	passed, err := s.passOnMark(ctx, &v.Record)
	if err != nil {
		return err
	}
	ops = append(ops, passed...)
	if v.Ingest != nil && v.Ingest.Indexed {
		ops = append(ops, catalog.Delete(v.sourceKey()))
	}
	if v.IsJoin() {
		ops = append(ops, v.delist()...)
	} else if v.Ingest != nil {
		same, shrunk, err := s.shrink(ctx, &v.Record)
		if err != nil {
			return err
		}
		if shrunk != nil { // or the versions of one recording would race to be purged
			//guard:purge-extent same
			conds, ops = append(conds, same...), append(ops, shrunk...)
		}
	}
	if v.Format != Format { // it has no holding, and the upgrade frees its files
		return s.Commit(ctx, conds, ops...)
	}
	held, err := s.Holding(ctx, v.Holding)
	if err != nil {
		return err
	}
	//guard:purge-awaits-proof err != nil || keeps
	if keeps, err := s.keepsForAppends(ctx, v, held); err != nil || keeps {
		return err
	}
	spare, err := s.holdingIfAny(ctx, v.Spare)
	if err != nil {
		return err
	}
	same, released, err := holding.Apply(holding.Graph{held, spare}, holding.Edit{Release: []HoldingID{v.Holding, v.Spare}})
	if err != nil {
		return err
	}
	marked, marks, err := s.PassOnDegraded(ctx, ref, func() ([]signal.Ref, error) { return s.Users(ctx, held, catalog.MaxOps/2) })
	if err != nil {
		return err
	}
	//guard:purge-holding same
	//guard:purge-hurt marked
	return s.Commit(ctx, append(slices.Concat(conds, same), marked), slices.Concat(ops, marks, released, v.unscheduleSpare())...)
}

// noticeOwners is about the most owners in one notice.
const noticeOwners = 4000

// announce gathers the notices since the last round into one. A notice that every
// node follows costs the catalog a message to each, which no single drop is worth.
func (s *Store) announce(ctx context.Context) error {
	entries, _, err := s.Catalog.List(ctx, unusedPrefix, catalog.ListOptions{Limit: catalog.MaxOps - 1})
	if err != nil || len(entries) == 0 {
		return err
	}
	var ops []catalog.Op
	var all []uint64
	for _, e := range entries {
		var owners []uint64
		_ = e.Decode(&owners) // the scrubber finds what an unreadable notice named
		if ops, all = append(ops, catalog.Delete(e.Key)), append(all, owners...); len(all) > noticeOwners {
			break
		}
	}
	return s.Commit(ctx, nil, append(ops, notice(SweepPrefix, s.Clock.Now(), all))...)
}

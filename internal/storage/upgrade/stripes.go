package upgrade

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// doubtStripes has the janitor check the lists of all stripes, and none counts as proven until it has. A seal that met a restart
// could list a stripe without some of its pieces, whose parity was then deleted. The files that were proven need not be read again.
func (u *Upgrader) doubtStripes(ctx context.Context) error {
	s := u.versions
	if err := u.forgetSealTimes(ctx); err != nil {
		return err
	}
	names, err := s.NamesWithUnprovenStripes(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		if !names[version.RefIn(e.Key).Name] {
			return nil, nil
		} else if err := e.Decode(&r); err != nil || r.Ingest == nil || r.IsJoin() {
			return nil, err
		} else if r.Seal == nil || !r.Seal.Proven { // an append may be all that is left of a sealed version
			return []catalog.Op{s.MarkUnsealed(&r)}, nil
		}
		held, err := s.Holding(ctx, r.Holding)
		if err != nil || held.Proof == holding.Proven {
			return nil, err
		}
		r.Seal.Proven, held.Proof = false, holding.ReadBack
		return []catalog.Op{r.Put(), held.Put(), s.MarkUnsealed(&r)}, nil
	})
}

// forgetSealTimes clears the times in the marks of unsealed recordings. They said when each was closed, and now say when its seal was first tried.
func (u *Upgrader) forgetSealTimes(ctx context.Context) error {
	return u.rewrite(ctx, version.UnsealedPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var mark version.Unsealed
		if err := e.Decode(&mark); err != nil || mark.Since.IsZero() {
			return nil, err
		}
		return []catalog.Op{catalog.PutJSON(e.Key, version.Unsealed{Bytes: mark.Bytes})}, nil
	})
}

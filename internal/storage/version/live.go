package version

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A dropped version's rows may still be in use, since a join reads its owner's members in the trash. So ask this file, and not Record.Dropped.
//
//   - A version is live if it is listed, or if a live join or amendment reads it. Seals, status and dumps go by that.
//   - A version is kept if it is listed or in the trash, as every live one is. Repair, drains and deletion go by that, and by its pins.

// IsKept reports whether the version is listed or in the trash.
func (r *Record) IsKept() bool { return !r.Dropped || r.InTrash }

// IsLive reports whether a version is listed, or a listed one reads it.
func (s *Store) IsLive(ctx context.Context, r *Record) (bool, error) {
	reader, err := s.ListedReader(ctx, r)
	return reader != nil, err
}

// ListedReader returns a listed version that reads r's rows: r itself, or a join or an amendment. It returns nil if r is not live.
// It reads a member before its joins, so it misses no join that was listed throughout, or was made of a version that was.
func (s *Store) ListedReader(ctx context.Context, r *Record) (none *Record, _ error) {
	seen := map[signal.Ref]bool{}
	for queue := []*Record{r}; len(queue) > 0; queue = queue[1:] {
		member := queue[0]
		if !member.Dropped {
			return member, nil
		} else if !member.InTrash {
			continue
		}
		for ref, err := range s.RefsUnder(ctx, RefKey(joinedPrefix, member.Ref())+"/") {
			if err != nil {
				return nil, err
			} else if seen[ref] {
				continue
			}
			join, err := s.record(ctx, ref)
			if errors.Is(err, errs.NotFound) {
				continue
			} else if err != nil {
				return nil, err
			}
			if join.Owner == member.Owner {
				seen[ref], queue = true, append(queue, &join.Record)
			}
		}
	}
	return none, nil
}

// LiveMembers returns each version that a join or an amendment reads, directly or through others, and whether or not it is in the trash.
// Each comes once, and after those that it reads. The error is that of CheckMember if one of them can't be read.
func (s *Store) LiveMembers(ctx context.Context, join *api.Signal) (all []*Version, _ error) {
	seen := map[signal.Ref]*Version{}
	var add func(join *api.Signal) error
	add = func(join *api.Signal) error {
		for _, m := range join.Members {
			member, known := seen[m.Ref]
			if !known {
				var err error
				member, err = s.Load(ctx, m.Ref)
				if errors.Is(err, errs.NotFound) {
					return CheckMember(join, m, nil)
				} else if err != nil {
					return err
				}
			}
			if err := CheckMember(join, m, &member.Record); err != nil {
				return err
			} else if known {
				continue
			}
			seen[m.Ref] = member
			if err := add(&member.Signal); err != nil {
				return err
			}
			all = append(all, member)
		}
		return nil
	}
	err := add(join)
	return all, err
}

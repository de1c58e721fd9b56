package version

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// A user's usage is a sum of entries, as their quota's is. A recording's versions share their files,
// so it counts once, as its largest version.

// usagePrefix is followed by USER/RANDOM, and holds an api.Usage to add to theirs. Jobs write there too.
const usagePrefix = "usage/"

// extent is the largest version of a recording, live or in the trash, and whose usage counts it.
type extent struct {
	User    string `json:"user"`
	Version int64  `json:"version"`
	Bytes   int64  `json:"bytes"`
}

// Tally returns the change that adds to a user's usage.
func Tally(user string, u api.Usage) catalog.Op { return newEntry(usagePrefix, user, u) }

func addUsage(a, b api.Usage) api.Usage {
	return api.Usage{
		RecordingBytes: a.RecordingBytes + b.RecordingBytes, ResultBytes: a.ResultBytes + b.ResultBytes, Jobs: a.Jobs + b.Jobs,
		JobSeconds: a.JobSeconds + b.JobSeconds, NodeSeconds: a.NodeSeconds + b.NodeSeconds,
	}
}

// resize returns the transaction that changes a recording's extent, and its users' usage.
func (s *Store) resize(ctx context.Context, name, lineage string, change func(extent) (extent, error)) (same []catalog.Cond, ops []catalog.Op, err error) {
	var was extent
	e, err := s.Catalog.Get(ctx, extentPrefix+name+" "+lineage)
	if err := cmp.Or(err, e.Decode(&was)); err != nil {
		return same, nil, err
	}
	same = []catalog.Cond{e.Same()}
	now, err := change(was)
	if err != nil || now == was || now.Version == 0 && was.Version == 0 {
		return same, nil, err
	}
	ops = []catalog.Op{catalog.PutJSON(e.Key, now)}
	if now.Version == 0 {
		ops[0] = catalog.Delete(e.Key)
	}
	changes := map[string]int64{was.User: -was.Bytes}
	changes[now.User] += now.Bytes
	for user, bytes := range changes {
		if bytes != 0 {
			ops = append(ops, Tally(user, api.Usage{RecordingBytes: bytes}))
		}
	}
	return same, ops, nil
}

// Grow returns the transaction that counts a version of so many bytes in its owner's usage: a recording's if it is
// the largest, and a result's if it has no Charge, which it is then given. Save the record after the call.
func (s *Store) Grow(ctx context.Context, r *Record, bytes int64) ([]catalog.Cond, []catalog.Op, error) {
	if r.Ingest == nil {
		if r.Dropped || r.Charge.Bytes > 0 {
			return nil, nil, nil
		}
		r.Charge = Charge{User: r.Owner, Bytes: bytes, Exempt: true}
		return nil, []catalog.Op{r.Charge.enter(bytes)}, nil
	}
	return s.resize(ctx, r.Name, r.lineage(), func(was extent) (extent, error) {
		if bytes < was.Bytes && r.Version != was.Version {
			return was, nil
		}
		return extent{r.Owner, r.Version, bytes}, nil
	})
}

// shrink returns the transaction that leaves a version out of its owner's usage.
func (s *Store) shrink(ctx context.Context, r *Record) ([]catalog.Cond, []catalog.Op, error) {
	return s.resize(ctx, r.Name, r.lineage(), func(was extent) (extent, error) {
		if was.Version != r.Version {
			return was, nil
		}
		// Versions that are on their way out are passed over, so none of them can be chosen just as it goes.
		largest := extent{User: was.User}
		for other, err := range s.Records(ctx, r.Name) {
			if err != nil {
				return was, err
			}
			if other.lineage() == r.lineage() && (!other.Dropped || other.InTrash) && other.Bytes >= largest.Bytes {
				largest.Version, largest.Bytes = other.Version, other.Bytes
			}
		}
		return largest, nil
	})
}

// Usage returns that of some users, and of any others who have had some.
func (s *Store) Usage(ctx context.Context, users []api.User) ([]api.Usage, error) {
	lists, err := s.Catalog.ListMany(ctx, usagePrefix, spentPrefix)
	if err != nil {
		return nil, err
	}
	entries, spent := byUser(lists[0]), byUser(lists[1])
	names := slices.AppendSeq(slices.Collect(maps.Keys(entries)), maps.Keys(spent))
	for _, u := range users {
		if !u.Monitor {
			names = append(names, u.Name)
		}
	}
	var all []api.Usage
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		u, err := sumOf(entries[name], addUsage)
		if err != nil {
			return nil, err
		}
		charged, err := sumOf(spent[name], addBytes)
		if err != nil {
			return nil, err
		}
		u.ResultBytes += charged
		u.Name, u.DiskBytes = name, replica.Copies*(u.RecordingBytes+u.ResultBytes)
		all = append(all, u)
	}
	return all, nil
}

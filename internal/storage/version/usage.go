package version

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// A user's usage is a sum of entries, as their quota's is. A recording's versions share their files. They form a tree,
// since an append may continue a version whose successor is in the trash, and each branch counts as far as any version reaches.

// usagePrefix is followed by USER/RANDOM, and holds an api.Usage to add to theirs. Jobs write there too.
const usagePrefix = "usage/"

// Fork is the start of a branch, after so many bytes of the one before. The trunk is branch 0.
type Fork struct {
	Branch uint64 `json:"branch"`
	From   int64  `json:"from,omitempty"`
}

// StandApart marks a record as sharing no files with the rest of its signal.
func (r *Record) StandApart() { r.Forks = []Fork{{Branch: rand.Uint64()}} }

// ShareFiles marks a name's next record as beginning with the files of base. Commit it while h is the same.
func (s *Store) ShareFiles(ctx context.Context, h Head, r, base *Record) error {
	if r.Forks = base.Forks; base.Version == h.Last {
		return nil
	}
	for _, err := range s.After(ctx, base.Ref()) {
		r.Forks = append(slices.Clip(r.Forks), Fork{rand.Uint64(), base.Bytes})
		return err
	}
	return nil
}

// lastFork is the start of the branch on which a version ends.
func (r *Record) lastFork() Fork {
	if len(r.Forks) == 0 {
		return Fork{}
	}
	return r.Forks[len(r.Forks)-1]
}

// extent is the bytes on each branch of a recording, live or in the trash, and whose usage counts them.
type extent struct {
	User     string           `json:"user"`
	Branches map[uint64]int64 `json:"branches"`
}

// cover extends the branches to hold a version of so many bytes.
func (e extent) cover(r *Record, bytes int64) {
	var at Fork
	for _, next := range append(slices.Clip(r.Forks), Fork{From: bytes}) {
		if length := next.From - at.From; length > e.Branches[at.Branch] {
			e.Branches[at.Branch] = length
		}
		at = next
	}
}

func (e extent) bytes() (sum int64) {
	for _, length := range e.Branches {
		sum += length
	}
	return sum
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
func (s *Store) resize(ctx context.Context, name, id string, change func(extent) (extent, error)) (same []catalog.Cond, ops []catalog.Op, err error) {
	was := extent{Branches: map[uint64]int64{}}
	e, err := s.Catalog.Get(ctx, extentPrefix+name+" "+id)
	if err := cmp.Or(err, e.Decode(&was)); err != nil {
		return same, nil, err
	}
	same = []catalog.Cond{e.Same()}
	now, err := change(was)
	if err != nil || maps.Equal(now.Branches, was.Branches) && (now.User == was.User || len(now.Branches) == 0) {
		return same, nil, err
	}
	ops = []catalog.Op{catalog.PutJSON(e.Key, now)}
	if len(now.Branches) == 0 {
		ops[0] = catalog.Delete(e.Key)
	}
	changes := map[string]int64{was.User: -was.bytes()}
	changes[now.User] += now.bytes()
	for user, bytes := range changes {
		if bytes != 0 {
			ops = append(ops, Tally(user, api.Usage{RecordingBytes: bytes}))
		}
	}
	return same, ops, nil
}

// Grow returns the transaction that counts a version of so many bytes in its owner's usage: a recording's where no other
// reaches, and a result's if it has no Charge, which it is then given. Save the record after the call.
func (s *Store) Grow(ctx context.Context, r *Record, bytes int64) ([]catalog.Cond, []catalog.Op, error) {
	if r.IsJoin() {
		return nil, nil, nil
	}
	if r.Ingest == nil {
		if r.Dropped || r.Charge.Bytes > 0 {
			return nil, nil, nil
		}
		if r.Charge = r.Due(); r.Original == "" { // so it is of format 1, and no copy from lost+found
			r.Charge = Charge{User: r.Owner, Bytes: bytes, Exempt: true}
		}
		return nil, []catalog.Op{r.Charge.enter(r.Charge.Bytes)}, nil
	}
	return s.resize(ctx, r.Name, r.ID, func(was extent) (extent, error) {
		now := extent{r.Owner, maps.Clone(was.Branches)}
		now.cover(r, bytes)
		return now, nil
	})
}

// shrink returns the transaction that leaves a version out of its owner's usage.
func (s *Store) shrink(ctx context.Context, r *Record) ([]catalog.Cond, []catalog.Op, error) {
	return s.resize(ctx, r.Name, r.ID, func(was extent) (extent, error) {
		if end := r.lastFork(); !r.Open && end.From+was.Branches[end.Branch] != r.Bytes {
			return was, nil // another reaches further, or this one has been left out already
		}
		// Versions that are on their way out are passed over, so none of them can be counted just as it goes.
		now := extent{was.User, map[uint64]int64{}}
		for other, err := range s.Records(ctx, r.Name) {
			if err != nil {
				return was, err
			}
			if other.ID != r.ID || other.IsJoin() || other.Dropped && !other.InTrash {
				continue
			}
			bytes := other.Bytes
			if end := other.lastFork(); other.Open { // its record lacks its batches, and it ends its branch
				bytes = max(bytes, end.From+was.Branches[end.Branch])
			}
			now.cover(other, bytes)
		}
		return now, nil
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

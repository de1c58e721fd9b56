package etcd

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// contents is what a database holds at its last revision.
type contents struct {
	tally
	// written has each record's revision, and leased the lease of each that has one. Both go by the key's hash.
	written, leased map[xxh3.Uint128]int64
	leases          map[int64]bool
}

func (c *contents) revisionOf(key []byte) int64 { return c.written[xxh3.Hash128(key)] }

// verify reads a whole database as a member that started on it would, and checks that:
//
//   - the file's pages form a sound tree;
//   - each change is sealed, has the revision of its place, and can be found by that place;
//   - no change is missing since the last compaction;
//   - the records at the tally's revision add up to it;
//   - each record's lease exists.
//
// The database may be in use. Some rot makes etcd panic instead.
func verify(db backend.Backend) (*contents, error) {
	tx := db.ConcurrentReadTx()
	defer tx.RUnlock()
	if err := checkPages(boltTx(tx)); err != nil {
		return nil, err
	}
	want, err := readTally(tx)
	if err != nil {
		return nil, err
	}
	compacted := lastCompaction(tx)

	c := &contents{written: map[xxh3.Uint128]int64{}, leased: map[xxh3.Uint128]int64{}, leases: map[int64]bool{}}
	var last mvcc.Revision
	var tallied uint64
	places, changes := tx.UnsafeRange(schema.Key, placeOf(0, 0), placeOf(math.MaxInt64, 0), 0) // these point into the file
	for i, place := range places {
		at, change := mvcc.BytesToRev(place), changes[i]
		if !at.GreaterThan(last) {
			continue // etcd's buffer may repeat the end of the file. One that rot has put out of order shows as missing.
		}
		next := at == mvcc.Revision{Main: last.Main, Sub: last.Sub + 1} || at == mvcc.Revision{Main: max(last.Main, compacted) + 1}
		if at.Main > compacted && !next {
			return nil, errs.Corrupt.Errorf("changes are missing between revisions %d and %d", last.Main, at.Main)
		}
		if _, found := tx.UnsafeRange(schema.Key, place, nil, 0); len(found) == 0 || !bytes.Equal(found[0], change) {
			return nil, errs.Corrupt.Errorf("a change of revision %d is not where it would be looked for", at.Main)
		}
		if err := c.apply(at.Main, change, mvcc.IsTombstone(place), at.Main > compacted); err != nil {
			return nil, err
		}
		if last = at; at.Main <= want.Rev {
			tallied = c.Sum
		}
	}
	c.Rev = max(last.Main, compacted)

	switch {
	case want.Rev == 0:
	case max(want.Rev, compacted) > max(last.Main, 1):
		return nil, errs.Corrupt.Errorf("it ends at revision %d, but had reached %d", last.Main, max(want.Rev, compacted))
	case want.Rev >= compacted && tallied != want.Sum: // a release that keeps no tally leaves an old one behind
		return nil, errs.Corrupt.Errorf("its records at revision %d are not those that it had", want.Rev)
	}
	for _, lease := range schema.MustUnsafeGetAllLeases(tx) {
		c.leases[lease.ID] = true
	}
	for _, lease := range c.leased {
		if !c.leases[lease] {
			return nil, errs.Corrupt.Errorf("a record has lease %x, which does not exist", lease)
		}
	}
	return c, nil
}

// lastCompaction returns the revision after which a database has every change.
func lastCompaction(tx backend.UnsafeReader) int64 {
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	return max(scheduled, finished, 1) // an empty store is at revision 1
}

// apply checks one stored change, and makes it. whole says that no compaction has thinned the history before it.
func (c *contents) apply(rev int64, change []byte, deletes, whole bool) error {
	var kv mvccpb.KeyValue
	// Rot in a field's tag makes it an unknown field, or a repeat of another.
	if proto.Unmarshal(change, &kv) != nil || len(kv.ProtoReflect().GetUnknown()) > 0 || proto.Size(&kv) != len(change) {
		return errs.Corrupt.Errorf("a change of revision %d is unreadable", rev)
	}
	id := xxh3.Hash128(kv.Key)
	was := c.written[id]
	if deletes && whole && was == 0 || !deletes && (kv.ModRevision != rev || !catalog.Intact(kv.Key, kv.Value)) {
		return errs.Corrupt.Errorf("record %q is corrupt at revision %d", kv.Key, rev)
	}
	c.Sum -= weight(kv.Key, was)
	delete(c.written, id)
	delete(c.leased, id)
	if !deletes {
		c.Sum += weight(kv.Key, rev)
		if c.written[id] = rev; kv.Lease != 0 {
			c.leased[id] = kv.Lease
		}
	}
	return nil
}

// verifyMembership checks the members and the version in a leader's database against those in its memory. It goes
// by its memory, but a member that is sent a copy goes by that.
func verifyMembership(s *etcdserver.EtcdServer, db backend.Backend) error {
	if s.ClusterVersion() == nil { // Raft may elect a slow member before its memory has taken in its first snapshot
		return nil
	}
	describe := func(members []*membership.Member, version fmt.Stringer) string {
		slices.SortFunc(members, func(a, b *membership.Member) int { return cmp.Compare(a.ID, b.ID) })
		text := fmt.Sprint(version)
		for _, m := range members {
			text += fmt.Sprint(" ", m.ID, m.RaftAttributes)
		}
		return text
	}
	inMemory := func() string { return describe(s.Cluster().Members(), s.ClusterVersion()) }

	want, stored := inMemory(), schema.NewMembershipBackend(s.Logger(), db)
	members, removed := stored.MustReadMembersFromBackend()
	maps.DeleteFunc(members, func(id types.ID, m *membership.Member) bool { return m.ID != id || removed[id] })
	// If it has changed meanwhile, the database may have had either.
	if got := describe(slices.Collect(maps.Values(members)), stored.ClusterVersionFromBackend()); got != want && inMemory() == want {
		return errs.Corrupt.Errorf("its membership is %s, and should be %s", got, want)
	}
	return nil
}

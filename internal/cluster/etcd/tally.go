package etcd

import (
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A tally sums up which records there were at a revision. A seal shows that a record is right, and a tally that none is missing or has come back.
//
// A member works its tally out from etcd's index of keys, which is in memory and so out of rot's reach, and keeps it
// in its database. Whoever opens that database, or a copy of it, can then check it without help.
type tally struct {
	Rev int64
	// Sum is that of each record's weight.
	Sum uint64
}

// tallyKey is in the bucket of etcd's own settings. It sorts first there, so rot that cuts the bucket short takes it last.
var tallyKey = []byte("chirpdb-tally")

// weight stands for a record that was last written at rev. An absent one has revision 0.
func weight(key []byte, rev int64) uint64 {
	if rev == 0 {
		return 0
	}
	return xxh3.HashSeed(key, uint64(rev))
}

// readTally returns the zero tally if the database has none, as those of release 0.3.0.dev0 and before do not.
func readTally(tx backend.UnsafeReader) (tally, error) {
	_, stored := tx.UnsafeRange(schema.Meta, tallyKey, nil, 0)
	if len(stored) == 0 {
		return tally{}, nil
	}
	return decodeTally(stored[0])
}

func decodeTally(stored []byte) (t tally, err error) {
	if stored == nil {
		return t, nil
	}
	if !catalog.Intact(tallyKey, stored) {
		return t, errs.Corrupt.Errorf("its tally is corrupt")
	}
	_, err = binary.Decode(stored, binary.LittleEndian, &t)
	return t, err
}

// save reaches the disk with the database's next commit.
func (t tally) save(db backend.Backend) {
	value, _ := binary.Append(nil, binary.LittleEndian, t) // its size is fixed
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, tallyKey, catalog.Seal(tallyKey, value))
}

// at returns the tally of a later or earlier revision. It fails unless the store has the history of both.
func (t tally) at(rev int64, store mvcc.KV, db backend.Backend) (tally, error) {
	keys, err := changedKeys(db, min(t.Rev, rev), max(t.Rev, rev))
	if err != nil {
		return t, err
	}
	view := store.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	defer view.End()
	if min(t.Rev, rev) < view.FirstRev() {
		return t, mvcc.ErrCompacted
	} else if rev > view.Rev() {
		return t, mvcc.ErrFutureRev
	}
	moved := tally{rev, t.Sum}
	for text := range keys {
		key := []byte(text)
		moved.Sum += weight(key, indexed(view, key, rev)) - weight(key, indexed(view, key, t.Rev))
	}
	return moved, nil
}

// changedKeys returns the keys that were written or deleted after one revision, and up to another.
func changedKeys(db backend.Backend, after, upTo int64) (map[string]bool, error) {
	tx := db.ConcurrentReadTx()
	defer tx.RUnlock()
	_, changes := tx.UnsafeRange(schema.Key, placeOf(after+1, 0), placeOf(upTo+1, 0), 0)
	keys := map[string]bool{}
	for _, change := range changes {
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(change, &kv); err != nil {
			return nil, err
		}
		keys[string(kv.Key)] = true
	}
	return keys, nil
}

// placeOf returns the database's key for one change of a revision.
func placeOf(rev, change int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: rev, Sub: change}, mvcc.NewRevBytes())
}

// indexed asks the index in memory when a key had last been written as of rev, which the view must have. It returns 0 if the key was absent.
func indexed(view mvcc.ReadView, key []byte, rev int64) int64 {
	found, _ := view.Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: rev, FastKeysOnly: true})
	if len(found.KVs) == 0 {
		return 0
	}
	return found.KVs[0].ModRevision
}

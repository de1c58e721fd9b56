package etcd

import (
	"errors"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// copyDatabase copies the records and not the pages, so that no rot in the file's structure is handed on.
// It leaves the syncing to the database's next commit.
//
// If room is short, it leaves out the history before the database's tally, as a compaction would. That
// history may be what has filled the disk. The tally then shows whether the right records have been kept.
func copyDatabase(from, to string, roomIsShort bool) error {
	in, err := bbolt.Open(from, 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer in.Close()
	return in.View(func(tx *bbolt.Tx) error {
		if err := checkTree(tx); err != nil {
			return err
		}
		var thinned thinning
		if roomIsShort {
			if thinned, err = thinHistory(tx); err != nil {
				return err
			}
		}
		out, err := bbolt.Open(to, 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true, NoFreelistSync: true})
		if err != nil {
			return err
		}
		err = tx.ForEach(func(name []byte, b *bbolt.Bucket) error { return copyBucket(out, name, b, thinned) })
		if err == nil && thinned.upTo > 0 {
			err = out.Update(thinned.record)
		}
		return errors.Join(err, out.Close())
	})
}

func copyBucket(out *bbolt.DB, name []byte, from *bbolt.Bucket, thinned thinning) error {
	const bytesPerCommit = 16 << 20
	hasChanges, records := string(name) == string(schema.Key.Name()), from.Cursor()
	key, value := records.First()
	for {
		err := out.Update(func(tx *bbolt.Tx) error {
			to, err := tx.CreateBucketIfNotExists(name)
			if err != nil {
				return err
			}
			to.FillPercent = 1
			for size := 0; err == nil && key != nil && size < bytesPerCommit; key, value = records.Next() {
				if !hasChanges || thinned.keeps(key) {
					size, err = size+len(key)+len(value), to.Put(key, value)
				}
			}
			return err
		})
		if err != nil || key == nil {
			return err
		}
	}
}

// A thinning says which changes outlast a compaction up to some revision. The zero value keeps them all.
type thinning struct {
	upTo int64
	// last has the changes before that revision that gave a record the value that it had then.
	last map[mvcc.Revision]bool
}

func (t thinning) keeps(place []byte) bool {
	if t.upTo == 0 {
		return true
	}
	at := mvcc.BytesToRev(place)
	return at.Main >= t.upTo || t.last[at]
}

// thinHistory returns the thinning up to a database's tally. It keeps everything if there is no tally to check the result by.
func thinHistory(tx *bbolt.Tx) (thinning, error) {
	meta, changes := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Key.Name())
	if meta == nil || changes == nil {
		return thinning{}, nil
	}
	checked, err := decodeTally(meta.Get(tallyKey))
	if scheduled := meta.Get(schema.ScheduledCompactKeyName); err != nil || scheduled != nil && mvcc.BytesToRev(scheduled).Main >= checked.Rev {
		return thinning{}, err
	}
	latest, cursor := map[xxh3.Uint128]mvcc.Revision{}, changes.Cursor()
	for place, change := cursor.First(); place != nil && mvcc.BytesToRev(place).Main <= checked.Rev; place, change = cursor.Next() {
		var kv mvccpb.KeyValue
		if proto.Unmarshal(change, &kv) != nil {
			return thinning{}, errs.Corrupt.Errorf("a change of revision %d is unreadable", mvcc.BytesToRev(place).Main)
		}
		if mvcc.IsTombstone(place) {
			delete(latest, xxh3.Hash128(kv.Key))
		} else {
			latest[xxh3.Hash128(kv.Key)] = mvcc.BytesToRev(place)
		}
	}
	t := thinning{checked.Rev, make(map[mvcc.Revision]bool, len(latest))}
	for _, at := range latest {
		t.last[at] = true
	}
	return t, nil
}

// record enters the thinning in a copy, as a compaction that has ended.
func (t thinning) record(tx *bbolt.Tx) error {
	meta, upTo := tx.Bucket(schema.Meta.Name()), placeOf(t.upTo, 0)
	return errors.Join(meta.Put(schema.ScheduledCompactKeyName, upTo), meta.Put(schema.FinishedCompactKeyName, upTo))
}

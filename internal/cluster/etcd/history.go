package etcd

import (
	"fmt"
	"math"
	"sync"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A checkedHistory is the database under a member's store. It keeps a digest of each revision in memory, until that is compacted.
//
// A watch that is behind reads its changes straight from the database, past the store and its index. A seal can't show
// that rot has hidden one of those, and a deletion has none. So the member ends unless they add up to the digests.
type checkedHistory struct {
	backend.Backend

	mu sync.Mutex
	// digests[i] is the sum of digest over the changes of revision first+i.
	first   int64
	digests []uint64
}

// digest stands for one stored change.
func digest(place, change []byte) uint64 { return xxh3.HashSeed(change, xxh3.Hash(place)) }

// checkHistory takes the changes that db has already on trust. The guard verifies those before any watch is told of them.
func checkHistory(db backend.Backend) *checkedHistory {
	tx := db.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	h := &checkedHistory{Backend: db, first: lastCompaction(tx), digests: []uint64{0}}
	places, changes := tx.UnsafeRange(schema.Key, placeOf(h.first, 0), placeOf(math.MaxInt64, 0), 0)
	for i, place := range places {
		h.add(place, changes[i])
	}
	return h
}

func (h *checkedHistory) add(place, change []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch rev, last := mvcc.BytesToRev(place).Main, h.lastLocked(); rev {
	case last:
		h.digests[last-h.first] += digest(place, change)
	case last + 1:
		h.digests = append(h.digests, digest(place, change))
	default:
		dieOfRot(fmt.Sprintf("revision %d follows revision %d", rev, last))
	}
}

func (h *checkedHistory) lastLocked() int64 { return h.first + int64(len(h.digests)) - 1 }

// forget drops the digests up to a revision that is being compacted.
func (h *checkedHistory) forget(rev int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if rev >= h.first {
		h.first, h.digests = rev+1, h.digests[rev+1-h.first:]
	}
}

// check ends the member unless these are all the changes from one revision up to, but without, another.
func (h *checkedHistory) check(from, to int64, places, changes [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var difference uint64
	for rev := max(from, h.first); rev < to && rev <= h.lastLocked(); rev++ {
		difference += h.digests[rev-h.first]
	}
	for i, place := range places {
		if mvcc.BytesToRev(place).Main >= h.first {
			difference -= digest(place, changes[i])
		}
	}
	if difference != 0 {
		dieOfRot(fmt.Sprintf("its changes from revision %d on are not those that it wrote", from))
	}
}

func (h *checkedHistory) BatchTx() backend.BatchTx { return historyWriter{h.Backend.BatchTx(), h} }

func (h *checkedHistory) ReadTx() backend.ReadTx { return historyReader{h.Backend.ReadTx(), h} }

type historyWriter struct {
	backend.BatchTx
	history *checkedHistory
}

func (w historyWriter) UnsafeSeqPut(bucket backend.Bucket, place, change []byte) {
	if bucket.ID() == schema.Key.ID() {
		w.history.add(place, change)
	}
	w.BatchTx.UnsafeSeqPut(bucket, place, change)
}

func (w historyWriter) UnsafeDelete(bucket backend.Bucket, place []byte) {
	if bucket.ID() == schema.Key.ID() {
		w.history.forget(mvcc.BytesToRev(place).Main)
	}
	w.BatchTx.UnsafeDelete(bucket, place)
}

type historyReader struct {
	backend.ReadTx
	history *checkedHistory
}

func (r historyReader) UnsafeRange(bucket backend.Bucket, from, to []byte, limit int64) (places, changes [][]byte) {
	places, changes = r.ReadTx.UnsafeRange(bucket, from, to, limit)
	if bucket.ID() == schema.Key.ID() && to != nil && limit == 0 { // only watches read whole revisions
		r.history.check(mvcc.BytesToRev(from).Main, mvcc.BytesToRev(to).Main, places, changes)
	}
	return places, changes
}

package etcd

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// sizeFiles sets etcd's global sizes.
func sizeFiles() {
	// It sets aside two files of this size for each log, and every start of a member makes a new log.
	wal.SegmentSizeBytes = 8 << 20
	// It maps 10 GiB of each database at once, so that it never pauses to map more. Under `ulimit -v` it must begin with less.
	backend.InitialMmapSize = min(backend.InitialMmapSize, memory.AddressSpace()/8)
}

// RoomForAnother returns the bytes that a new member needs for a copy of the catalog in dir, or 0 if there is none.
func RoomForAnother(dir string) int64 {
	const forLog = 4 << 20
	database := allocated(datadir.ToBackendFileName(dir))
	if database == 0 {
		return 0
	}
	return forLog + database*5/4
}

// allocated returns the bytes that a file takes on its disk, or 0 if there is none. A database's length includes a hole.
func allocated(path string) int64 {
	const block = 512
	var file syscall.Stat_t
	if syscall.Stat(path, &file) != nil {
		return 0
	}
	return file.Blocks * block
}

// A draft is the files of a member that has yet to start.
type draft struct {
	dir string
	db  backend.Backend
	// tail is the requests that its log is to hold, all committed.
	tail [][]byte
}

// newDraft makes dir with a copy of a database, or an empty one if that is "".
func newDraft(dir, database string) (*draft, error) {
	if err := disk.MkdirAll(datadir.ToSnapDir(dir), 0o700); err != nil {
		return nil, err
	}
	free, _, err := disk.Space(dir)
	if err != nil {
		return nil, err
	}
	// On a disk that is nearly full, the database needs the room that the log would set aside.
	if room := max(free/32, 64<<10); room < wal.SegmentSizeBytes {
		wal.SegmentSizeBytes = room
	}
	path := datadir.ToBackendFileName(dir)
	if database != "" {
		if disk.Within(database, dir) {
			err = moveDatabase(database, path)
		} else {
			err = copyDatabase(database, path, allocated(database) > free/4)
		}
		if err != nil {
			return nil, err
		}
	}
	d := &draft{dir: dir, db: backend.NewDefaultBackend(serverLog(), path)}
	schema.CreateMetaBucket(d.db.BatchTx())
	return d, nil
}

// moveDatabase takes over one that is already a copy, since a node need not have room for another. So its structure must be sound.
func moveDatabase(from, to string) error {
	db, err := bbolt.Open(from, 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if err := checkTree(tx); err != nil {
			return err
		}
		for flaw := range tx.Check() {
			err = errs.Corrupt.Errorf("the catalog's database is corrupt: %w", flaw)
		}
		if err != nil {
			return err
		}
		return os.Rename(from, to)
	})
}

// checkTree fails if rot has made a loop of the pages, in which a cursor would take all the memory. It may do so by overflowing the stack.
func checkTree(tx *bbolt.Tx) error {
	tx.Cursor().Bucket().Stats()
	return tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
		if s := b.Stats(); s.BucketN != 1 || s.LeafPageN == 0 && s.InlineBucketInuse == 0 {
			return errs.Corrupt.Errorf("bucket %.20q of the catalog's database is corrupt", name)
		}
		return nil
	})
}

// trim cuts off the 16 MiB hole at the end of a closed database. On some file systems etcd would fill it, by mapping it.
func trim(path string) error {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error { return os.Truncate(path, tx.Size()) })
}

// finish writes the membership and the log. The incarnation is Raft's cluster id, so incarnations never mix.
//
// A founder's log begins with a snapshot, so that each other member gets all of it or nothing. last is where it ends.
func (d *draft) finish(c recovery.Cluster, self uint64, founder bool) (last uint64, err error) {
	members, conf := schema.NewMembershipBackend(serverLog(), d.db), &raftpb.ConfState{}
	members.MustCreateBackendBuckets()
	if founder {
		members.MustSaveClusterVersionToBackend(&version.V3_7)
	}
	d.db.ForceCommit()
	if err := members.TrimMembershipFromBackend(); err != nil {
		return 0, errors.Join(err, d.db.Close())
	}
	for _, r := range c.Replicas {
		// Until a snapshot says otherwise, an empty member takes itself for a learner. So it may vote, but never stands for election.
		learner := r.Learner || r.ID == self && !founder
		members.MustSaveMemberToBackend(&membership.Member{
			ID: types.ID(r.ID), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{catalog.URL(r)}, IsLearner: learner},
		})
		conf.Voters = append(conf.Voters, r.ID)
	}
	tx := d.db.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeSetStorageVersion(tx, &version.V3_7)
	if founder {
		schema.UnsafeUpdateConsistentIndexForce(tx, 1, 1)
		schema.MustUnsafeSaveConfStateToBackend(serverLog(), tx, conf)
	}
	tx.Unlock()
	if err := errors.Join(d.db.Close(), trim(datadir.ToBackendFileName(d.dir)), disk.SyncDir(datadir.ToSnapDir(d.dir))); err != nil {
		return 0, err
	}

	header, err := proto.Marshal(&pb.Metadata{NodeID: &self, ClusterID: &c.Incarnation})
	if err != nil {
		return 0, err
	}
	// The files of an empty voter count at once, since a commit may rest on them. Nothing rests on a learner's.
	if founder || slices.ContainsFunc(c.Replicas, func(r recovery.Replica) bool { return r.ID == self && r.Learner }) {
		if err := disk.WriteFile(filepath.Join(d.dir, unprovenFile), nil); err != nil {
			return 0, err
		}
	}
	w, err := wal.Create(serverLog(), datadir.ToWALDir(d.dir), header)
	if err != nil {
		return 0, err
	}
	if founder {
		first := new(uint64(1))
		var entries []*raftpb.Entry
		for i, data := range append(d.tail, nil) { // so that there is always one to apply
			last = uint64(i + 2)
			entries = append(entries, &raftpb.Entry{Term: first, Index: new(last), Data: data})
		}
		err = errors.Join(w.SaveSnapshot(&walpb.Snapshot{Index: first, Term: first, ConfState: conf}),
			w.Save(&raftpb.HardState{Term: first, Commit: &last}, entries))
	}
	return last, errors.Join(err, w.Close())
}

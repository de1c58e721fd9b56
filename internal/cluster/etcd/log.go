package etcd

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// unprovenFile is in a founder's or a learner's directory until its files may count.
const unprovenFile = "unproven"

// Log is the Raft log of a member that has stopped.
type Log struct {
	// Term and Index are those of its last entry.
	Term, Index uint64
	// Start and StartTerm are those of the snapshot that the entries follow, which is in the file database.
	Start, StartTerm uint64

	entries  []*raftpb.Entry
	database string
}

// ReadLog reads the log in dir. It returns fs.ErrNotExist if the files do not count as one.
func ReadLog(dir string) (Log, error) {
	walDir := datadir.ToWALDir(dir)
	if _, err := os.Stat(filepath.Join(dir, unprovenFile)); err == nil {
		return Log{}, fs.ErrNotExist
	}
	if _, err := os.ReadDir(walDir); err != nil {
		return Log{}, err
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil {
		return Log{}, err
	}
	if len(snapshots) == 0 {
		return Log{}, errs.Corrupt.Errorf("the log in %s has no beginning", dir)
	}
	start := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), walDir, start)
	if err != nil {
		return Log{}, err
	}
	defer w.Close()
	l := Log{Term: start.GetTerm(), Index: start.GetIndex(), Start: start.GetIndex(), StartTerm: start.GetTerm()}
	if _, _, l.entries, err = w.ReadAll(); err != nil {
		return Log{}, err
	}
	if n := len(l.entries); n > 0 {
		l.Term, l.Index = l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()
	}
	if l.Index == 0 {
		return Log{}, fs.ErrNotExist
	}
	// A member that stopped while taking in a snapshot has that beside its database.
	l.database = filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", l.Start))
	if _, err := os.Stat(l.database); err != nil {
		l.database = datadir.ToBackendFileName(dir)
	}
	if info, err := os.Stat(l.database); err != nil || info.Size() == 0 {
		return Log{}, errs.Corrupt.Errorf("the log in %s has no database", dir)
	}
	return l, nil
}

// MayHave reports false only if no record in the log or its database has a key with some prefix.
func (l Log) MayHave(prefix string) bool {
	has := func(record []byte) bool { return bytes.Contains(record, []byte(prefix)) }
	db, err := bbolt.Open(l.database, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return true
	}
	defer db.Close()
	return slices.ContainsFunc(l.entries, func(e *raftpb.Entry) bool { return has(e.Data) }) || db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(_, record []byte) error {
				if bytes.Equal(name, schema.Key.Name()) && has(record) {
					return fs.ErrExist
				}
				return nil
			})
		})
	}) != nil
}

package etcd

import (
	"io/fs"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Log says whose Raft log a directory holds, and where it ends.
type Log struct {
	ID  uint64       `json:"id"`
	End catalog.Mark `json:"end"`
}

// ReadLog reads the log in dir, whether or not its member is running.
// Without a log it returns fs.ErrNotExist.
func ReadLog(dir string, incarnation uint64) (Log, error) {
	dir = datadir.ToWALDir(dir)
	if !wal.Exist(dir) {
		return Log{}, fs.ErrNotExist
	}
	last, err := lastSnapshot(dir)
	if err != nil {
		return Log{}, err
	}
	w, err := wal.OpenForRead(zap.NewNop(), dir, last)
	if err != nil {
		return Log{}, err
	}
	defer w.Close()
	header, _, entries, err := w.ReadAll()
	if err != nil {
		return Log{}, err
	}
	var owner pb.Metadata
	if err := proto.Unmarshal(header, &owner); err != nil {
		return Log{}, err
	}
	end := catalog.Mark{Incarnation: incarnation, Term: last.GetTerm(), Index: last.GetIndex()}
	if n := len(entries); n > 0 {
		end.Term, end.Index = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	return Log{ID: owner.GetNodeID(), End: end}, nil
}

// lastSnapshot returns the point from which a log is read.
func lastSnapshot(dir string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, errs.Corrupt.Errorf("the log in %s has no beginning", dir)
	}
	return snapshots[len(snapshots)-1], nil
}

package etcd

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// mostLog is the most bytes of commits between snapshots, and also the most that are kept in memory for members that are behind.
	mostLog = 64 << 20
	// leastLog keeps a nearly full disk from a snapshot at every commit.
	leastLog = 1 << 20
)

// boundedLog is a member's log, which is cut by its bytes as well as by its count of entries.
type boundedLog struct {
	storage.Storage
	dir      string     // of its files
	deleting sync.Mutex // a snapshot may arrive while one is taken

	mu sync.Mutex
	// total is the bytes of all entries so far, and cut what that was at the last snapshot. limit is how far they may part.
	total, cut, limit int64
	// kept has the sizes of the latest entries, as many as may stay in memory, and keptBytes their sum.
	kept      []int
	keptBytes int
}

func (l *boundedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	l.mu.Lock()
	for _, e := range entries {
		l.total, l.kept, l.keptBytes = l.total+int64(len(e.Data)), append(l.kept, len(e.Data)), l.keptBytes+len(e.Data)
	}
	for l.keptBytes > mostLog || uint64(len(l.kept)) > etcdserver.DefaultSnapshotCatchUpEntries {
		l.kept, l.keptBytes = l.kept[1:], l.keptBytes-l.kept[0]
	}
	l.mu.Unlock()
	return l.Storage.Save(state, entries)
}

// Release also deletes the files that a snapshot has freed, which etcd would do only twice a minute. They go in order, so those left have no gap.
func (l *boundedLog) Release(snapshot *raftpb.Snapshot) error {
	if err := l.Storage.Release(snapshot); err != nil {
		return err
	}
	l.deleting.Lock()
	defer l.deleting.Unlock()
	names, err := fileutil.ReadDir(l.dir, fileutil.WithExt(".wal"))
	for _, name := range names {
		path := filepath.Join(l.dir, name)
		file, err := fileutil.TryLockFile(path, os.O_WRONLY, fileutil.PrivateFileMode)
		if errors.Is(err, fileutil.ErrLocked) { // the log still needs it
			break
		} else if err != nil {
			return err
		}
		if err := errors.Join(os.Remove(path), file.Close()); err != nil {
			return err
		}
	}
	return err
}

func (l *boundedLog) bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total
}

func (l *boundedLog) limitTo(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limit = min(max(bytes, leastLog), mostLog)
}

// steer tells a server where to cut its log. Only the goroutine that applies commits may, since etcd guards neither setting.
func (l *boundedLog) steer(s *etcdserver.EtcdServer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.total > mostLog {
		s.Cfg.SnapshotCatchUpEntries = uint64(len(l.kept))
	}
	if l.total-l.cut > l.limit {
		l.cut = l.total
		s.ForceSnapshot()
	}
}

package etcd

import (
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Fate is what a log says of an entry that was once committed.
type Fate int

// The fates.
const (
	// Unknown is the answer of a log that has no later term.
	Unknown Fate = iota
	// Kept is also the answer of a log that starts past the entry: its member would send the whole database.
	Kept
	Undone
)

// FateOf consults the log in dir, whether or not its member is running.
func FateOf(dir string, m catalog.Mark) Fate {
	log, err := ReadLog(dir, m.Incarnation)
	switch {
	case err != nil || log.End.Term <= m.Term:
		return Unknown
	case log.End.Index <= m.Index:
		return Undone
	}
	if term, ok := termAt(datadir.ToWALDir(dir), m.Index); ok && term != m.Term {
		return Undone
	}
	return Kept
}

func termAt(dir string, index uint64) (term uint64, ok bool) {
	snapshots, _ := wal.ValidSnapshotEntries(zap.NewNop(), dir) // none if it has just been cut short
	snapshots = slices.DeleteFunc(snapshots, func(s *walpb.Snapshot) bool { return s.GetIndex() > index })
	if len(snapshots) == 0 {
		return 0, false
	}
	start := snapshots[len(snapshots)-1]
	if start.GetIndex() == index {
		return start.GetTerm(), true
	}
	w, err := wal.OpenForRead(zap.NewNop(), dir, start)
	if err != nil {
		return 0, false
	}
	defer w.Close()
	_, _, entries, err := w.ReadAll() // fails at a gap, where the database was copied
	if i := index - start.GetIndex() - 1; err == nil && i < uint64(len(entries)) {
		return entries[i].GetTerm(), true
	}
	return 0, false
}

// stalls notices a member that applies nothing and is still in an earlier era, as one with undone entries would be.
type stalls struct {
	at    catalog.Mark
	ticks int
}

// tick reports true once for each mark at which the member has stalled.
func (st *stalls) tick(s *etcdserver.EtcdServer, incarnation, era uint64) bool {
	if at := (catalog.Mark{Incarnation: incarnation, Term: s.Term(), Index: s.AppliedIndex()}); at != st.at || at.Term >= era {
		st.at, st.ticks = at, 0
	}
	st.ticks++
	return st.ticks == electionTicks && st.at.Index > 0
}

package etcd

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// openIn returns a server, not yet started, whose term is at least era, and the last entry that it takes as
// committed. The term is put in the log first, because a server takes messages from the moment that it is made.
func openIn(cfg config.ServerConfig, era uint64) (s *etcdserver.EtcdServer, committed catalog.Mark, err error) {
	if cfg.NewCluster {
		err = found(cfg)
	}
	if err == nil && wal.Exist(cfg.WALDir()) { // a learner that has none is a new replica, with no past
		committed, err = raiseTerm(cfg.WALDir(), era)
		if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), cfg.WALDir()) { // a torn last write
			committed, err = raiseTerm(cfg.WALDir(), era)
		}
	}
	if err == nil {
		s, err = etcdserver.NewServer(cfg)
	}
	if err != nil {
		return nil, committed, err
	}
	// Neither the log's note of what is committed nor the database is synced at once, so either may be ahead.
	if index, term := schema.ReadConsistentIndex(s.Backend().ReadTx()); index > committed.Index {
		committed = catalog.Mark{Term: term, Index: index}
	}
	return s, committed, nil
}

// found writes a founding member's first entries, without a word to its peers.
func found(cfg config.ServerConfig) error {
	s, err := etcdserver.NewServer(cfg)
	if err != nil {
		return err
	}
	(&gate{server: s}).confine()
	s.Start()
	defer s.HardStop()
	for s.AppliedIndex() < uint64(len(cfg.InitialPeerURLsMap)) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func raiseTerm(dir string, term uint64) (committed catalog.Mark, err error) {
	start, err := lastSnapshot(dir)
	if err != nil {
		return committed, err
	}
	w, err := wal.Open(zap.NewNop(), dir, start)
	if err != nil {
		return committed, err
	}
	_, state, entries, err := w.ReadAll()
	if err == nil && state.GetTerm() < term {
		err = w.Save(&raftpb.HardState{Term: &term, Commit: new(state.GetCommit())}, nil)
	}
	for _, e := range entries {
		if e.GetIndex() == state.GetCommit() {
			committed = catalog.Mark{Term: e.GetTerm(), Index: e.GetIndex()}
		}
	}
	return committed, errors.Join(err, w.Close())
}

// leap has a leader of an earlier era stand again at once in this one. That takes
// one round of votes, where being deposed by the member that began it would take a timeout.
func leap(s *etcdserver.EtcdServer, era uint64) {
	if self := uint64(s.MemberID()); leads(s) && s.Term() < era {
		ctx, cancel := context.WithTimeout(context.Background(), tick)
		defer cancel()
		_ = s.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self, Term: &era}) // tried each tick
	}
}

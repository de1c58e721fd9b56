package etcd

import (
	"context"
	"iter"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Build makes in spec.Dir a catalog of one member that holds the entries. It opens no port.
// Revisions start after spec.Incarnation, so none read before a restore can match one after it.
func Build(ctx context.Context, spec Spec, entries iter.Seq2[catalog.Entry, error]) error {
	spec.Found = true
	cfg, err := spec.settings()
	if err != nil {
		return err
	}
	// The jump in revisions is not in the log. Snapshots cut the log short, so that later members copy the database instead.
	cfg.SnapshotCount, cfg.Logger = 1, zap.NewNop()
	err = with(cfg, func(s *etcdserver.EtcdServer) error {
		tx := s.Backend().BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		mvcc.UnsafeSetFinishedCompact(tx, int64(spec.Incarnation)) // the next start resumes from here
		return nil
	})
	if err != nil {
		return err
	}
	return with(cfg, func(s *etcdserver.EtcdServer) error {
		txn, size := &pb.TxnRequest{}, 0
		for e, err := range entries {
			if err != nil {
				return err
			}
			if size += len(e.Key) + len(e.Value); size > catalog.MaxBytes || len(txn.Success) == catalog.MaxOps {
				if _, err := s.Txn(ctx, txn); err != nil {
					return err
				}
				txn, size = &pb.TxnRequest{}, len(e.Key)+len(e.Value)
			}
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{
				RequestPut: &pb.PutRequest{Key: []byte(e.Key), Value: catalog.Seal([]byte(e.Key), e.Value)}}})
		}
		_, err := s.Txn(ctx, txn)
		return err
	})
}

func with(cfg config.ServerConfig, use func(*etcdserver.EtcdServer) error) error {
	s, err := etcdserver.NewServer(cfg)
	if err != nil {
		return err
	}
	s.Start()
	defer s.HardStop()
	<-s.ReadyNotify()
	return use(s)
}

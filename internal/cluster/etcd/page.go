package etcd

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// isPage reports whether a transaction only reads, and begins with a page of a listing.
func isPage(r *pb.TxnRequest) bool {
	return len(r.Compare) == 0 && len(r.Success) > 0 && r.Success[0].GetRequestRange().GetLimit() > 0 &&
		!slices.ContainsFunc(r.Success, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil })
}

// readPage answers such a transaction, at one revision. etcd would count every key in the range, whatever the limit, and hold up commits meanwhile.
func readPage(ctx context.Context, s *etcdserver.EtcdServer, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := s.LinearizableReadNotify(ctx); err != nil {
		return nil, err
	}
	reply := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: s.KV().Rev()}, Succeeded: true}
	for _, op := range r.Success {
		asked := proto.CloneOf(op.GetRequestRange())
		asked.Revision = cmp.Or(asked.Revision, reply.Header.Revision)
		read := readRange
		if catalog.AsksHistory(asked) {
			read = readHistory
		}
		found, err := read(ctx, s, asked)
		if err != nil {
			return nil, err
		}
		reply.Responses = append(reply.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}})
	}
	return reply, nil
}

// readRange ends a page once it has catalog.PageBytes. It finds the keys in the index, and loads few more values than it gives.
func readRange(ctx context.Context, s *etcdserver.EtcdServer, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	const valuesAtOnce = 32
	if r.Limit == 0 || r.KeysOnly {
		found, _, err := txn.Range(ctx, s.Logger(), s.KV(), r, false)
		return found, err
	}
	r.KeysOnly = true
	keys, _, err := txn.Range(ctx, s.Logger(), s.KV(), r, false)
	if err != nil {
		return nil, err
	}
	view := s.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	defer view.End()
	page, bytes := &pb.RangeResponse{More: keys.More}, 0
	for some := range slices.Chunk(keys.Kvs, valuesAtOnce) {
		first, last := some[0].Key, some[len(some)-1].Key
		if r.SortOrder == pb.RangeRequest_DESCEND {
			first, last = last, first
		}
		found, err := view.Range(ctx, first, append(slices.Clip(last), 0), mvcc.RangeOptions{Rev: r.Revision})
		if err != nil {
			return nil, err
		}
		if r.SortOrder == pb.RangeRequest_DESCEND {
			slices.Reverse(found.KVs)
		}
		for _, kv := range found.KVs {
			page.Kvs, bytes = append(page.Kvs, kv), bytes+len(kv.Value)
			if bytes > catalog.PageBytes && len(page.Kvs) < len(keys.Kvs) {
				page.More = true
				return page, nil
			}
		}
	}
	return page, nil
}

// readHistory answers catalog.History from the key's own revisions. A watch would go through every commit since, to any key.
func readHistory(ctx context.Context, s *etcdserver.EtcdServer, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	view := s.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	defer view.End()
	history := &pb.RangeResponse{}
	for rev := r.Revision; int64(len(history.Kvs)) < r.Limit; {
		found, err := view.Range(ctx, r.Key, nil, mvcc.RangeOptions{Rev: rev})
		if errors.Is(err, mvcc.ErrCompacted) {
			break
		} else if err != nil {
			return nil, err
		}
		held := &mvccpb.KeyValue{Key: r.Key}
		if len(found.KVs) > 0 {
			held = found.KVs[0]
		}
		history.Kvs, rev = append(history.Kvs, held), held.ModRevision-1
		if held.ModRevision < r.MinModRevision {
			break
		}
	}
	return history, nil
}

package etcd

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/protobuf/proto"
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
		found, _, err := txn.Range(ctx, s.Logger(), s.KV(), asked, false)
		if err != nil {
			return nil, err
		}
		reply.Responses = append(reply.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}})
	}
	return reply, nil
}

package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// ListMany returns the entries under each of up to MaxOps prefixes, in one call
// and at one revision.
func (c *Catalog) ListMany(ctx context.Context, prefixes ...string) ([][]Entry, error) {
	var txn pb.TxnRequest
	for _, prefix := range prefixes {
		from, to := span(prefix)
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: from, RangeEnd: to}}})
	}
	resp, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(conn).Txn(ctx, &txn)
	})
	if err != nil {
		return nil, err
	}
	lists := make([][]Entry, len(prefixes))
	for i, r := range resp.Responses {
		for _, kv := range r.GetResponseRange().GetKvs() {
			lists[i] = append(lists[i], entry(kv))
		}
	}
	return lists, nil
}

package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ListMany returns the entries under each of up to MaxOps prefixes, in one call
// and at one revision.
func (c *Catalog) ListMany(ctx context.Context, prefixes ...string) ([][]Entry, error) {
	var ranges []*pb.RequestOp
	for _, prefix := range prefixes {
		from, to := span(prefix)
		ranges = append(ranges, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: from, RangeEnd: to}}})
	}
	answers, _, err := c.read(ctx, ranges)
	if err != nil {
		return nil, err
	}
	lists := make([][]Entry, len(prefixes))
	for i, r := range answers {
		for _, kv := range r.GetResponseRange().GetKvs() {
			lists[i] = append(lists[i], entry(kv))
		}
	}
	return lists, nil
}

package catalog

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Reading is the moment of a read. A read can see a commit that the witnesses have not
// yet been told of, and which a member with an old disk could still undo. So whoever
// acts on one in a way that can't be taken back must Vouch for it first.
type Reading struct {
	rev  int64
	mark Mark
}

// vouched is the furthest revision that this node knows to have been witnessed.
type vouched struct {
	sync.Mutex
	rev int64
}

func (v *vouched) covers(rev int64) bool {
	v.Lock()
	defer v.Unlock()
	return rev <= v.rev
}

// Vouch returns once all that a read saw is as safe as an acknowledged commit.
func (c *Catalog) Vouch(ctx context.Context, r Reading) error {
	if c.vouched.covers(r.rev) {
		return nil
	}
	return c.witness(ctx, r)
}

func (c *Catalog) witness(ctx context.Context, r Reading) error {
	if c.cfg.Witness != nil {
		if err := c.cfg.Witness(ctx, r.mark); err != nil {
			return err
		}
	}
	c.vouched.Lock()
	defer c.vouched.Unlock()
	c.vouched.rev = max(c.vouched.rev, r.rev)
	return nil
}

// GetVouched is GetMany for entries that a user will take as saved. It vouches
// for those that are present.
func (c *Catalog) GetVouched(ctx context.Context, keys ...string) ([]Entry, error) {
	var gets []*pb.RequestOp
	for _, key := range keys {
		gets = append(gets, get(key))
	}
	answers, reading, err := c.read(ctx, gets)
	if err != nil {
		return nil, err
	}
	entries, newest := make([]Entry, len(keys)), int64(0)
	for i, r := range answers {
		entries[i] = found(keys[i], r)
		newest = max(newest, entries[i].Rev)
	}
	if c.vouched.covers(newest) {
		return entries, nil
	}
	return entries, c.Vouch(ctx, reading)
}

// read answers some ranges at one moment.
func (c *Catalog) read(ctx context.Context, ranges []*pb.RequestOp) ([]*pb.ResponseOp, Reading, error) {
	type answer struct {
		ranges []*pb.ResponseOp
		Reading
	}
	// A member gives its mark to a request with a condition. This key is never written.
	txn := &pb.TxnRequest{Compare: []*pb.Compare{Cond{Key: OwnPrefix + "absent"}.compare()}, Success: ranges}
	a, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (answer, error) {
		var trailer metadata.MD
		resp, err := pb.NewKVClient(conn).Txn(ctx, txn, grpc.Trailer(&trailer))
		if err != nil {
			return answer{}, err
		}
		mark, err := markIn(trailer)
		return answer{resp.Responses, Reading{resp.Header.Revision, mark}}, err
	})
	return a.ranges, a.Reading, err
}

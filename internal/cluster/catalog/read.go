package catalog

import (
	"cmp"
	"context"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// pageSize is how many entries All fetches at a time.
const pageSize = 4096

// A page of large values has about largePageBytes, if they are like those before. It has
// no more than mostLarge of them, since they may not be, and the first has firstLarge.
const largePageBytes, firstLarge, mostLarge = 4 << 20, 16, 128

// ListOptions narrows a listing.
type ListOptions struct {
	// After is a whole key. Only keys that follow it in the listing's order are given.
	After string
	// Limit is the most entries to give; 0 means all.
	Limit int
	// Descending walks every key under the prefix on the member, so keep such prefixes narrow.
	Descending bool
	KeysOnly   bool
	// Large says that values may be large, so that All sizes its pages by their bytes.
	Large bool
	// Rev reads the catalog as of an earlier call, at most a few minutes old; 0 means ReadsAt.
	Rev int64
}

// Get returns a key's entry, with Rev 0 if it is absent.
func (c *Catalog) Get(ctx context.Context, key string) (Entry, error) {
	entries, err := c.GetMany(ctx, key)
	if err != nil {
		return Entry{}, err
	}
	return entries[0], nil
}

// GetMany returns the entries of up to MaxOps keys, in order and at one revision.
func (c *Catalog) GetMany(ctx context.Context, keys ...string) ([]Entry, error) {
	if t, ok := ctx.Value(tracerKey{}).(Tracer); ok {
		t.Get(slices.Clone(keys))
	}
	var gets []*pb.RequestOp
	for _, key := range keys {
		gets = append(gets, get(key))
	}
	answers, err := c.read(ctx, gets)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(keys))
	for i, r := range answers {
		entries[i] = found(keys[i], r)
	}
	return entries, nil
}

// read answers some ranges at one moment.
func (c *Catalog) read(ctx context.Context, ranges []*pb.RequestOp) ([]*pb.ResponseOp, error) {
	for _, op := range ranges {
		r := op.GetRequestRange()
		r.Revision = cmp.Or(r.Revision, ReadsAt(ctx))
	}
	resp, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Success: ranges})
	})
	return resp.GetResponses(), err
}

// List returns the entries under prefix in key order, and the revision they were read at.
func (c *Catalog) List(ctx context.Context, prefix string, o ListOptions) ([]Entry, int64, error) {
	from, to := span(prefix)
	req := &pb.RangeRequest{Key: from, RangeEnd: to, Limit: int64(o.Limit), KeysOnly: o.KeysOnly, Revision: cmp.Or(o.Rev, ReadsAt(ctx))}
	switch {
	case o.Descending:
		// A member loads the whole range to sort it, so ask for keys first and values afterwards.
		req.SortOrder, req.KeysOnly = pb.RangeRequest_DESCEND, true
		if o.After != "" && (prefix == "" || o.After < string(to)) {
			req.RangeEnd = []byte(o.After)
		}
	case o.After >= string(from):
		req.Key = []byte(o.After + "\x00")
	}
	entries, rev, err := c.fetch(ctx, req)
	if err != nil || req.KeysOnly == o.KeysOnly || len(entries) == 0 {
		return entries, rev, err
	}
	entries, _, err = c.fetch(ctx, &pb.RangeRequest{
		Key: []byte(entries[len(entries)-1].Key), RangeEnd: []byte(entries[0].Key + "\x00"), Revision: rev})
	slices.Reverse(entries)
	return entries, rev, err
}

// All is List in pages, all at one revision. It ends at the first error.
func (c *Catalog) All(ctx context.Context, prefix string, o ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for page, err := range c.Pages(ctx, prefix, o) {
			if err != nil {
				yield(Entry{}, err)
			}
			for _, e := range page.Entries {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

// Page is some of a listing, and the revision of all of it.
type Page struct {
	Entries []Entry
	Rev     int64
}

// Pages is All, a page at a time. It yields at least one, which may be empty, and ends at the first error.
func (c *Catalog) Pages(ctx context.Context, prefix string, o ListOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		size := pageSize
		if o.Large {
			size = firstLarge
		}
		for page, given := o, 0; o.Limit == 0 || given < o.Limit; {
			if page.Limit = size; o.Limit > 0 {
				page.Limit = min(size, o.Limit-given)
			}
			entries, rev, err := c.List(ctx, prefix, page)
			if !yield(Page{entries, rev}, err) || err != nil || len(entries) < page.Limit {
				return
			}
			if given += len(entries); o.Large {
				largest := slices.MaxFunc(entries, func(a, b Entry) int { return len(a.Value) - len(b.Value) })
				size = min(1+largePageBytes/(1+len(largest.Value)), mostLarge)
			}
			page.After, page.Rev = entries[len(entries)-1].Key, rev
		}
	}
}

func (c *Catalog) fetch(ctx context.Context, req *pb.RangeRequest) ([]Entry, int64, error) {
	resp, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.RangeResponse, error) {
		return pb.NewKVClient(conn).Range(ctx, req)
	})
	if err != nil {
		return nil, 0, err
	}
	entries := make([]Entry, len(resp.Kvs))
	for i, kv := range resp.Kvs {
		entries[i] = entry(kv)
	}
	if req.Revision != 0 {
		return entries, req.Revision, nil
	}
	return entries, resp.Header.Revision, nil
}

func entry(kv *mvccpb.KeyValue) Entry {
	return Entry{string(kv.Key), Unseal(kv.Value), kv.ModRevision, kv.Lease}
}

func get(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

// found reads the answer to get.
func found(key string, r *pb.ResponseOp) Entry {
	if kvs := r.GetResponseRange().GetKvs(); len(kvs) > 0 {
		return entry(kvs[0])
	}
	return Entry{Key: key}
}

// span is the range of keys with a prefix, as etcd spells it.
func span(prefix string) (from, to []byte) {
	if prefix == "" {
		return []byte{0}, []byte{0}
	}
	return []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))
}

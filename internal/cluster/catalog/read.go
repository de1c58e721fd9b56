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

// A page of a listing has up to pageSize entries, and ends with the one that takes it past PageBytes.
const (
	pageSize  = 4096
	PageBytes = 1 << 20
)

// ListOptions narrows a listing.
type ListOptions struct {
	// After is a whole key. Only keys that follow it in the listing's order are given.
	After string
	// Limit is the most entries to give; 0 means all.
	Limit int
	// Descending walks every key under the prefix on the member, for each page, so keep such prefixes narrow.
	Descending bool
	KeysOnly   bool
	// FirstPage and LaterPages, unless they are 0, are the most entries in those.
	FirstPage, LaterPages int
	// Latest reads each page at the latest revision, for a walk that may outlast the catalog's history.
	Latest bool
	// Rev reads the catalog as of an earlier call, at most a few minutes old; 0 means ReadsAt.
	Rev int64
	// Beside is some other keys, to be read in the same call as each page.
	Beside []string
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
	if ahead := aheadIn(ctx); ahead != nil && ReadsAt(ctx) == 0 && len(keys)+len(ahead.expected) <= MaxOps {
		return ahead.get(keys, func(keys []string) ([]Entry, error) { return c.getMany(ctx, keys) })
	}
	return c.getMany(ctx, keys)
}

func (c *Catalog) getMany(ctx context.Context, keys []string) ([]Entry, error) {
	var gets []*pb.RequestOp
	for _, key := range keys {
		gets = append(gets, get(key))
	}
	answers, _, err := c.read(ctx, gets)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(keys))
	for i, r := range answers {
		entries[i] = found(keys[i], r)
	}
	return entries, nil
}

// read answers some ranges at one revision, which it returns.
func (c *Catalog) read(ctx context.Context, ranges []*pb.RequestOp) ([]*pb.ResponseOp, int64, error) {
	defer aheadIn(ctx).discard()
	for _, op := range ranges {
		op.GetRequestRange().Revision = ReadsAt(ctx)
	}
	resp, err := callToRead(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Success: ranges})
	})
	if err != nil {
		return nil, 0, err
	}
	return resp.Responses, cmp.Or(ReadsAt(ctx), resp.GetHeader().GetRevision()), nil
}

// List returns the entries under prefix in key order, and the revision they were read at.
func (c *Catalog) List(ctx context.Context, prefix string, o ListOptions) ([]Entry, int64, error) {
	page, err := c.Page(ctx, prefix, o)
	return page.Entries, page.Rev, err
}

// Page is List, with the keys that o asks for beside the listing.
func (c *Catalog) Page(ctx context.Context, prefix string, o ListOptions) (all Page, _ error) {
	for page, err := range c.Pages(ctx, prefix, o) {
		if err != nil {
			return Page{}, err
		}
		all = Page{Entries: append(all.Entries, page.Entries...), Rev: page.Rev, Beside: page.Beside}
	}
	return all, nil
}

// onePage makes one call of a listing.
func (c *Catalog) onePage(ctx context.Context, prefix string, o ListOptions) (Page, error) {
	if o.Rev != 0 {
		ctx = ReadingAt(ctx, o.Rev)
	}
	from, to := span(prefix)
	req := &pb.RangeRequest{Key: from, RangeEnd: to, Limit: int64(o.Limit), KeysOnly: o.KeysOnly}
	switch {
	case o.Descending:
		req.SortOrder = pb.RangeRequest_DESCEND
		if o.After != "" && (prefix == "" || o.After < string(to)) {
			req.RangeEnd = []byte(o.After)
		}
	case o.After >= string(from):
		req.Key = []byte(o.After + "\x00")
	}
	return c.fetch(ctx, req, o.Beside)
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
	// Beside has the entries of ListOptions.Beside.
	Beside []Entry

	more bool // the listing goes on
}

// Pages is All, a page at a time. It yields at least one, which may be empty, and ends at the first error.
func (c *Catalog) Pages(ctx context.Context, prefix string, o ListOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for page, size, given := o, o.FirstPage, 0; o.Limit == 0 || given < o.Limit; size = o.LaterPages {
			page.Limit = cmp.Or(size, pageSize)
			if o.Limit > 0 {
				page.Limit = min(page.Limit, o.Limit-given)
			}
			got, err := c.onePage(ctx, prefix, page)
			if !yield(got, err) || err != nil || !got.more {
				return
			}
			given, page.After = given+len(got.Entries), got.Entries[len(got.Entries)-1].Key
			if !o.Latest {
				page.Rev = got.Rev
			}
		}
	}
}

func (c *Catalog) fetch(ctx context.Context, req *pb.RangeRequest, beside []string) (Page, error) {
	ranges := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: req}}}
	for _, key := range beside {
		ranges = append(ranges, get(key))
	}
	answers, rev, err := c.read(ctx, ranges)
	if err != nil {
		return Page{}, err
	}
	kvs := answers[0].GetResponseRange().GetKvs()
	page := Page{Entries: make([]Entry, len(kvs)), Rev: rev, more: answers[0].GetResponseRange().GetMore()}
	for i, kv := range kvs {
		page.Entries[i] = entry(kv)
	}
	for i, key := range beside {
		page.Beside = append(page.Beside, found(key, answers[1+i]))
	}
	return page, nil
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

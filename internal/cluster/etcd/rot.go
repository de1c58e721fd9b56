package etcd

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// dieOfRot ends the member's process. Callers move to another member, and the node rebuilds this one from the others.
func dieOfRot(why any) { panic(fmt.Sprint("catalog: this member's database is corrupt: ", why)) }

func mustBeSealed(kv *mvccpb.KeyValue) {
	if !catalog.Intact(kv.Key, kv.Value) {
		dieOfRot(fmt.Sprintf("record %q does not match its seal", kv.Key))
	}
}

// mustBeIntact checks records that were read as of rev: their values by their seals, and their revisions by the index.
func mustBeIntact(view mvcc.ReadView, kvs []*mvccpb.KeyValue, rev int64) {
	for _, kv := range kvs {
		if mustBeSealed(kv); view.FirstRev() <= rev && kv.ModRevision != indexed(view, kv.Key, rev) {
			dieOfRot(fmt.Sprintf("record %q has the wrong revision", kv.Key))
		}
	}
}

// inspect checks the records in the answer to a request, and those on which a commit's outcome depended.
func inspect(store mvcc.KV, req, resp any) {
	switch req := req.(type) {
	case *pb.RangeRequest:
		view := store.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		defer view.End()
		list := resp.(*pb.RangeResponse)
		inspectRange(view, req, list, list.GetHeader().GetRevision())
	case *pb.TxnRequest:
		view := store.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		defer view.End()
		outcome := resp.(*pb.TxnResponse)
		rev, ops := outcome.GetHeader().GetRevision(), req.Failure
		if outcome.Succeeded {
			ops = req.Success
		}
		for i, op := range ops {
			inspectRange(view, op.GetRequestRange(), outcome.Responses[i].GetResponseRange(), rev)
		}
		conditions := req.Compare
		if len(conditions) > 0 && outcome.Succeeded { // it is a commit, which wrote its slot
			conditions, rev = slices.Concat(conditions, ops[0].GetRequestTxn().GetCompare()), rev-1
		}
		for _, c := range conditions {
			tested, _ := view.Range(context.Background(), c.Key, rangeEnd(c.RangeEnd), mvcc.RangeOptions{Rev: rev}) // empty if rev has been compacted
			mustBeIntact(view, tested.KVs, rev)
		}
	}
}

func inspectRange(view mvcc.ReadView, req *pb.RangeRequest, resp *pb.RangeResponse, now int64) {
	if !req.GetKeysOnly() { // those come from the index
		mustBeIntact(view, resp.GetKvs(), cmp.Or(req.GetRevision(), now))
	}
}

// rangeEnd turns a request's end of a range into the store's, which is nil for one key and empty for no end.
func rangeEnd(end []byte) []byte {
	switch string(end) {
	case "":
		return nil
	case "\x00":
		return []byte{}
	}
	return end
}

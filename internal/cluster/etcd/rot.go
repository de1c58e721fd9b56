package etcd

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	scrubEvery = time.Hour
	scrubPage  = 4096
)

// mustBeIntact ends the member's process on meeting rot. Callers move to another
// member, and the node rebuilds this one from the others.
func mustBeIntact(kvs []*mvccpb.KeyValue) {
	for _, kv := range kvs {
		if !catalog.Intact(kv.Key, kv.Value) {
			panic(fmt.Sprintf("catalog: this member's copy of record %q is corrupt", kv.Key))
		}
	}
}

// inspect checks the values in the answer to a request.
func inspect(req, resp any) {
	if list, ok := resp.(*pb.RangeResponse); ok && !req.(*pb.RangeRequest).KeysOnly {
		mustBeIntact(list.GetKvs())
	}
	if gets, ok := resp.(*pb.TxnResponse); ok {
		for _, r := range gets.GetResponses() {
			mustBeIntact(r.GetResponseRange().GetKvs())
		}
	}
}

// scrub checks every record. It runs before a founder opens, because the index of keys
// is built from the records then, and a rotten key would simply seem to be absent.
func scrub(s *etcdserver.EtcdServer) error {
	for _, err := range records(s) {
		if err != nil {
			return err
		}
	}
	return nil
}

// records reads a member's own copy of every record, checking each.
func records(s *etcdserver.EtcdServer) iter.Seq2[*mvccpb.KeyValue, error] {
	return func(yield func(*mvccpb.KeyValue, error) bool) {
		for from := []byte{0}; ; {
			page, _, err := txn.Range(context.Background(), s.Logger(), s.KV(), &pb.RangeRequest{Key: from, RangeEnd: []byte{0}, Limit: scrubPage}, false)
			if err != nil {
				yield(nil, err)
				return
			}
			mustBeIntact(page.Kvs)
			for _, kv := range page.Kvs {
				if !yield(kv, nil) {
					return
				}
			}
			if !page.More {
				return
			}
			from = append(page.Kvs[len(page.Kvs)-1].Key, 0)
		}
	}
}

func keepScrubbing(s *etcdserver.EtcdServer) {
	for range time.Tick(scrubEvery) {
		if err := scrub(s); err != nil {
			slog.Error("checking the catalog's records", "error", err)
		}
	}
}

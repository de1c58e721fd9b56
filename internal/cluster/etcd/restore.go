package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

var errOlder = errors.New("the latest log is older than the backup")

// restore drafts a catalog that may lack commits, from the backup or from a log.
func (c *child) restore(dir string) (*draft, error) {
	if c.FromBackup {
		file, err := os.Open(c.Backup)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		_, backup, err := catalog.ReadBackup(file)
		if err != nil {
			return nil, err
		}
		return c.rebuild(dir, backup)
	}

	scratch := filepath.Join(dir, "scratch")
	defer os.RemoveAll(scratch)
	d, err := c.copyLog(scratch)
	if err != nil {
		return nil, err
	}
	s, err := c.apply(d)
	if err != nil {
		return nil, err
	}
	defer s.HardStop()
	if s.KV().Rev() < c.Reached {
		return nil, errOlder
	}
	return c.rebuild(dir, func(yield func(catalog.Entry, error) bool) {
		for kv, err := range records(s) {
			key := string(kv.GetKey())
			if (err != nil || catalog.Lasts(key, kv.Lease != 0)) && !yield(catalog.Entry{Key: key, Value: catalog.Unseal(kv.GetValue())}, err) {
				return
			}
		}
	})
}

// records reads a member's own copy of every record.
func records(s *etcdserver.EtcdServer) iter.Seq2[*mvccpb.KeyValue, error] {
	const pageSize = 4096
	return func(yield func(*mvccpb.KeyValue, error) bool) {
		for from := []byte{0}; ; {
			page, _, err := txn.Range(context.Background(), s.Logger(), s.KV(), &pb.RangeRequest{Key: from, RangeEnd: []byte{0}, Limit: pageSize}, false)
			if err != nil {
				yield(nil, err)
				return
			}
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

// rebuild writes a database of the entries. Revisions start after the incarnation, so none read before a restore can match one after it.
func (c *child) rebuild(dir string, from iter.Seq2[catalog.Entry, error]) (*draft, error) {
	d, err := newDraft(dir, "")
	if err != nil {
		return nil, err
	}
	tx, rev := d.db.BatchTx(), int64(c.Incarnation)
	tx.LockOutsideApply()
	tx.UnsafeCreateBucket(schema.Key)
	mvcc.UnsafeSetScheduledCompact(tx, rev)
	mvcc.UnsafeSetFinishedCompact(tx, rev)
	tx.Unlock()
	put := func(key string, value []byte) error {
		rev++
		record, err := proto.Marshal(&mvccpb.KeyValue{
			Key: []byte(key), Value: catalog.Seal([]byte(key), value), CreateRevision: rev, ModRevision: rev, Version: 1,
		})
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafeSeqPut(schema.Key, placeOf(rev, 0), record)
		return err
	}
	for e, err := range c.Restored(from) {
		if err == nil {
			err = put(e.Key, e.Value)
		}
		if err != nil {
			return nil, err
		}
	}
	return d, nil
}

// Restored returns the entries that a restore starts with, given those of a backup or a log.
func (s Spec) Restored(from iter.Seq2[catalog.Entry, error]) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		for e, err := range member.Amend(user.Sift(user.WithAdmin(from, s.Restore.Admins), s.Restore.Users, s.Restore.Revision > 0), s.Known, recovery.Replica{ID: s.ID}.Node()) {
			if n, ok := member.NodeIn(e); ok && err == nil {
				n.Relisted = slices.Contains(s.Removed, n.ID)
				e.Value, err = json.Marshal(n)
			}
			if !yield(e, err) {
				return
			}
		}
		roster, err := json.Marshal(s.Roster)
		incarnation := fmt.Append(nil, s.Incarnation)
		_ = yield(catalog.Entry{Key: catalog.RosterKey, Value: roster}, err) &&
			yield(catalog.Entry{Key: catalog.IncarnationKey, Value: incarnation}, nil) &&
			yield(catalog.Entry{Key: catalog.ClosedKey, Value: incarnation}, nil) &&
			yield(catalog.Entry{Key: catalog.RestoredKey, Value: incarnation}, nil)
	}
}

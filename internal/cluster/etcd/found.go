package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// join starts an empty member.
func (c *child) join() (*etcdserver.EtcdServer, error) {
	d, err := newDraft(c.Dir, "")
	if err != nil {
		return nil, err
	}
	if _, err := d.finish(c.Cluster, c.ID, false); err != nil {
		return nil, err
	}
	s, err := c.start(c.Dir)
	if err == nil {
		c.guard = newGuard(s)
	}
	return s, err
}

// found starts the first member of an incarnation, and returns once the node has agreed that its files may count.
// No other member runs until then, so it talks to nobody.
func (c *child) found() (*etcdserver.EtcdServer, error) {
	draft := c.copyLog
	if c.Restore != nil {
		draft = c.restore
	}
	d, err := draft(c.Dir)
	if err != nil {
		return nil, err
	}
	s, err := c.apply(d)
	if err != nil {
		return nil, err
	}
	if s.KV().Rev() < c.Reached {
		return nil, errOlder
	}
	roster, err := readRoster(s)
	if err != nil {
		return nil, err
	}
	c.guard = newGuard(s)
	say(report{Applied: &roster})
	<-c.opened
	return s, nil
}

// prove makes the member's files count, and lets it answer the nodes of its catalog.
func (c *child) prove(s *etcdserver.EtcdServer) error {
	roster, err := readRoster(s)
	if err != nil {
		return err
	}
	c.origin.Store(new(roster.Origin()))
	err = errors.Join(os.RemoveAll(filepath.Join(c.Dir, unprovenFile)), disk.SyncDir(c.Dir))
	c.hasLog.Store(err == nil)
	return err
}

// copyLog drafts a copy of the source, with every entry that its database lacks. Any of those may have been acknowledged.
func (c *child) copyLog(dir string) (d *draft, err error) {
	var source Log
	if c.Source != "" {
		if source, err = ReadLog(c.Source); err != nil {
			return nil, err
		}
	}
	if d, err = newDraft(dir, source.database); err != nil {
		return nil, err
	}
	if d.tail, err = source.unapplied(d.db, c.Restore == nil); err != nil {
		return nil, errs.Corrupt.Errorf("the database in %s is corrupt: %w", c.Source, errors.Join(err, d.db.Close()))
	}
	return d, d.putIfAbsent(catalog.RosterKey, c.Roster)
}

func (d *draft) putIfAbsent(key string, v any) error {
	value, err := json.Marshal(v)
	if err != nil {
		return err
	}
	put := &pb.PutRequest{Key: []byte(key), Value: catalog.Seal([]byte(key), value)}
	data, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
	}})
	d.tail = append(d.tail, data)
	return err
}

// apply starts a founder on a draft, and waits until it has applied the whole log.
func (c *child) apply(d *draft) (*etcdserver.EtcdServer, error) {
	last, err := d.finish(c.Cluster, c.ID, true)
	if err != nil {
		return nil, err
	}
	s, err := c.start(d.dir)
	if err == nil {
		<-s.ApplyWait(last)
	}
	return s, err
}

func readRoster(s *etcdserver.EtcdServer) (r recovery.Roster, err error) {
	got, _, err := txn.Range(context.Background(), s.Logger(), s.KV(), &pb.RangeRequest{Key: []byte(catalog.RosterKey)}, false)
	if err != nil {
		return r, err
	}
	if len(got.Kvs) == 0 {
		return r, errs.Corrupt.Errorf("the catalog has no roster")
	}
	return r, json.Unmarshal(catalog.Unseal(got.Kvs[0].Value), &r)
}

package etcd

import (
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// This file has all that reaches into etcd and bbolt, where they have no hook for something that safety needs.

// field returns the address of an unexported field. It panics if another version of the
// library has renamed or retyped that, and so does every test that starts a member.
func field[T any](structPointer any, name string) *T {
	f := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Interface().(*T)
}

// replaceStore has a server that has yet to start read and apply through store. etcd keeps that when it takes in a snapshot.
func replaceStore(s *etcdserver.EtcdServer, store mvcc.WatchableKV) {
	*field[mvcc.WatchableKV](s, "kv") = store
	*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier()
}

package etcd

import (
	"errors"

	"go.etcd.io/etcd/server/v3/storage/backend"
)

// etcd closes a member's database when it has taken in a snapshot, and when it stops. It tells only the store, just
// before, and whatever else then touches that database panics.

var errClosed = errors.New("the member has left that database")

// Restore has the store go on with another database.
func (s *checkedStore) Restore(db backend.Backend) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = db
	return s.WatchableKV.Restore(checkHistory(db))
}

func (s *checkedStore) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = nil
	return s.WatchableKV.Close()
}

// whileOpen calls use unless the store has left db, and keeps it there meanwhile.
// use must not ask the server for its Backend, which waits for a Restore.
func (s *checkedStore) whileOpen(db backend.Backend, use func() error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.open != db {
		return errClosed
	}
	return use()
}

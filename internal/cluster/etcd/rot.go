package etcd

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// dieOfRot ends the member's process. Callers move to another member, and the node rebuilds this one from the others.
// A panic would first run etcd's deferred calls, and some of those never return.
func dieOfRot(why any) {
	slog.Error(fmt.Sprint("catalog: this member's database is corrupt: ", why))
	os.Exit(exitDamaged)
}

// A checkedStore checks each record that etcd reads, whether for an answer or for a commit's conditions.
// So a member ends before rot can make it apply a commit that the others refuse, or the reverse.
type checkedStore struct {
	mvcc.WatchableKV
	// applying, if set, is called as each commit is applied.
	applying func()

	// mu is held to change open, the store's database, and read-held by those who use that behind the store's back.
	mu   sync.RWMutex
	open backend.Backend
}

func (s *checkedStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return checkedRead{s.WatchableKV.Read(mode, trace)}
}

func (s *checkedStore) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	if s.applying != nil {
		s.applying()
	}
	return checkedWrite{s.WatchableKV.Write(trace)}
}

type checkedRead struct{ mvcc.TxnRead }

func (r checkedRead) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return checkedRange(ctx, r.TxnRead, key, end, o)
}

type checkedWrite struct{ mvcc.TxnWrite }

func (w checkedWrite) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return checkedRange(ctx, w.TxnWrite, key, end, o)
}

// checkedRange checks the records' values by their seals, and their keys and revisions by the index in memory.
func checkedRange(ctx context.Context, view mvcc.ReadView, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	read, err := view.Range(ctx, key, end, o)
	if err != nil || o.FastKeysOnly || len(read.KVs) == 0 { // nothing came from the disk
		return read, err
	}
	index, err := view.Range(ctx, key, end, mvcc.RangeOptions{Rev: o.Rev, Limit: o.Limit, FastKeysOnly: true})
	if err != nil {
		return nil, err
	}
	for i, kv := range read.KVs {
		want := index.KVs[i]
		// One bit in its tag turns either of the last two fields into a lease, and a backup leaves out records with leases.
		if !bytes.Equal(kv.Key, want.Key) || kv.ModRevision != want.ModRevision || kv.CreateRevision == 0 || kv.Version == 0 {
			dieOfRot(fmt.Sprintf("record %q has the wrong key or revision", want.Key))
		}
		if !catalog.Intact(kv.Key, kv.Value) {
			dieOfRot(fmt.Sprintf("record %q does not match its seal", kv.Key))
		}
	}
	return read, nil
}

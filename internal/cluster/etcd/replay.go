package etcd

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// unapplied verifies a copy of the log's database, and returns the requests in the log that it lacks.
//
// The database says which entry it last applied, but that has no checksum. So the entries
// that it claims must have left their marks in it. One that is applied twice does no harm.
// latest says that the log has every committed entry, as the founder's has unless it restores.
func (l Log) unapplied(db backend.Backend, latest bool) (requests [][]byte, err error) {
	held, err := verify(db)
	if err != nil {
		return nil, err
	}
	index, term := schema.ReadConsistentIndex(db.ReadTx())
	if index < l.Start || latest && (index > l.Index || l.termAt(index) != term) {
		return nil, errs.Corrupt.Errorf("its log lacks entry %d of term %d, which it claims to have applied last", index, term)
	}
	granted := map[int64]bool{}
	for _, e := range l.entries {
		// The database may have been synced before the log. Entries of an earlier term than it has were then being overwritten.
		if e.GetTerm() < term || e.GetType() != raftpb.EntryNormal {
			continue
		}
		var req pb.InternalRaftRequest
		if err := proto.Unmarshal(e.Data, &req); err != nil {
			return nil, err
		}
		switch {
		case req.ClusterMemberAttrSet != nil: // that would be about a member that is gone
		case e.GetIndex() > index:
			requests = append(requests, e.Data)
		case req.LeaseGrant != nil:
			granted[req.LeaseGrant.ID] = true
		case req.LeaseRevoke != nil:
			granted[req.LeaseRevoke.ID] = false
		case held.wouldCommit(req.Txn):
			return nil, errs.Corrupt.Errorf("it lacks the commit in entry %d, which it claims to have applied", e.GetIndex())
		}
	}
	for lease, exists := range granted {
		if held.leases[lease] != exists {
			return nil, errs.Corrupt.Errorf("it lacks a change to lease %x, which it claims to have applied", lease)
		}
	}
	return requests, nil
}

func (l Log) termAt(index uint64) uint64 {
	if index == l.Start {
		return l.StartTerm
	}
	return l.entries[index-l.Start-1].GetTerm()
}

// wouldCommit reports whether a request would take effect now. Each commit is conditional
// on one key, its slot, and rewrites that. So this is false of every one that has been applied.
func (c *contents) wouldCommit(txn *pb.TxnRequest) bool {
	return len(txn.GetCompare()) == 1 && c.revisionOf(txn.Compare[0].Key) == txn.Compare[0].GetModRevision() && !c.lacksLease(txn)
}

// lacksLease reports whether a request puts a key with a lease that has ended. etcd refuses the whole of such a request.
func (c *contents) lacksLease(txn *pb.TxnRequest) bool {
	return slices.ContainsFunc(txn.GetSuccess(), func(op *pb.RequestOp) bool {
		lease := op.GetRequestPut().GetLease()
		return lease != 0 && !c.leases[lease] || c.lacksLease(op.GetRequestTxn())
	})
}

package recovery

import (
	"cmp"
	"context"
	"slices"
)

// NeededToRecover returns how many of some seats must be up for the catalog to serve after all have stopped.
func NeededToRecover(seats int) int { return max(readQuorum(seats), Majority(seats)) }

// Advance takes one step to make Raft's voters those that a roster calls for. c must have been read while r was the record.
// It reports whether a change of roster is done, in which case the caller commits a record with r.Next as its seats.
//
// A node that joins gets its own voter. One that leaves is removed here.
func Advance(ctx context.Context, raft Raft, r Roster, c Cluster) (done bool, err error) {
	// Running replicas come first: one that outlasted its dead twin would stand in for a node of the roster in a majority.
	replicas := slices.SortedFunc(slices.Values(c.Replicas), func(a, b Replica) int { return cmp.Compare(b.Addr, a.Addr) })
	for _, replica := range replicas {
		if !holds(r.target(), replica.Node()) {
			return false, raft.Remove(ctx, replica.ID)
		}
	}
	if r.Next == nil {
		return false, nil
	}
	var voter Replica
	for _, node := range nodesOf(r.Next) {
		own := slices.DeleteFunc(c.Of(node), func(r Replica) bool { return r.Learner })
		if len(own) == 0 {
			return false, nil
		}
		voter = own[0]
	}
	// etcd applies a change of voters some time after committing it, but takes no further
	// change until it has. So once this idle one commits, no leader counts the old voters.
	err = raft.Move(ctx, voter)
	return err == nil, err
}

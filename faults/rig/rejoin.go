//go:build linux

package rig

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// RejoinStep is a point in a member's return to the catalog.
type RejoinStep string

// The steps, in order.
const (
	Learning RejoinStep = "learning" // its new id has been added
	Promoted RejoinStep = "promoted" // its new id votes, and its old one has not been removed
)

// CrashInRejoin starts a node, and kills it when a fellow member shows its rejoin at a step.
// voters is how many there are between rejoins. A step can pass too quickly to be seen.
func (r *Rig) CrashInRejoin(ctx context.Context, node, fellow, voters int, step RejoinStep) (reached bool, err error) {
	conn, err := r.dialMember(fellow)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	if err := r.Boot(node); err != nil {
		return false, err
	}
	defer r.Kill(node)
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for begun := false; sleep.For(ctx, pollPeriod/50); {
		list, err := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})
		if err != nil {
			continue
		}
		extra := len(list.Members) > voters
		learning := slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return m.IsLearner })
		if reached = extra && learning == (step == Learning); reached || begun && !extra && step == Learning {
			break
		}
		begun = begun || extra
	}
	return reached, nil
}

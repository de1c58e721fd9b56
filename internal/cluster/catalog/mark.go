package catalog

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Mark is a position in the catalog's Raft log. A log that has reached the mark
// of a commit holds that commit and all before it.
type Mark struct {
	Incarnation uint64 `json:"incarnation"`
	Term        uint64 `json:"term"`
	Index       uint64 `json:"index"`
}

// Before reports whether m is less up to date than o, in Raft's sense. A restored log is ahead of all earlier ones.
func (m Mark) Before(o Mark) bool {
	return cmp.Or(cmp.Compare(m.Incarnation, o.Incarnation), cmp.Compare(m.Term, o.Term), cmp.Compare(m.Index, o.Index)) < 0
}

// Names in the gRPC metadata of a call.
const (
	// MarkKey asks for the member's Mark in a header, and gives it in the trailer.
	MarkKey = "chirpdb-mark"
	// GrowsHeader is set on commits with an Op.IfRoom, which a full catalog refuses.
	GrowsHeader = "chirpdb-grows"
	// FleetingHeader is set on commits of nothing but pins, which are answered before they are witnessed.
	FleetingHeader = "chirpdb-fleeting"
)

func (m Mark) String() string { return fmt.Sprintf("%d/%d/%d", m.Incarnation, m.Term, m.Index) }

// Mark returns a position at or past every commit made so far.
func (c *Catalog) Mark(ctx context.Context) (Mark, error) {
	return call(metadata.AppendToOutgoingContext(ctx, MarkKey, "1"), c, func(ctx context.Context, conn *grpc.ClientConn) (m Mark, err error) {
		var trailer metadata.MD
		if _, err = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(IncarnationKey)}, grpc.Trailer(&trailer)); err == nil {
			_, err = fmt.Sscanf(strings.Join(trailer.Get(MarkKey), ""), "%d/%d/%d", &m.Incarnation, &m.Term, &m.Index)
		}
		return m, err
	})
}

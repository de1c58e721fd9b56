package catalog

import (
	"cmp"
	"fmt"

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

// Names in the gRPC metadata of a commit.
const (
	// MarkTrailer carries the commit's Mark back from the member.
	MarkTrailer = "chirpdb-mark"
	// GrowsHeader is set on commits with an Op.IfRoom, which a full catalog refuses.
	GrowsHeader = "chirpdb-grows"
)

func (m Mark) String() string { return fmt.Sprintf("%d/%d/%d", m.Incarnation, m.Term, m.Index) }

func markIn(trailer metadata.MD) (m Mark, err error) {
	values := trailer.Get(MarkTrailer)
	if len(values) != 1 {
		return m, fmt.Errorf("the answer has %d log positions", len(values))
	}
	_, err = fmt.Sscanf(values[0], "%d/%d/%d", &m.Incarnation, &m.Term, &m.Index)
	return m, err
}

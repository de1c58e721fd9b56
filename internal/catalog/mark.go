package catalog

import (
	"fmt"

	"google.golang.org/grpc/metadata"
)

// Mark is a position in the catalog's Raft log. A log that has reached the mark
// of a commit holds that commit and all before it.
type Mark struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Before reports whether m is less up to date than o, in Raft's sense.
func (m Mark) Before(o Mark) bool {
	return m.Term < o.Term || m.Term == o.Term && m.Index < o.Index
}

// Names in the gRPC metadata of a commit.
const (
	// MarkTrailer carries the commit's Mark back from the member.
	MarkTrailer = "chirpdb-mark"
	// GrowsHeader is set on commits that only add, which a full catalog refuses.
	GrowsHeader = "chirpdb-grows"
)

func (m Mark) String() string { return fmt.Sprintf("%d/%d", m.Term, m.Index) }

func markIn(trailer metadata.MD) (m Mark, err error) {
	values := trailer.Get(MarkTrailer)
	if len(values) != 1 {
		return m, fmt.Errorf("the answer has %d log positions", len(values))
	}
	_, err = fmt.Sscanf(values[0], "%d/%d", &m.Term, &m.Index)
	return m, err
}

package replica

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const linkPath = "/node/replica/link"

type linkRequest struct {
	Copies []Copy `json:"copies"`
	Owner  uint64 `json:"owner"`
}

// Link durably gives each copy a second name, c.File.As(owner), and returns an error or nil for each.
// Only a missing file gives errs.NotFound.
func (s *Store) Link(ctx context.Context, copies []Copy, owner uint64) []error {
	failures, byNode := make([]error, len(copies)), map[int][]int{}
	for i, c := range copies {
		byNode[c.Node] = append(byNode[c.Node], i)
	}
	var calls sync.WaitGroup
	for node, indices := range byNode {
		calls.Go(func() {
			request := linkRequest{Owner: owner}
			for _, i := range indices {
				request.Copies = append(request.Copies, copies[i])
			}
			ctx, cancel := context.WithTimeout(ctx, hung+time.Duration(len(indices))*10*time.Millisecond)
			defer cancel()
			var outcomes []*errs.Error
			err := s.peers.Call(ctx, node, linkPath, request, &outcomes)
			for k, i := range indices {
				if err != nil || len(outcomes) != len(indices) {
					failures[i] = errs.Unavailable.Errorf("linking files on node %d: %v", node, err)
				} else if outcomes[k] != nil {
					failures[i] = outcomes[k]
				}
			}
		})
	}
	calls.Wait()
	return failures
}

func (s *Store) linkHere(_ context.Context, r linkRequest) ([]*errs.Error, error) {
	outcomes, bySegment := make([]*errs.Error, len(r.Copies)), map[int][]int{}
	for i, c := range r.Copies {
		bySegment[c.Segment] = append(bySegment[c.Segment], i)
	}
	for id, indices := range bySegment {
		names := make([]segment.Name, len(indices))
		for k, i := range indices {
			names[k] = r.Copies[i].File
		}
		seg, err := s.local(id)
		var failures []error
		if err == nil {
			failures = seg.LinkAll(names, r.Owner)
		}
		for k, i := range indices {
			if err != nil {
				outcomes[i] = errs.From(err)
			} else if failures[k] != nil {
				outcomes[i] = errs.From(failures[k])
			}
		}
	}
	return outcomes, nil
}

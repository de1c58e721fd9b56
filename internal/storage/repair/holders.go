package repair

import (
	"context"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// Only the nodes themselves know which of them have files of a group. If each shard that wants to know asked them all, every node
// would call every other. So the janitor asks, for all the groups that are wanted at one time.

const (
	holdersPath = "/node/maintain/holders"
	findPath    = "/node/maintain/find-holders"
)

// holders says where a group's files are.
type holders struct {
	// Segments has, by node, those with any of the files.
	Segments map[int][]int `json:"segments"`
	// Silent lists the nodes that did not say.
	Silent []int `json:"silent,omitempty"`
}

// findHolders has the janitor ask every node. Without a janitor, this node does.
func (rep *Repairer) findHolders(ctx context.Context, g placement.Group) (found holders) {
	if janitor, elected := rep.versions.Members.Leader(upkeep.JanitorName); elected && rep.peers.Call(ctx, janitor, findPath, g, &found) == nil {
		return found
	}
	return rep.askHolders(ctx, []placement.Group{g})[0]
}

func (rep *Repairer) findHere(ctx context.Context, g placement.Group) (holders, error) {
	return rep.searches.join(ctx, g, rep.askHolders)
}

// askHolders makes one call on every node, and returns the holders of each of some groups.
func (rep *Repairer) askHolders(ctx context.Context, groups []placement.Group) []holders {
	replies, silent := upkeep.AskAll[map[int][]int](ctx, rep.env, holdersPath, groups)
	found := make([]holders, len(groups))
	for i := range found {
		found[i] = holders{map[int][]int{}, silent}
	}
	for node, reply := range replies {
		for i, ids := range reply {
			found[i].Segments[node] = ids
		}
	}
	return found
}

// holdersHere returns this node's segments that have files of some groups, by each group's index.
func (rep *Repairer) holdersHere(_ context.Context, groups []placement.Group) (map[int][]int, error) {
	ids := map[int][]int{}
	for id := range rep.files.Local() {
		for i, g := range groups {
			if rep.env.DigestOf(upkeep.Shard{Segment: id, Group: g}).Files > 0 {
				ids[i] = append(ids[i], id)
			}
		}
	}
	return ids, nil
}

// searches runs one search at a time, for all the groups that were wanted during the last.
//
// Invariant: a caller is answered by a search that began after its call.
type searches struct {
	mu      sync.Mutex
	next    *search // nil if nobody waits
	running bool
}

type search struct {
	groups []placement.Group
	done   chan struct{} // closed once found is set
	found  []holders
}

func (s *searches) join(ctx context.Context, g placement.Group, ask func(context.Context, []placement.Group) []holders) (holders, error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &search{done: make(chan struct{})}
	}
	own, index := s.next, len(s.next.groups)
	own.groups = append(own.groups, g)
	if !s.running {
		s.running = true
		go func() {
			for due := s.take(); due != nil; due = s.take() {
				due.found = ask(context.WithoutCancel(ctx), due.groups) // each of its calls has a time limit
				close(due.done)
			}
		}()
	}
	s.mu.Unlock()
	select {
	case <-own.done:
		return own.found[index], nil
	case <-ctx.Done():
		return holders{}, ctx.Err()
	}
}

func (s *searches) take() *search {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := s.next
	s.next, s.running = nil, due != nil
	return due
}

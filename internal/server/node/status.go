package node

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// machines asks every node that has not been removed about itself.
func (s *services) machines(ctx context.Context) []api.Machine {
	nodes := slices.DeleteFunc(s.nodeList().Nodes, func(n api.Node) bool { return n.State == "removed" })
	machines := make([]api.Machine, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		m := &machines[i]
		if m.Node = node; node.Up {
			asking.Go(func() {
				m.Up = s.peers.Call(ctx, node.ID, config.StatusPath, struct{}{}, &m.Status) == nil && m.Status.Serving
			})
		}
	}
	asking.Wait()
	return machines
}

func (s *services) storageHealth(ctx context.Context) (api.StorageHealth, error) {
	storage, err := s.store.Health(ctx)
	if err == nil && storage.Migration == nil {
		storage.DrainedSegments = slices.DeleteFunc(s.store.DrainedSegments(ctx), func(segment int) bool { return s.mayHaveLog(ctx, segment) })
	}
	return storage, err
}

func (s *services) clusterStatus(c *call) (any, error) {
	jobs, err := s.jobs.List(c.ctx, api.JobFilter{Active: true})
	if err != nil {
		return nil, err
	}
	storage, err := s.storageHealth(c.ctx)
	return api.Status{Nodes: s.machines(c.ctx), Storage: storage, JobCounts: api.CountJobs(jobs)}, err
}

package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const strainPath = rpc.Prefix + "job/strain"

const (
	// The nodes are first asked after firstLook, and then each time that the job's age has doubled.
	firstLook, longestLookGap = time.Second, time.Minute
	// A job is late once it has run for lateRatio times its length on an idle cluster.
	lateRatio = 1.25
	// A node stands out if a resource is taken there for so much more of the time than on the others.
	leastExcess = 0.2
	// If none does, a resource holds up all of them if it is usually taken for this share of the time.
	leastWidespread = 0.4
)

func (s *Service) serveStrain(_ context.Context, over time.Duration) (load.Strain, error) {
	return s.Monitor.Strain(over), nil
}

// watchStrain keeps a job's Holdup up to date. It runs beside the job, which never waits for it.
// It does not wait until the job is late, since predictions allow for the slow nodes that they know of.
func (d *driver) watchStrain(ctx context.Context, started time.Time, length float64) {
	var silent *api.Holdup // it may have come back, but its share of the work was done again
	for pause := firstLook - time.Since(started); sleep.For(ctx, pause); pause = min(max(time.Since(started), firstLook), longestLookGap) {
		var nodes []int
		for node := range d.involved.Range {
			if nodes = append(nodes, node.(int)); silent == nil && !d.reachable(node.(int)) {
				silent = &api.Holdup{Node: node.(int), Resource: api.HeldBySilence, Share: 1}
			}
		}
		holdup := silent
		if holdup == nil {
			holdup = blame(d.strains(ctx, nodes, time.Since(started)), time.Since(started).Seconds() > lateRatio*length)
		}
		if holdup != nil && ctx.Err() == nil {
			d.tracker.update(func(job *api.Job) {
				if !job.State.Ended() {
					job.Holdup = holdup
				}
			})
		}
	}
}

// involve notes nodes that the job depends on. Those that hold a copy of its input or its result count, as well as its workers.
func (d *driver) involve(nodes ...int) {
	for _, node := range nodes {
		d.involved.LoadOrStore(node, nil)
	}
}

// strains leaves out the nodes that do not answer in time.
func (d *driver) strains(ctx context.Context, nodes []int, over time.Duration) map[int]load.Strain {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(32)
	strains := map[int]load.Strain{}
	for _, node := range nodes {
		calls.Go(func() error {
			var strain load.Strain
			if d.Peers.Call(ctx, node, strainPath, over, &strain) == nil {
				mu.Lock()
				defer mu.Unlock()
				strains[node] = strain
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return strains
}

// blame returns what most held up a job on some nodes, or nil if nothing shows. Every job keeps
// something busy, so unless it is late only a node with slow cores or a slow disk or link counts.
//
// A node that is short of cores or disk makes the others wait for their fetches, so the network is blamed last.
func blame(strains map[int]load.Strain, late bool) *api.Holdup {
	if len(strains) == 0 {
		return nil
	}
	nodes := slices.Sorted(maps.Keys(strains))
	at := func(node int, resource string) *api.Holdup {
		share := func(node int) float64 {
			s := strains[node]
			return map[string]float64{api.HeldByCPU: s.Starved, api.HeldByDisk: s.Disk, api.HeldByWork: s.Work, api.HeldByNetwork: s.Network}[resource]
		}
		if node < 0 {
			node = slices.MaxFunc(nodes, func(a, b int) int { return cmp.Compare(share(a), share(b)) })
		}
		h := &api.Holdup{Node: node, Resource: resource, Share: share(node)}
		var others []float64
		for _, other := range nodes {
			if other != node {
				others = append(others, share(other))
			}
		}
		if slices.Sort(others); len(others) > 0 {
			h.Usual = others[(len(others)-1)/2]
		}
		if resource == api.HeldByDisk {
			h.Segment = new(strains[node].Segment)
		}
		return h
	}
	const worst = -1
	cpu, disk, work, network := at(worst, api.HeldByCPU), at(worst, api.HeldByDisk), at(worst, api.HeldByWork), at(worst, api.HeldByNetwork)
	byExcess := func(a, b *api.Holdup) int { return cmp.Compare(a.Share-a.Usual, b.Share-b.Usual) }
	if h := slices.MaxFunc([]*api.Holdup{cpu, disk}, byExcess); h.Share-h.Usual >= leastExcess {
		return h
	}
	if node, ok := farFromMost(strains); ok && network.Usual >= leastExcess {
		return at(node, api.HeldByNetwork)
	}
	if !late {
		return nil
	}
	if h := slices.MaxFunc([]*api.Holdup{work, network}, byExcess); h.Share-h.Usual >= 2*leastExcess {
		return h
	}
	for _, h := range []*api.Holdup{cpu, disk, work, network} {
		if h.Widespread = true; h.Usual >= leastWidespread {
			return h
		}
	}
	return nil
}

// farFromMost returns the node whose replies most of the others find slow, if there is one.
func farFromMost(strains map[int]load.Strain) (node int, ok bool) {
	votes := map[int]int{}
	for _, s := range strains {
		for _, far := range s.Far {
			if _, involved := strains[far]; involved {
				if votes[far]++; votes[far] > votes[node] {
					node = far
				}
			}
		}
	}
	return node, 2*votes[node] >= len(strains)
}

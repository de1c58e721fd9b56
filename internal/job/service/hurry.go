package service

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
)

// A short job costs less to do again than a silent node takes to be found out of reach. So it turns from any
// node that is only late: its worker, its driver or the admitter. Epochs and fenced commits make that safe.
const (
	// shortJob is the most seconds that such a job takes on an idle cluster.
	shortJob = 1.0
	// hurriedEpochs bounds the drivers that it leaves for being late, which would otherwise count towards maxTakeovers.
	hurriedEpochs = 2
	// mostUnadmitted is how many jobs a node may be driving, and still start a short one without the admitter.
	mostUnadmitted = 4
)

func (r *record) isHurried() bool { return r.Length <= shortJob && r.Epoch <= hurriedEpochs }

// hurry returns the context for a job's calls.
func (r *record) hurry(ctx context.Context) context.Context { return rpc.Hurried(ctx, r.isHurried()) }

// view returns the cluster as a run of the job is to see it.
func (d *driver) view() dispatch.Cluster {
	if d.record.isHurried() {
		return hurriedView{clusterView{d.Service}}
	}
	return clusterView{d.Service}
}

// hurriedView leaves out the nodes that are late.
type hurriedView struct{ clusterView }

func (v hurriedView) Reachable(node int) bool { return v.s.Store.Files.Prompt(node) }
func (v hurriedView) Up() []int               { return slices.DeleteFunc(v.s.up(), v.s.Peers.Late) }

// mayStartAlone reports whether this node may start a job, since asking the admitter has failed so. Its successor takes over any that are running.
func (s *Service) mayStartAlone(seconds float64, failure error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	driving := 0
	for _, d := range s.mu.drivers {
		if !d.committed() {
			driving++
		}
	}
	return errors.Is(failure, rpc.ErrUnreachable) && seconds <= shortJob && driving < mostUnadmitted
}

// Package checkup gathers the evidence of health, and publishes the verdicts.
//
// The nodes form a ring that goes across the racks. Each is a witness of the next few that are live: it pings
// them, probes their links, and swaps reports with them. Every witness of a node judges it, and one of them,
// its warden, writes any change of verdict to the catalog. So a node's work does not grow with the cluster,
// no node is special, and a cluster in good health writes nothing.
package checkup

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

const (
	// roundTicks makes a round 1 s below 120 nodes, and 4 s from 360.
	roundTicks = 4
	// reportRounds is how long a neighbour's report is believed.
	reportRounds = 4
)

// Config is what a node gives its Checkup.
type Config struct {
	Members *member.View
	// Peers should serve nothing else, so that a ping never waits behind other calls on its connection.
	Peers    *rpc.Peers
	Timeouts func() timeouts.Table
	// Now gives the cluster's time of day, by which maintenance ends.
	Now func() time.Time
	// Load gives the node's load, and the share of its disks that other programs leave it.
	Load func() (_ health.Load, diskShare float64)
	// Lags gives the times of the catalog's logs. It must not wait.
	Lags func() health.Lags
	// Disks are those of the node's segments. Segments for which DiskOf gives one name share a disk.
	Disks  map[int]Disk
	DiskOf func(segment int) string
}

// Checkup is one node's part in watching the cluster's health.
type Checkup struct {
	Config
	tasks sync.WaitGroup

	mu struct {
		sync.Mutex
		disks     map[int][]time.Duration // replaced, and never changed
		probes    map[int]health.Probe
		seen      map[int]sighting
		heard     map[int]heard
		overslept []time.Duration
		distant   [health.DistantNodes]time.Duration
		// due has the verdicts that this node, as warden, has yet to see in the catalog.
		due map[int][]health.Verdict
	}
}

type heard struct {
	health.Report
	at time.Time
}

// New returns a Checkup, which should be given its Routes and be Run.
func New(config Config) *Checkup {
	c := &Checkup{Config: config}
	c.mu.seen, c.mu.heard = map[int]sighting{}, map[int]heard{}
	return c
}

func (c *Checkup) round() time.Duration { return roundTicks * c.Timeouts().Tick }

// Run works until ctx ends.
func (c *Checkup) Run(ctx context.Context) error {
	defer c.tasks.Wait()
	c.tasks.Go(func() { c.measure(ctx) })
	c.tasks.Go(func() { c.publish(ctx) })
	c.tasks.Go(func() { c.sampleDistant(ctx) })
	watches, histories := map[process]func(){}, map[int]health.History{}
	for ctx.Err() == nil {
		changed, r := c.Members.Changed(), newRing(c.Members.Ring(), c.Members.Live)
		charges := r.charges(c.Members.Self())
		c.watchOnly(ctx, charges, watches)
		maps.DeleteFunc(histories, func(node int, _ health.History) bool { return !slices.Contains(charges, node) })
		for same := true; same; {
			c.judge(r, charges, histories)
			select {
			case <-time.After(c.Timeouts().Tick):
			case <-changed:
				same = false
			case <-ctx.Done():
				return nil
			}
		}
	}
	return nil
}

// judge brings the histories of some nodes up to date, and notes which verdicts are due.
func (c *Checkup) judge(r ring, charges []int, histories map[int]health.History) {
	reports, due := c.neighbourhood(), map[int][]health.Verdict{}
	c.mu.Lock()
	distant := c.mu.distant
	c.mu.Unlock()
	for _, id := range charges {
		n, standing := c.Members.Node(id), c.Members.HealthRecord(id)
		var verdicts []health.Verdict
		histories[id], verdicts = health.Judge(histories[id], health.Evidence{
			At: monotonic.Now(), Node: id, Segments: n.Segments, Standing: standing,
			Boot: c.Members.Boot(id), Maintained: n.Maintained(c.Now), Reports: reports, Distant: distant,
		})
		if !slices.Equal(verdicts, standing.Verdicts) && r.warden(id, c.Members.Health()) == c.Members.Self() {
			due[id] = verdicts
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.due = due
}

// publish writes the verdicts that are due. It is apart from the judging, since the catalog may be what is slow.
func (c *Checkup) publish(ctx context.Context) {
	for sleep.For(ctx, c.Timeouts().Tick) {
		c.mu.Lock()
		due := c.mu.due
		c.mu.Unlock()
		for node, verdicts := range due {
			if err := c.Members.SetHealth(ctx, node, verdicts); err != nil {
				break // they stay due
			}
			for _, v := range verdicts {
				slog.Warn(v.String())
			}
			if len(verdicts) == 0 {
				slog.Info("no part of a node is now marked as slow or flapping", "of", node)
			}
		}
		if len(due) > 0 {
			sleep.For(ctx, c.round()) // for the view to show them
		}
	}
}

// report returns what this node has to tell.
func (c *Checkup) report() health.Report {
	load, _ := c.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	r := health.Report{Node: c.Members.Self(), Boot: c.Members.OwnBoot(), Load: load, Disks: c.mu.disks, Probes: c.mu.probes, Lags: c.Lags(), Seen: map[int]health.Sighting{}}
	if n := len(c.mu.overslept); n > 0 {
		r.Overslept = slices.Sorted(slices.Values(c.mu.overslept))[n/2]
	}
	for node, s := range c.mu.seen {
		if time.Since(s.probed) > probeLasts*c.round() {
			s.Probe = [2]time.Duration{}
		}
		r.Seen[node] = s.Sighting
	}
	return r
}

func (c *Checkup) hear(r health.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.heard[r.Node] = heard{r, monotonic.Now()}
}

func (c *Checkup) neighbourhood() health.Neighbourhood {
	reports := health.Neighbourhood{c.Members.Self(): c.report()}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.mu.heard, func(_ int, h heard) bool { return time.Since(h.at) > reportRounds*c.round() })
	for node, h := range c.mu.heard {
		reports[node] = h.Report
	}
	return reports
}

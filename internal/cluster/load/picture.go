package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	reportPath = rpc.Prefix + "load/report"
	// mostAsked is how many nodes are asked for their reports in each tick.
	mostAsked = 80
	// unknownAge is the Age of the stand-in for a node that has never answered.
	unknownAge = 3600
)

// Picture keeps the last report of each node. One node gathers them, and the others copy
// its picture when they need it. Its methods are safe for concurrent use.
type Picture struct {
	own    *Monitor
	peers  *rpc.Peers
	health func() *health.Picture
	relay  func() (node int, ok bool)

	mu     sync.Mutex
	nodes  map[int]*entry
	copied time.Time
	// latest counts the reports that have come here. source is how far this has copied another Picture.
	latest, source cursor
}

type entry struct {
	report  Report
	at      time.Time // of its arrival; zero if none has come
	arrival uint64    // its place among those that have come
	asked   time.Time
}

// NewPicture returns the picture seen from the monitor's node, and shows the monitor that node's calls.
func NewPicture(own *Monitor, peers *rpc.Peers) *Picture {
	peers.OnReply(own.replied)
	return &Picture{
		own: own, peers: peers, nodes: map[int]*entry{}, latest: cursor{Picture: rand.Uint64()},
		health: func() *health.Picture { return nil }, relay: func() (int, bool) { return 0, false },
	}
}

// Heed has Cached allow for the cluster's health. Call it before any other method.
func (p *Picture) Heed(latest func() *health.Picture) { p.health = latest }

// Routes lets other nodes ask for this node's report, and for its picture.
func (p *Picture) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+reportPath, rpc.JSON(func(context.Context, struct{}) (Report, error) {
		p.own.confirm()
		return p.own.Report(), nil
	}))
	mux.HandleFunc("POST "+copyPath, p.serveCopy)
}

func (p *Picture) put(reports ...Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range reports {
		e := p.entry(r.Node)
		p.latest.Arrivals++
		e.report, e.at, e.arrival = r, monotonic.Now(), p.latest.Arrivals
	}
}

func (p *Picture) entry(node int) *entry {
	if p.nodes[node] == nil {
		p.nodes[node] = &entry{}
	}
	return p.nodes[node]
}

// Gather asks the nodes that are up for their reports, in turn, until ctx ends.
func (p *Picture) Gather(ctx context.Context, up func() []int) {
	for ok := true; ok; ok = sleep.For(ctx, tick) {
		for _, node := range p.pick(up()) {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, 5*tick)
				defer cancel()
				var r Report
				if p.peers.Call(ctx, node, reportPath, struct{}{}, &r) == nil { // or else its last report ages
					p.put(r)
				}
			}()
		}
	}
}

// pick returns the nodes to ask: those that were asked longest ago.
func (p *Picture) pick(nodes []int) []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.SortStableFunc(nodes, func(a, b int) int { return p.entry(a).asked.Compare(p.entry(b).asked) })
	nodes = nodes[:min(len(nodes), mostAsked)]
	for _, node := range nodes {
		p.entry(node).asked = monotonic.Now()
	}
	return nodes
}

func (e *entry) aged() Report {
	r := e.report
	r.Age += time.Since(e.at).Seconds()
	return r
}

// Cached returns one report for each node of up, in order, without asking any.
// A node that has never answered is taken to be like this one, with a great Age.
func (p *Picture) Cached(up []int) []Report {
	own := p.own.Report()
	p.mu.Lock()
	defer p.mu.Unlock()
	unknown := own
	unknown.Age, unknown.CPU, unknown.Disk, unknown.Network = unknownAge, 1, 1, 1
	unknown.Rates, unknown.Stages, unknown.Worked, unknown.Reached = Rates{}, nil, 0, 0
	unknown.Far, unknown.FarRate = nil, 0
	unknown.MemoryUsed, unknown.Tasks, unknown.Machine, unknown.Pool = 0, 0, 0, 0
	reports := make([]Report, len(up))
	for k, node := range up {
		switch e := p.entry(node); {
		case node == own.Node:
			reports[k] = own
		case e.at.IsZero():
			reports[k] = unknown
			reports[k].Node = node
			if p.peers.SameHost(node) { // so that their free space counts once
				reports[k].Machine = own.Machine
			}
		default:
			reports[k] = e.aged()
		}
		reports[k].heed(p.health())
	}
	return reports
}

package load

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	reportPath = rpc.Prefix + "load/report"
	// deadline is how long planning waits for reports. Those that come later
	// are kept for next time.
	deadline = 20 * time.Millisecond
	// MostAsked bounds the cost of a picture on a large cluster.
	MostAsked = 80
	// mostMet is how many of them, for each of this node's cores, may need a new
	// connection. More handshakes than that would not end by the deadline.
	mostMet = 16
	// unknownAge is the Age of the stand-in for a node that has never answered.
	unknownAge = 3600
)

// Picture keeps the last report of each node. Its methods are safe for
// concurrent use.
type Picture struct {
	own   *Monitor
	peers *rpc.Peers

	mu    sync.Mutex
	nodes map[int]*entry
}

type entry struct {
	report Report
	at     time.Time // of its arrival; zero if none has come
	asking bool
}

// NewPicture returns the picture seen from the monitor's node.
func NewPicture(own *Monitor, peers *rpc.Peers) *Picture {
	return &Picture{own: own, peers: peers, nodes: map[int]*entry{}}
}

// Routes lets other nodes ask for this node's report.
func (p *Picture) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+reportPath, rpc.JSON(func(context.Context, struct{}) (Report, error) {
		p.own.confirm()
		return p.own.Report(), nil
	}))
}

// Put records a report that has just come with some other message.
func (p *Picture) Put(r Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.entry(r.Node)
	e.report, e.at = r, time.Now()
}

func (p *Picture) entry(node int) *entry {
	if p.nodes[node] == nil {
		p.nodes[node] = &entry{}
	}
	return p.nodes[node]
}

// Take asks MostAsked nodes for fresh reports, beginning with those in first,
// waits briefly, and returns Cached(up).
func (p *Picture) Take(ctx context.Context, up, first []int) []Report {
	asked := p.pick(slices.Concat(first, up), mostMet*p.own.Report().Cores)
	answers := make(chan struct{}, len(asked))
	for _, node := range asked {
		go func() {
			p.ask(ctx, node)
			answers <- struct{}{}
		}()
	}
	wait, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	p.own.confirm()
	for range asked {
		select {
		case <-answers:
		case <-wait.Done():
		}
	}
	return p.Cached(up)
}

// pick claims the nodes to ask: those whose report is older than the span that
// a new one would average over, and that nobody is asking already. Only so many
// may be strangers.
func (p *Picture) pick(nodes []int, strangers int) (asked []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	seen := map[int]bool{}
	for _, node := range nodes {
		if seen[node] = true; len(seen) > MostAsked {
			break
		}
		e := p.entry(node)
		if node == p.peers.Self() || e.asking || time.Since(e.at) <= window {
			continue
		}
		if time.Since(e.at) > rpc.IdleTimeout {
			if strangers--; strangers < 0 {
				continue
			}
		}
		e.asking, asked = true, append(asked, node)
	}
	return asked
}

func (p *Picture) ask(ctx context.Context, node int) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	var r Report
	if p.peers.Call(ctx, node, reportPath, struct{}{}, &r) == nil { // or else its last report ages
		r.Node = node
		p.Put(r)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nodes[node].asking = false
}

// Cached returns one report for each node of up, in order, without asking any.
// A node that has never answered is taken to be like this one, with a great Age.
func (p *Picture) Cached(up []int) []Report {
	own := p.own.Report()
	p.mu.Lock()
	defer p.mu.Unlock()
	unknown := own
	unknown.Age, unknown.CPU, unknown.Disk, unknown.Network = unknownAge, 1, 1, 1
	unknown.Rates, unknown.Stages, unknown.Worked = Rates{}, nil, 0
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
			reports[k] = e.report
			reports[k].Age += time.Since(e.at).Seconds()
		}
	}
	return reports
}

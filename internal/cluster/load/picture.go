package load

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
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
	reportPath  = rpc.Prefix + "load/report"
	picturePath = rpc.Prefix + "load/picture"
	// mostAsked is how many nodes are asked for their reports in each tick.
	mostAsked = 80
	// copyTimeout is how long planning waits for a copy of the picture.
	copyTimeout = 250 * time.Millisecond
	// unknownAge is the Age of the stand-in for a node that has never answered.
	unknownAge = 3600
)

// Picture keeps the last report of each node. One node gathers them, and the others copy
// its picture when they need it. Its methods are safe for concurrent use.
type Picture struct {
	own    *Monitor
	peers  *rpc.Peers
	health func() *health.Picture

	mu     sync.Mutex
	nodes  map[int]*entry
	copied time.Time
	// encoded is the picture as it was last sent to another node, at encodedAt.
	encoded   []byte
	encodedAt time.Time
}

type entry struct {
	report Report
	at     time.Time // of its arrival; zero if none has come
	asked  time.Time
}

// NewPicture returns the picture seen from the monitor's node, and shows the monitor that node's calls.
func NewPicture(own *Monitor, peers *rpc.Peers) *Picture {
	peers.OnReply(own.replied)
	return &Picture{own: own, peers: peers, health: func() *health.Picture { return nil }, nodes: map[int]*entry{}}
}

// Heed has Cached allow for the cluster's health. Call it before any other method.
func (p *Picture) Heed(latest func() *health.Picture) { p.health = latest }

// Routes lets other nodes ask for this node's report, and for its picture.
func (p *Picture) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+reportPath, rpc.JSON(func(context.Context, struct{}) (Report, error) {
		p.own.confirm()
		return p.own.Report(), nil
	}))
	mux.HandleFunc("GET "+picturePath, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(p.encode()) // or the caller has gone
	})
}

func (p *Picture) put(reports ...Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range reports {
		e := p.entry(r.Node)
		e.report, e.at = r, monotonic.Now()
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

// encode returns all the reports that have come. Only the medians of their Stages are
// used, so a sample of those is enough.
func (p *Picture) encode() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.encodedAt) < window {
		return p.encoded
	}
	var reports []Report
	sampled := 0
	for _, e := range p.nodes {
		if r := e.aged(); !e.at.IsZero() {
			if sampled += min(1, len(r.Stages)); sampled > mostAsked {
				r.Stages = nil
			}
			reports = append(reports, r)
		}
	}
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(reports) // plain numbers, into memory
	p.encoded, p.encodedAt = encoded.Bytes(), monotonic.Now()
	return p.encoded
}

func (e *entry) aged() Report {
	r := e.report
	r.Age += time.Since(e.at).Seconds()
	return r
}

// Copy takes the picture of the node that gathers, unless it has just done so. If that
// node does not answer, the reports age.
func (p *Picture) Copy(ctx context.Context, from int) {
	p.mu.Lock()
	fresh := time.Since(p.copied) < tick
	p.mu.Unlock()
	if fresh || from == p.peers.Self() {
		return
	}
	asking, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if reply, err := p.peers.Do(asking, from, http.MethodGet, picturePath); err == nil {
		defer reply.Close()
		var reports []Report
		if text, err := io.ReadAll(reply); err == nil && gob.NewDecoder(bytes.NewReader(text)).Decode(&reports) == nil {
			p.put(reports...)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() == nil { // a caller that has left must not keep the picture from the next
		p.copied = monotonic.Now()
	}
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

package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	// A batch lags once it has taken lagFactor times as long as is usual at other nodes, and at least leastLag.
	// That is longer than a node waits for a slow holder of a copy, which would hold the batch up at any node.
	lagFactor = 4
	leastLag  = 5 * time.Second
	lagCheck  = leastLag / 20
	// A node at which a batch has lagged gets no more for shunFactor times as long as that batch had taken.
	shunFactor = 10
	// overhead is the fixed cost of a batch, as bytes.
	overhead = 256 << 10
	// mostParts bounds the parts that all of a client's reads and dumps receive at once.
	// More would only share the link, so that no read ended until nearly all did.
	mostParts = 64
)

var errLagging = errors.New("other nodes take batches much sooner")

// pace compares the nodes that an ingest or a load sends batches to. A batch has no time limit, since the slow link may be
// the client's own. But then all nodes are slow alike. So a batch is taken from a node only if others are much quicker.
// That is for the way from the client to a node, which the cluster's own picture of health can't see.
// The parts of reads and dumps are compared in the same way. The Python client's pace.py has the same rule.
type pace struct {
	client *Client
	parts  *semaphore.Weighted
	times  hedge.Times

	mu    sync.Mutex
	nodes map[int]*nodePace
}

type nodePace struct {
	sending      map[*attempt]bool
	cost         float64   // of the latest batch that it saved; infinite if there is none, or one has lagged since
	saved        time.Time // when that was
	shunnedUntil time.Time
}

// attempt is a batch on its way to one node.
type attempt struct {
	node  int
	size  int64
	moves int // how often the batch has lagged. Each doubles the time that it gets, so one that is slow at every node arrives.
	began time.Time
}

// cost returns the seconds that the attempt has taken for each byte.
func (a *attempt) cost() float64 { return time.Since(a.began).Seconds() / float64(a.size+overhead) }

func newPace(c *Client) *pace {
	return &pace{client: c, parts: semaphore.NewWeighted(mostParts), nodes: map[int]*nodePace{}}
}

// deliver sends a batch to the best node, and through another if it lags there.
func (p *pace) deliver(ctx context.Context, best int, size int64, send func(ctx context.Context, node int) error) error {
	return p.retry(ctx, lasting, best, size, send)
}

// receive has take read a reply of about some size from the best node, and from another if it lags there. The wait
// before the reply counts, since a node may first fetch rows over its slow link. A small reply says nothing of a link's speed.
func (p *pace) receive(ctx context.Context, best int, size int64, path string, take func(*rpc.Reply) error) error {
	fetch := func(ctx context.Context, node int) error {
		return p.client.hedged(ctx, node, p.usual(size), exchange{http.MethodGet, path, nil, take})
	}
	if size <= overhead {
		return p.client.retry(ctx, reading, p.route(best), func(node int) error {
			return p.timed(size, func() error { return fetch(ctx, node) })
		})
	}
	return p.inTurn(ctx, best, size, fetch)
}

// usual returns when a transfer of some size is late, or zero if that is not yet known.
func (p *pace) usual(size int64) time.Duration { return p.times.Late(size, leastHedge, 0) }

func (p *pace) timed(size int64, transfer func() error) error {
	began := time.Now()
	err := transfer()
	if err == nil {
		p.times.Note(size, time.Since(began))
	}
	return err
}

// inTurn fetches a part once it is among the first mostParts. The wait does not count as a node's lag.
func (p *pace) inTurn(ctx context.Context, best int, size int64, fetch func(ctx context.Context, node int) error) error {
	if err := p.parts.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.parts.Release(1)
	return p.retry(ctx, reading, best, size, fetch)
}

// retry is the client's, but begins again at another node each time that an attempt lags.
func (p *pace) retry(ctx context.Context, limits retryLimits, best int, size int64, send func(ctx context.Context, node int) error) error {
	for moves := 0; ; moves++ {
		err := p.client.retry(ctx, limits, p.route(best), func(node int) error {
			return p.watch(ctx, &attempt{node, size, moves, time.Now()}, send)
		})
		if !errors.Is(err, errLagging) {
			return err
		}
	}
}

// route returns the best node, or another if that is shunned.
func (p *pace) route(best int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if shunned := p.shunned(); len(shunned) > 0 {
		return p.client.choose(best, shunned)
	}
	return best
}

func (p *pace) shunned() map[int]bool {
	shunned, now := map[int]bool{}, time.Now()
	for node, n := range p.nodes {
		if now.Before(n.shunnedUntil) {
			shunned[node] = true
		}
	}
	return shunned
}

// watch runs send, and ends it with errLagging if it lags, or if the cluster finds its node unsound.
func (p *pace) watch(ctx context.Context, a *attempt, send func(ctx context.Context, node int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p.begin(a)
	sound := !p.client.peers.unsound(a.node)
	go func() {
		for sleep.For(ctx, lagCheck) {
			// A node that was chosen in spite of its health was the best there was.
			if sound && a.moves == 0 && p.client.peers.unsound(a.node) || time.Since(a.began) >= leastLag<<a.moves && p.giveUp(a) {
				cancel(errLagging)
			}
		}
	}()
	err := p.timed(a.size, func() error { return send(ctx, a.node) })
	if p.end(a, err == nil); err != nil && errors.Is(context.Cause(ctx), errLagging) {
		return errLagging
	}
	return err
}

func (p *pace) begin(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nodes[a.node] == nil {
		p.nodes[a.node] = &nodePace{sending: map[*attempt]bool{}, cost: math.Inf(1)}
	}
	p.nodes[a.node].sending[a] = true
}

func (p *pace) end(a *attempt, saved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.nodes[a.node]
	if delete(n.sending, a); saved {
		n.cost, n.saved = a.cost(), time.Now()
	}
}

// giveUp reports whether an attempt lags and has somewhere else to go, and if so shuns its node.
func (p *pace) giveUp(a *attempt) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	avoid := p.shunned()
	if others := p.others(a); len(others) > 0 {
		if median := others[(len(others)-1)/2]; a.cost() < math.Ldexp(lagFactor*median, a.moves) {
			return false
		}
	} else if avoid[a.node] { // no other node has been tried, and one batch has been moved to find out
		return false
	}
	if avoid[a.node] = true; avoid[p.client.choose(a.node, avoid)] {
		return false
	}
	n := p.nodes[a.node]
	n.cost, n.shunnedUntil = math.Inf(1), time.Now().Add(shunFactor*time.Since(a.began))
	return true
}

// others returns the costs at the other nodes, in order. A batch that is still on its way counts, since the first to
// arrive over a shared link are the lucky ones. Nodes that have been idle since the attempt began count only if all have.
func (p *pace) others(a *attempt) []float64 {
	var active, idle []float64
	for node, n := range p.nodes {
		cost := n.cost
		for other := range n.sending {
			cost = max(cost, other.cost())
		}
		switch {
		case node == a.node:
		case len(n.sending) > 0 || n.saved.After(a.began):
			active = append(active, cost)
		default:
			idle = append(idle, cost)
		}
	}
	if active == nil {
		active = idle
	}
	slices.Sort(active)
	return active
}

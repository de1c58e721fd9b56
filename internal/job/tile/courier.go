package tile

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// fullErrand is the size past which a request gains nothing by taking in more,
// and would only make one task wait for another's bytes.
const fullErrand = 1 << 20

// Courier fetches tiles for all of one run's tasks on a node.
//
// On a wide job each task needs a little from every node, and a request costs
// as much as 150 KB of tiles. So only a few requests are open at once, and
// those that wait their turn take in the needs of later tasks.
type Courier struct {
	store *Store
	peers *rpc.Peers
	run   string
	lanes int

	mu struct {
		sync.Mutex
		waiting  []*errand       // oldest first
		joinable map[int]*errand // by holder: the newest that is waiting
		open     int
	}
}

// errand is one request to a holder. The courier's lock guards it.
type errand struct {
	holder int
	query  query
	bytes  int64      // expected
	wants  []*request // one for each of the query's tiles, once it has begun
	began  time.Time
	cancel context.CancelFunc
}

// request is one task's side of its errands.
type request struct {
	tile    int
	answers chan answer // with room for all
	gone    bool        // guarded by the courier's lock
}

type answer struct {
	*errand
	tiles *Tiles
	err   error
}

// NewCourier returns a courier for a node that runs this many tasks at once.
func NewCourier(store *Store, peers *rpc.Peers, run string, slots int) *Courier {
	// A silent holder may take a lane from each task, and must leave some.
	c := &Courier{store: store, peers: peers, run: run, lanes: slots + 10}
	c.mu.joinable = map[int]*errand{}
	return c
}

// enqueue adds a request to a waiting errand for the same tasks' tiles, or to a
// new one. Those that share an errand so share its fate. The lock is held.
func (c *Courier) enqueue(r *request, holder, stage int, tasks []int, bytes int64) *errand {
	e := c.mu.joinable[holder]
	if e == nil || e.bytes >= fullErrand || e.query.Stage != stage || !slices.Equal(e.query.Tasks, tasks) {
		e = &errand{holder: holder, query: query{Run: c.run, Stage: stage, Tasks: tasks}}
		c.mu.waiting, c.mu.joinable[holder] = append(c.mu.waiting, e), e
	}
	e.wants, e.bytes = append(e.wants, r), e.bytes+bytes
	return e
}

// dispatch begins errands while there are lanes for them. The lock is held.
func (c *Courier) dispatch() {
	for c.mu.open < c.lanes && len(c.mu.waiting) > 0 {
		e := c.mu.waiting[0]
		if c.mu.waiting = c.mu.waiting[1:]; c.mu.joinable[e.holder] == e {
			delete(c.mu.joinable, e.holder)
		}
		if e.wants = slices.DeleteFunc(e.wants, func(r *request) bool { return r.gone }); len(e.wants) == 0 {
			continue
		}
		for _, r := range e.wants {
			e.query.Tiles = append(e.query.Tiles, r.tile)
		}
		ctx, cancel := context.WithCancel(context.Background())
		e.began, e.cancel = time.Now(), cancel
		c.mu.open++
		go c.carry(ctx, e)
	}
}

func (c *Courier) carry(ctx context.Context, e *errand) {
	defer e.cancel()
	got, err := c.store.request(ctx, c.peers, e.holder, e.query)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, r := range e.wants {
		switch {
		case err != nil:
			r.answers <- answer{errand: e, err: err}
		case r.gone:
			got[i].Release()
		default:
			r.answers <- answer{errand: e, tiles: got[i]}
		}
	}
	c.mu.open--
	c.dispatch()
}

// abandon ends a request, and those of its errands that nobody else wants.
func (c *Courier) abandon(r *request, errands map[*errand]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r.gone = true
	for e := range errands {
		if e.cancel != nil && !slices.ContainsFunc(e.wants, func(r *request) bool { return !r.gone }) {
			e.cancel()
		}
	}
	for len(r.answers) > 0 {
		if a := <-r.answers; a.err == nil {
			a.tiles.Release()
		}
	}
}

// pace returns the time that an errand has taken so far for each of its tiles.
func (e *errand) pace() time.Duration {
	return time.Since(e.began) / time.Duration(len(e.query.Tiles)*len(e.query.Tasks))
}

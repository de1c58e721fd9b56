package tile

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// fullBatch is the size past which a request gains nothing by taking in more,
// and would only make one task wait for another's bytes.
const fullBatch = 1 << 20

// Fetcher fetches tiles for all of one run's tasks on a node.
//
// On a wide job each task needs a little from every node, and a request costs
// as much as 150 KB of tiles. So only a few requests are open at once, and
// those that wait their turn take in the needs of later tasks.
type Fetcher struct {
	store    *Store
	peers    *rpc.Peers
	run      string
	mostOpen int

	mu struct {
		sync.Mutex
		waiting  []*batch       // oldest first
		joinable map[int]*batch // by holder: the newest that is waiting
		open     int
	}
}

// batch is one request to a holder. The fetcher's lock guards it.
type batch struct {
	holder int
	bytes  int64 // expected
	wants  []*want
	due    time.Time
	began  time.Time
	cancel context.CancelFunc
}

// want is what one task needs of one holder.
type want struct {
	holder  int
	parts   []flow.Part
	places  []int      // of the parts, among all that the task asked for
	answers chan *want // shared by the task's wants, with room for all

	// Guarded by the fetcher's lock.
	batch     *batch
	abandoned bool

	// The answer.
	tiles *Tiles
	err   error
}

// NewFetcher returns a fetcher for a node that runs this many tasks at once.
func NewFetcher(store *Store, peers *rpc.Peers, run string, slots int) *Fetcher {
	// A silent holder may take a request from each task, and must leave some.
	f := &Fetcher{store: store, peers: peers, run: run, mostOpen: slots + 10}
	f.mu.joinable = map[int]*batch{}
	return f
}

// enqueue adds each want to a waiting batch for its holder, or to a new one.
func (f *Fetcher) enqueue(wants []*want, due time.Time, bytesAPart int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range wants {
		b := f.mu.joinable[w.holder]
		if b == nil || b.bytes >= fullBatch {
			b = &batch{holder: w.holder, due: due}
			f.mu.waiting, f.mu.joinable[w.holder] = append(f.mu.waiting, b), b
		}
		w.batch, b.wants, b.bytes = b, append(b.wants, w), b.bytes+bytesAPart*int64(len(w.parts))
	}
	f.dispatch()
}

// dispatch begins batches while few enough are open. The lock is held.
func (f *Fetcher) dispatch() {
	for f.mu.open < f.mostOpen && len(f.mu.waiting) > 0 {
		b := f.mu.waiting[0]
		if f.mu.waiting = f.mu.waiting[1:]; f.mu.joinable[b.holder] == b {
			delete(f.mu.joinable, b.holder)
		}
		if b.wants = slices.DeleteFunc(b.wants, func(w *want) bool { return w.abandoned }); len(b.wants) == 0 {
			continue
		}
		ctx, cancel := context.WithCancel(priority.WithDue(context.Background(), b.due))
		b.began, b.cancel = monotonic.Now(), cancel
		f.mu.open++
		go f.send(ctx, b)
	}
}

func (f *Fetcher) send(ctx context.Context, b *batch) {
	defer b.cancel()
	answered := 0
	err := f.request(ctx, b, func(tiles *Tiles, err error) {
		f.answer(b.wants[answered], tiles, err)
		answered++
	})
	for _, w := range b.wants[answered:] {
		f.answer(w, nil, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mu.open--
	f.dispatch()
}

func (f *Fetcher) answer(w *want, tiles *Tiles, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.abandoned {
		tiles.Release()
		return
	}
	w.tiles, w.err = tiles, err
	w.answers <- w
}

// abandon gives up a task's wants, and ends the batches that nobody else waits for.
func (f *Fetcher) abandon(wants []*want) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range wants {
		w.abandoned = true
		w.tiles.Release()
		if b := w.batch; b.cancel != nil && !slices.ContainsFunc(b.wants, func(w *want) bool { return !w.abandoned }) {
			b.cancel()
		}
	}
}

package worker

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/subbands"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// A node's digests take one part in digestShare of its budget at most, and one of them as much of that.
	digestShare = 64
	// digestOverhead is about what one takes beside its data and the name of its rows.
	digestOverhead = 256
	// digestLasts is how long one is kept unused. A night's recordings may wait for days.
	digestLasts = 7 * 24 * time.Hour
)

// digests is a node's memory for flow.Memo. Only a task that may read the rows can name their digest.
type digests struct {
	budget int64

	mu    sync.Mutex
	byKey map[digestKey]*list.Element
	order list.List // of *digest, the last used last
	bytes int64
}

type digestKey struct {
	rows string // see nameRows
	kind any
}

type digest struct {
	digestKey
	data []byte
	sum  uint64
	used time.Time
}

func (d *digest) size() int64 { return int64(len(d.data) + len(d.rows) + digestOverhead) }

// get returns a digest, or nil if there is none or it is damaged.
func (c *digests) get(key digestKey, now time.Time) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return nil
	}
	d := e.Value.(*digest)
	if xxh3.Hash(d.data) != d.sum {
		c.remove(e)
		return nil
	}
	d.used = now
	c.order.MoveToBack(e)
	return d.data
}

func (c *digests) put(key digestKey, data []byte, now time.Time) {
	d := &digest{key, data, xxh3.Hash(data), now}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[key] != nil || d.size() > c.budget/digestShare {
		return
	}
	c.byKey[key], c.bytes = c.order.PushBack(d), c.bytes+d.size()
	for c.bytes > c.budget {
		c.remove(c.order.Front())
	}
}

// expire forgets those that have gone unused for digestLasts.
func (c *digests) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for e := c.order.Front(); e != nil && now.Sub(e.Value.(*digest).used) > digestLasts; e = c.order.Front() {
		c.remove(e)
	}
}

func (c *digests) remove(e *list.Element) {
	d := c.order.Remove(e).(*digest)
	delete(c.byKey, d.digestKey)
	c.bytes -= d.size()
}

// nameRows describes all that decides what a read of a version's pieces gives. Invariant: reads with the same name give
// the same samples, since a file's name is never used for other bytes.
func nameRows(ref signal.Ref, coding signal.Coding, box signal.Box, pieces iter.Seq2[*replica.Piece, int64]) string {
	var name strings.Builder
	fmt.Fprint(&name, ref, coding, box)
	for piece := range pieces {
		file := piece.Copies[0].File
		if len(piece.Spare) > 0 { // which is what it was called before it was sealed
			file = piece.Spare[0].File
		}
		fmt.Fprint(&name, file, piece.Sum, piece.Box)
	}
	return name.String()
}

// Ingested remembers the digest of a piece that has just been saved, so that the recording's first job need not read it for that.
func (w *Worker) Ingested(ref signal.Ref, coding signal.Coding, piece *replica.Piece, rows []byte) {
	if len(piece.Gaps) > 0 || !w.stores(piece) {
		return
	}
	if kind, data := subbands.Digest(coding, piece.Box, rows); data != nil {
		name := nameRows(ref, coding, piece.Box, func(yield func(*replica.Piece, int64) bool) { yield(piece, 0) })
		w.digests.put(digestKey{name, kind}, data, monotonic.Now())
	}
}

// recall finishes those of a new run's tasks whose digests this node has, so that the driver never orders them.
func (w *Worker) recall(ctx context.Context, r *run) {
	for i, stage := range r.stages {
		for index := 0; stage.Digests && r.saved == nil && index < stage.Tasks; index++ {
			id := flow.Task{Stage: i, Index: index}
			t := &task{worker: w, run: r, order: Order{Task: id}, report: Report{Task: id}, recalling: true}
			if !slices.ContainsFunc(r.program.Reads(id), t.mayRemember) || len(r.program.Needs(id)) > 0 || t.execute(ctx) != nil {
				continue
			}
			w.tiles.Put(r.String(), id, 0, t.kept)
			w.mu.Lock()
			r.done[id] = t.report
			w.mu.Unlock()
		}
	}
}

// mayRemember reports whether the node is near some rows, or stores them while the job reads them from caches.
func (t *task) mayRemember(read flow.Read) bool {
	for piece := range t.run.problem.overlaps(read) {
		if t.worker.stores(piece) {
			return true
		}
	}
	return t.isLocal(read)
}

func (w *Worker) stores(piece *replica.Piece) bool {
	return slices.ContainsFunc(piece.Copies, func(c replica.Copy) bool { return c.Node == w.Peers.Self() })
}

// errNoDigest ends a task that was only to be recalled.
var errNoDigest = errors.New("the node has no digest of these rows")

// Digest implements flow.Memo. A task that was ordered always computes, since its time is taken to show its node's speed.
func (t *task) Digest(rows []flow.Read, kind any, digests [][]byte, compute func() error) error {
	p := t.run.problem
	if p.Listed[rows[0].Input].Scale > 1 { // only a sample of the pieces is known
		return compute()
	}
	if !t.recalling {
		if err := compute(); err != nil {
			return err
		} else if t.vouch == nil {
			return nil
		}
		if vouched, err := t.vouch(); !vouched { // a digest would outlast the repair of a wrong copy
			return err
		}
	}
	for i, read := range rows {
		input := p.Inputs[read.Input]
		key := digestKey{nameRows(input.Ref(), input.Coding, read.Box, p.overlaps(read)), kind}
		if !t.recalling {
			t.worker.digests.put(key, slices.Clone(digests[i]), monotonic.Now())
		} else if copy(digests[i], t.worker.digests.get(key, monotonic.Now())) < len(digests[i]) {
			return errNoDigest
		}
	}
	return nil
}

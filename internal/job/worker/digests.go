package worker

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// A node's digests take one part in digestShare of its budget at most, and one of them as much of that.
	digestShare = 64
	// digestOverhead is about what one takes beside its data and the name of its rows.
	digestOverhead = 256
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

// expire forgets those that have gone unused for as long as cached rows last.
func (c *digests) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for e := c.order.Front(); e != nil && now.Sub(e.Value.(*digest).used) > replica.CacheLasts; e = c.order.Front() {
		c.remove(e)
	}
}

func (c *digests) remove(e *list.Element) {
	d := c.order.Remove(e).(*digest)
	delete(c.byKey, d.digestKey)
	c.bytes -= d.size()
}

// nameRows describes all that decides what a read gives. Invariant: reads with the same name give the same samples,
// since a file's name is never used for other bytes.
func (p *Problem) nameRows(read flow.Read) string {
	var name strings.Builder
	fmt.Fprintf(&name, "%s %#v %#v", p.Inputs[read.Input].Ref(), p.Inputs[read.Input].Coding, read.Box)
	for piece := range p.overlaps(read) {
		fmt.Fprintf(&name, " %#v %x %#v %#v", piece.Copies[0].File, piece.Sum, piece.Box, piece.Gaps)
	}
	return name.String()
}

// recall finishes those of a new run's tasks whose digests this node has, so that the driver never orders them.
func (w *Worker) recall(ctx context.Context, r *run) {
	for i, stage := range r.stages {
		for index := 0; stage.Digests && r.saved == nil && index < stage.Tasks; index++ {
			id := flow.Task{Stage: i, Index: index}
			t := &task{worker: w, run: r, order: Order{Task: id}, report: Report{Task: id}, recalling: true}
			if !slices.ContainsFunc(r.program.Reads(id), t.isLocal) || len(r.program.Needs(id)) > 0 || t.execute(ctx) != nil {
				continue
			}
			w.tiles.Put(r.String(), id, 0, t.kept)
			w.mu.Lock()
			r.done[id] = t.report
			w.mu.Unlock()
		}
	}
}

// errNoDigest ends a task that was only to be recalled.
var errNoDigest = errors.New("the node has no digest of these rows")

// Digest implements flow.Memo. A task that was ordered always computes, since its time is taken to show its node's speed.
func (t *task) Digest(rows flow.Read, kind any, parts [][]byte, compute func() error) error {
	if t.run.problem.Listed[rows.Input].Scale > 1 { // only a sample of the pieces is known
		return compute()
	}
	key := digestKey{t.run.problem.nameRows(rows), kind}
	if t.recalling {
		data := t.worker.digests.get(key, monotonic.Now())
		if data == nil {
			return errNoDigest
		}
		for _, part := range parts {
			data = data[copy(part, data):]
		}
		return nil
	}
	if err := compute(); err != nil {
		return err
	}
	t.worker.digests.put(key, slices.Concat(parts...), monotonic.Now())
	return nil
}

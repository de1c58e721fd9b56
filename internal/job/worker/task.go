package worker

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/job/tile"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// task is the flow.Env of one attempt.
type task struct {
	worker *Worker
	run    *run
	order  Order
	// recalling says that it is only to give what the node remembers, and may read nothing.
	recalling bool
	// vouch is set in a stage of digests. It reports whether all that the task has read has passed its checksums.
	vouch func() (bool, error)

	report   Report
	kept     *tile.Set
	declared []declared
	release  []func() // of scratch and fetched tiles
	streams  []*replica.Writer
	wire     atomic.Int64
	offCore  func() // nil unless the task is computing
	finished bool   // it has only its streams to wait for, and so needs no core again
	slowRead bool   // its last local read was not quick
	raise    func() // gives its thread back the priority of the rest
	unseat   func() // lets that thread run on any processor again
	computed time.Duration
	// tookCore is when it last got a core, by the wall and by its thread's clock.
	tookCore   time.Time
	tookCoreAt time.Duration
	// onCore and onDisk are its shares of the run's demands, and endTurn ends that for the core it has.
	onCore, onDisk atomic.Int64
	endTurn        func()

	doing      activity
	doingSince time.Time
	spent      api.Spent // before then
}

// execute runs the task. A panic in a program fails one job, not the node.
func (t *task) execute(ctx context.Context) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a task panicked", "job", t.run.Job, "task", t.order.Task, "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("task %d of stage %d panicked on node %d: %v", t.order.Task.Index, t.order.Task.Stage, t.worker.Peers.Self(), cause)
		}
		t.leaveCore()
		t.Free()
		for _, w := range t.streams {
			w.Abort()
		}
		if err != nil && t.kept != nil {
			t.kept.Discard()
		}
	}()
	// A task with inputs queues for a core only once it has the first, which so arrives while others compute.
	if program := t.run.program; len(program.Needs(t.order.Task)) == 0 && len(program.Reads(t.order.Task)) == 0 {
		if err := t.takeCore(ctx); err != nil {
			return err
		}
	}
	if t.run.stages[t.order.Task.Stage].Digests && !t.recalling {
		var witness *replica.Witness
		ctx, witness = replica.WithWitness(ctx)
		t.vouch = func() (bool, error) { return witness.Verdict(ctx, t.worker.Store.Files) }
	}
	t.report.Proof, err = t.run.program.Run(rpc.Metered(ctx, &t.wire), t.order.Task, t)
	t.report.Wire = t.wire.Load()
	return err
}

// Scratch implements flow.Env.
func (t *task) Scratch(bytes int) []byte {
	buffer := memory.Get(bytes)
	t.release = append(t.release, buffer.Release)
	return buffer.Bytes
}

// Free implements flow.Env.
func (t *task) Free() {
	for _, release := range t.release {
		release()
	}
	t.release, t.declared = nil, nil
}

// Keep implements flow.Env.
func (t *task) Keep(sizes []int) (tiles [][]byte) {
	t.kept, tiles = tile.NewSet(sizes)
	return tiles
}

// Stream implements flow.Env.
func (t *task) Stream(ctx context.Context, result int, box signal.Box, form packed.Form) (flow.Writer, error) {
	size := form.BoxBytes(box)
	w, err := t.worker.Store.Files.StreamPiece(ctx, t.run.writer, box, size, t.hints())
	if err != nil {
		return nil, err
	}
	t.streams = append(t.streams, w)
	packer := form.NewWriter(w, box)
	packer.Compared = t.run.stages[t.order.Task.Stage].Twins
	return writer{packer, func() error {
		t.finished = true
		return t.store(ctx, result, box, nil, size, w.Close)
	}}, nil
}

type writer struct {
	*packed.Writer
	store func() error
}

func (w writer) Close() error { return w.store() }

func (t *task) callDriver(ctx context.Context, path string, in, out any) error {
	w := t.worker
	w.mu.Lock()
	driver := t.run.driver
	w.mu.Unlock()
	return w.Peers.Call(ctx, driver, path, in, out)
}

// Store implements flow.Env.
func (t *task) Store(ctx context.Context, result int, box signal.Box, data []byte) error {
	return t.store(ctx, result, box, data, int64(len(data)), func() (replica.Piece, error) {
		return t.worker.Store.Files.WritePiece(ctx, t.run.writer, box, data, t.hints())
	})
}

func (t *task) hints() replica.Hints {
	return replica.Hints{
		Avoid: t.order.Avoid, Alone: t.run.stages[t.order.Task.Stage].Twins,
		Local: func() func(int64) {
			endWrite, endDemand := t.worker.Monitor.Begin(load.Write), t.run.disks.begin(&t.onDisk)
			return func(bytes int64) {
				endWrite(bytes)
				endDemand()
			}
		},
	}
}

// store waits for write to make a piece durable, and reports it.
func (t *task) store(ctx context.Context, result int, box signal.Box, data []byte, size int64, write func() (replica.Piece, error)) error {
	return t.transfer(ctx, storing, func() error {
		gaps, err := t.run.problem.gapsOf(ctx, result, box, data)
		if err != nil {
			return err
		}
		if !t.hints().Alone {
			defer t.worker.Monitor.Begin(load.Store)(size)
		}
		piece, err := write()
		t.report.Stored = append(t.report.Stored, Stored{result, piece, manifest.PackGaps(gaps)})
		return err
	})
}

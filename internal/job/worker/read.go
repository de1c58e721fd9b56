package worker

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// declared is one of a task's Reads. If its rows are on other nodes and the task takes
// them a little at a time, they are all read at once, to wait for one round trip only.
type declared struct {
	flow.Read
	local bool
	rows  []byte
}

func (d *declared) contains(r flow.Read) bool {
	outer, inner := d.Box, r.Box
	return d.Input == r.Input && outer.Stride == 0 && inner.Stride == 0 && outer.From <= inner.From && inner.To <= outer.To &&
		outer.Stream <= inner.Stream && inner.Stream+inner.Streams <= outer.Stream+outer.Streams
}

func (t *task) isLocal(r flow.Read) bool {
	return slices.Contains(t.run.problem.Near(r), t.worker.Peers.Self())
}

// Read implements flow.Env.
func (t *task) Read(ctx context.Context, r flow.Read, dst []byte) error {
	if t.recalling {
		return errNoDigest
	}
	if t.declared == nil {
		for _, read := range t.run.program.Reads(t.order.Task) {
			t.declared = append(t.declared, declared{Read: read, local: t.isLocal(read)})
		}
	}
	i := slices.IndexFunc(t.declared, func(d declared) bool { return d.Read == r || d.contains(r) })
	if i < 0 {
		return t.read(ctx, r, t.isLocal(r), dst)
	}
	d, coding := &t.declared[i], t.run.problem.Inputs[r.Input].Coding.Plain()
	if size := coding.BoxBytes(d.Box); d.rows == nil {
		if d.local || d.Read == r || t.run.frugal || !t.roomAhead(size) {
			return t.read(ctx, r, d.local, dst)
		}
		rows := t.Scratch(int(size))
		if err := t.read(ctx, d.Read, false, rows); err != nil {
			return err
		}
		d.rows = rows
	}
	signal.Copy(dst, r.Box, d.rows, d.Box, coding.Bytes(1))
	return nil
}

// roomAhead reports whether so many more bytes can be read ahead within the node's budget. What
// the task's stage has not allowed for is borrowed until the task ends.
func (t *task) roomAhead(size int64) bool {
	w, allowed := t.worker, t.run.stages[t.order.Task.Stage].Ahead
	for _, d := range t.declared {
		allowed -= int64(len(d.rows))
	}
	if size <= allowed {
		return true
	}
	repay, ok := w.gate.borrow(size - max(allowed, 0))
	if !ok {
		return false
	}
	_, running := w.gate.usage()
	if w.tiles.Resident() > w.Memory-running { // it is not worth a spill
		repay()
		return false
	}
	t.release = append(t.release, repay)
	return true
}

func (t *task) read(ctx context.Context, r flow.Read, local bool, dst []byte) error {
	input, homes := t.run.problem.Inputs[r.Input], t.run.problem.Homes
	if r.Input > 0 {
		homes = replica.Homes{Keep: homes.Keep}
	}
	bytes := input.Coding.BoxBytes(r.Box)
	read := func() error {
		if local {
			defer t.run.disks.begin(&t.onDisk)()
		}
		if !local {
			end, before := t.worker.Monitor.Begin(load.Fetch), t.wire.Load()
			defer func() { end(min(bytes, t.wire.Load()-before)) }() // some of the rows may be here
		} else if t.run.stages[t.order.Task.Stage].AtData && !homes.Any() { // other reads don't press the disk
			defer t.worker.Monitor.Begin(load.Read)(bytes)
		}
		if err := input.Read(replica.Through(replica.Avoiding(ctx, t.order.Avoid), homes), r.Box, dst); err != nil {
			return err
		}
		return t.run.problem.watchForFill(ctx, r, dst)
	}
	if local {
		return t.readLocally(ctx, len(dst), read)
	}
	return t.transfer(ctx, reading, read)
}

package query

import (
	"context"
	"reflect"

	"github.com/ncruces/go-sqlite3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const (
	// maxEngineMemory is what the engine may take for one run, to sort, group and join.
	maxEngineMemory = 256 << 20
	// MaxMemory adds what a run holds outside the engine: aggregates, its tables' buffers, and the row on its way out.
	MaxMemory = maxEngineMemory + 64<<20
	// MemoryStep is what a run has without asking, and the unit in which it asks for more.
	MemoryStep = 4 << 20
)

var errOutOfMemory = pg.OutOfMemory.Errorf("the query needs over %d MiB to sort, group or join: narrow it, or add a LIMIT", maxEngineMemory>>20)

// Grow lets a run have more memory until it ends. It may wait for some, and an error ends the run.
type Grow func(bytes int64) error

// meter counts a run's memory.
type meter struct {
	grow Grow
	// engine is the engine's whole heap, as a slice that lengthens as it is used.
	engine reflect.Value
	// outside is what the run holds on Go's heap, and granted is what it may have in all.
	outside, granted int64
}

// heapOf finds an engine's memory, whose size the library does not export.
func heapOf(conn *sqlite3.Conn) reflect.Value {
	return reflect.ValueOf(conn).Elem().FieldByName("wrp").Elem().FieldByName("Buf")
}

// hold counts more bytes outside the engine, or fewer, and gets a grant for all that the run has.
func (m *meter) hold(bytes int64) error {
	m.outside += bytes
	used := m.outside + int64(m.engine.Len())
	if used <= m.granted || bytes < 0 {
		return nil
	} else if used > MaxMemory {
		return errOutOfMemory
	}
	more := (used - m.granted + MemoryStep - 1) / MemoryStep * MemoryStep
	if err := m.grow(more); err != nil {
		return err
	}
	m.granted += more
	return nil
}

// SizeOf returns about what it costs to keep a value. That is twice its bytes, since the heap
// grows to twice what is kept before it is collected.
func SizeOf(value any) int64 {
	const boxed = 48
	switch v := value.(type) {
	case string:
		return boxed + 2*int64(len(v))
	case pg.Decimal:
		return 3*boxed + 2*v.Bytes()
	case []any:
		size := int64(boxed)
		for _, item := range v {
			size += SizeOf(item)
		}
		return size
	}
	return boxed
}

// interrupt is the context that the engine looks at every thousand steps.
type interrupt struct {
	context.Context
	run *run
}

func (i interrupt) Err() error { return i.run.check() }

// check returns why a run must stop, if it must: its context has ended, or it can't have the memory that it has come to need.
func (r *run) check() error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	return r.fail(r.hold(0))
}

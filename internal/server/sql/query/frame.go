package query

import "github.com/ncruces/go-sqlite3"

// frame is an aggregate under way. A sum of floats cannot be undone, so when rows
// leave a sliding window those that remain are added up again.
type frame struct {
	run *run
	*aggregate
	sliding bool
	rows    []any       // if sliding
	total   accumulator // nil if it must be made again
	// rowBytes is the size of rows, and counted is what the run has been told of that and total.
	rowBytes, counted int64
}

func (f *frame) Step(c sqlite3.Context, args ...sqlite3.Value) {
	f.try(c, func() {
		value := load(args[0], f.args[0])
		if len(args) == 2 {
			value = []any{value, load(args[1], f.args[1])}
		}
		if f.sliding {
			f.rows, f.rowBytes = append(f.rows, value), f.rowBytes+SizeOf(value)
		}
		if f.total != nil {
			f.total.add(value)
		}
	})
}

func (f *frame) Inverse(sqlite3.Context, ...sqlite3.Value) {
	f.rowBytes -= SizeOf(f.rows[0])
	f.rows[0], f.rows, f.total = nil, f.rows[1:], nil
}

func (f *frame) Value(c sqlite3.Context) {
	f.try(c, func() {
		if f.total == nil {
			f.total = f.start()
			for _, value := range f.rows {
				f.total.add(value)
			}
		}
		store(c, f.total.result())
	})
}

// try is run.try, and then counts what the frame keeps.
func (f *frame) try(c sqlite3.Context, work func()) {
	f.run.try(c, work)
	size := f.rowBytes
	if total, ok := f.total.(bulky); ok {
		size += total.size()
	}
	if change := size - f.counted; change != 0 {
		f.counted = size
		if err := f.run.hold(change); err != nil {
			c.ResultError(f.run.fail(err))
		}
	}
}

// Close is called by the engine at the end of a group.
func (f *frame) Close() error { return f.run.hold(-f.counted) }

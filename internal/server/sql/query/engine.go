package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

var wrappedAddress = regexp.MustCompile(`out of range \[:?42949\d{5}`)

var errTooComplex = pg.TooComplex.Errorf("the query is too complex: split it, or write long lists as = ANY($1)")

// run is one execution of a query, in an engine of its own. So a node that runs
// no query holds no engine, and one that fails leaves nothing behind.
type run struct {
	*Query
	ctx    context.Context
	conn   *sqlite3.Conn
	stmt   *sqlite3.Stmt
	params []any
	source func(Request) Rows
	// failure is the first error of a function or a table. The engine passes on
	// only its text.
	failure error
	cursors map[*cursor]bool
	memo    memo
	meter
	// widest is the memory that is counted for the row on its way out.
	widest int64
}

// Run yields the query's rows, with values of the types of its Columns. source
// gives the rows of its tables.
func (q *Query) Run(ctx context.Context, params []any, source func(Request) Rows, grow Grow) Rows {
	return func(yield func([]any, error) bool) {
		r := &run{Query: q, ctx: ctx, params: params, source: source, cursors: map[*cursor]bool{}, memo: memo{rows: map[string][][]any{}}}
		r.meter = meter{grow: grow, granted: MemoryStep}
		defer r.close()
		err := r.guard(func() error { return r.prepare() })
		for row, more := make([]any, len(q.Columns)), true; err == nil; {
			err = r.guard(func() error {
				if more = r.stmt.Step(); more {
					return r.fail(r.loadRow(row))
				}
				return r.stmt.Err()
			})
			if err == nil && (!more || !yield(row, nil)) {
				return
			}
		}
		yield(nil, err)
	}
}

// loadRow copies a row out of the engine, in which many columns may share one long value.
func (r *run) loadRow(row []any) error {
	const copies = 3 // this one, and the two that are made to send it
	var size int64
	for i, c := range r.Columns {
		row[i] = load(r.stmt.ColumnValue(i), c.Type)
		if size += copies * SizeOf(row[i]); size > r.widest {
			if err := r.hold(size - r.widest); err != nil {
				return err
			}
			r.widest = size
		}
	}
	return nil
}

// guard makes a call into the engine, which panics when its memory runs out, and
// when its stack grows down past address 0 and so wraps round to nearly 2^32.
func (r *run) guard(call func() error) (err error) {
	defer func() {
		switch raised := recover(); {
		case raised == nil:
		case strings.Contains(fmt.Sprint(raised), "out of memory"):
			err = errOutOfMemory
		case wrappedAddress.MatchString(fmt.Sprint(raised)):
			err = errTooComplex
		default:
			panic(raised)
		}
	}()
	switch err = call(); {
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case r.failure != nil || err == nil:
		return r.failure
	case errors.Is(err, sqlite3.TOOBIG):
		return pg.LimitExceeded.Errorf("a value or a row has at most %d bytes", maxText)
	case strings.Contains(err.Error(), "too large"), strings.Contains(err.Error(), "too many"):
		return errTooComplex
	case strings.Contains(err.Error(), "integer overflow"):
		return pg.OutOfRange.Errorf("a sum is out of range")
	}
	return pg.Unsupported.Errorf("the engine cannot run this query: %s", strings.TrimPrefix(err.Error(), "sqlite3: SQL logic error: "))
}

func (r *run) close() {
	for c := range r.cursors {
		_ = c.Close() // it cannot fail
	}
	_ = r.guard(r.stmt.Close) // the outcome has been reported already
	_ = r.guard(r.conn.Close)
}

func (r *run) prepare() (err error) {
	if r.conn, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(r.ctx, maxEngineMemory), ":memory:"); err != nil {
		return err
	}
	r.engine = heapOf(r.conn)
	r.conn.SetInterrupt(interrupt{r.ctx, r})
	r.conn.Limit(sqlite3.LIMIT_LENGTH, maxText)
	r.conn.Limit(sqlite3.LIMIT_ATTACHED, 0)
	err = errors.Join(
		r.conn.Exec("PRAGMA temp_store = MEMORY; PRAGMA query_only = ON"),
		r.conn.CreateCollation("decimal", r.compareDecimals),
		r.define("like", like),
	)
	for i, o := range r.functions {
		err = errors.Join(err, r.define(fmt.Sprint("f", i), o))
	}
	for i, a := range r.aggregates {
		for _, sliding := range []bool{false, true} {
			err = errors.Join(err, r.conn.CreateWindowFunction(aggregateName(i, sliding), len(a.args), sqlite3.DETERMINISTIC,
				func() sqlite3.AggregateFunction {
					return &frame{run: r, aggregate: a, sliding: sliding, total: a.start()}
				}))
		}
	}
	for _, table := range r.Tables {
		err = errors.Join(err, r.declare(table))
	}
	if err != nil {
		return err
	}
	if r.stmt, _, err = r.conn.Prepare(r.sql); err != nil {
		return err
	}
	for i, s := range r.slots[:r.stmt.BindCount()] {
		if s.now {
			s.constant = r.now().UnixMicro()
		} else if s.param > 0 {
			s.constant = r.params[s.param-1]
		}
		switch v := held(s.constant).(type) {
		case int64:
			err = errors.Join(err, r.stmt.BindInt64(i+1, v))
		case float64:
			err = errors.Join(err, r.stmt.BindFloat(i+1, v))
		case string:
			err = errors.Join(err, r.stmt.BindText(i+1, v))
		}
	}
	return err
}

// held returns a value as the engine holds it: nil, int64, float64 or string.
func held(value any) any {
	switch v := value.(type) {
	case bool:
		return pg.Bool.Cast(v, pg.Int4)
	case pg.Decimal:
		return v.String()
	case float64:
		if math.IsNaN(v) {
			return "NaN"
		}
	}
	return value
}

func store(c sqlite3.Context, value any) {
	switch v := held(value).(type) {
	case nil:
		c.ResultNull()
	case int64:
		c.ResultInt64(v)
	case float64:
		c.ResultFloat(v)
	default:
		c.ResultText(v.(string))
	}
}

func load(v sqlite3.Value, typ pg.Type) any {
	switch kind := v.Type(); {
	case kind == sqlite3.NULL:
		return nil
	case typ == pg.Text:
		return v.Text()
	case typ == pg.Numeric:
		return pg.ParseDecimal(v.Text())
	case typ == pg.Bool:
		return v.Bool()
	case typ == pg.Float8 && kind == sqlite3.TEXT:
		return math.NaN()
	case typ == pg.Float8:
		return v.Float()
	}
	return v.Int64()
}

// compareDecimals may also be given two NaNs, as a collation follows casts. A sort is one
// step to the engine, so it is hurried to its end if its outcome is no longer wanted.
func (r *run) compareDecimals(a, b []byte) int {
	if bytes.Equal(a, b) || r.ctx.Err() != nil {
		return 0
	}
	return pg.ParseDecimal(string(a)).Compare(pg.ParseDecimal(string(b)))
}

// fail records an error on its way through the engine.
func (r *run) fail(err error) error {
	r.failure = cmp.Or(r.failure, err)
	return err
}

// try runs a function's work, and hands the engine what it raises.
func (r *run) try(c sqlite3.Context, work func()) {
	err := r.check() // the engine looks only every so many steps, however slow they are
	if err == nil {
		func() {
			defer pg.Catch(&err)
			work()
		}()
	}
	if err != nil {
		c.ResultError(r.fail(err))
	}
}

func (r *run) define(name string, o *overload) error {
	values := make([]any, len(o.args))
	return r.conn.CreateFunction(name, len(o.args), sqlite3.DETERMINISTIC, func(c sqlite3.Context, args ...sqlite3.Value) {
		r.try(c, func() {
			defer clear(values)
			for i, arg := range args {
				if values[i] = load(arg, o.args[i]); values[i] == nil {
					return
				}
			}
			result := o.do(values)
			if work, ok := result.(lengthy); ok {
				result = work(r.ctx)
			}
			store(c, result)
		})
	})
}

// Package query answers PostgreSQL's SELECT with SQLite.
//
// SQLite plans, joins, groups and sorts, but never sees a user's text. Compile
// parses and types a query by PostgreSQL's rules and writes another, in which
// every name is made up, every constant is bound, and every operator or function
// on which the two differ is a function of ours. What Compile does not know is an
// error. So a query cannot mean something else to the engine, or reach its files.
//
// In the engine, a boolean is 0 or 1, and a numeric is text with a collation. A
// NaN is the text 'NaN', which equals itself and sorts above every number, just
// as a NaN does in PostgreSQL. No column has an affinity.
package query

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// Rows yields rows until it ends or fails. A row is valid until the next.
type Rows = iter.Seq2[[]any, error]

// Table describes a view, or a function that returns rows.
type Table struct {
	Name    string
	Columns []pg.Column
	// Keys are the columns by which a view can find rows without a scan. No two
	// of its rows have the same in all, unless KeysRepeat. Those that do always come in one order.
	Keys       []string
	KeysRepeat bool
	// Args are a function's arguments, of which the first Required must be given.
	Args     []pg.Column
	Required int
	// Defaults stand for some that are left out. The rest are then NULL. A NULL for one that is required, or has a default, gives no rows.
	Defaults map[string]int64
}

// Request asks for the rows of a table.
type Request struct {
	Table *Table
	// Args has a value or nil for each of a function's arguments, or for each of
	// a view's keys. Rows with other keys are not needed, but do no harm.
	Args []any
	// Prefix likewise starts the first key of every row that is needed.
	Prefix string
	// unused has a bit for each of the first 63 columns that the query does not read.
	unused uint64
	meter  *meter
}

// Hold counts the buffers with which a table is read towards the query's memory, until release is called.
func (r Request) Hold(bytes int64) (release func(), err error) {
	return func() { _ = r.meter.hold(-bytes) }, r.meter.hold(bytes) // giving back cannot fail
}

// Needs reports whether the query reads a column. The others may be left nil.
func (r Request) Needs(column int) bool { return r.unused>>column&1 == 0 }

// NeedsOnlyFirst reports whether the query reads none but the first few columns.
func (r Request) NeedsOnlyFirst(columns int) bool {
	for ; columns < len(r.Table.Columns); columns++ {
		if r.Needs(columns) {
			return false
		}
	}
	return true
}

// Schema is what a query may name.
type Schema struct {
	Tables []*Table
	// Constants are text functions without arguments, such as version.
	Constants map[string]string
	// Now gives the value of now(), once for each run.
	Now func() time.Time
}

// Query is a compiled SELECT. It may be run any number of times.
type Query struct {
	Params  []pg.Type
	Columns []pg.Column
	// Tables has an entry for each time that the query names one.
	Tables []*Table

	sql        string
	described  []*Table // by pg_catalog
	now        func() time.Time
	slots      []slot
	functions  []*overload
	aggregates []*aggregate
}

// Size returns about how much memory the compiled query keeps.
func (q *Query) Size() int64 {
	const item = 64
	size := int64(len(q.sql) + item*(len(q.Params)+len(q.Columns)+len(q.Tables)+len(q.functions)+len(q.aggregates)))
	for _, s := range q.slots {
		size += SizeOf(s.constant)
	}
	return size
}

// slot is what is bound to one of the engine's parameters.
type slot struct {
	constant any
	param    int // counted from 1; 0 for a constant
	now      bool
}

// Limits on a query's shape, which bound the time and memory of compiling it.
const (
	maxDepth   = 100
	maxWritten = 16 << 20
	maxColumns = 1000
	// maxWiths bounds the queries that WITH names. The engine can't be stopped while it looks one up among the others.
	maxWiths = 1000
	// maxWindows bounds the different OVER clauses, for each of which it rewrites the whole query.
	maxWindows = 64
)

// translator parses, types and rewrites in one pass.
type translator struct {
	*pg.Tokens
	*Query
	ctx    context.Context
	schema Schema
	scope  *scope
	ctes   []*cte
	// windows has the text of each different OVER clause.
	windows []string

	slotOf                       map[any]int
	names, depth, written, withs int
}

// Compile compiles a whole statement. params are the types that the client has
// declared; those that are missing or Unknown are inferred.
func Compile(ctx context.Context, tokens *pg.Tokens, params []pg.Type, schema Schema) (_ *Query, err error) {
	defer pg.Catch(&err)
	q := CompileWithin(ctx, tokens, params, schema)
	tokens.ExpectEnd()
	for i, param := range q.Params {
		if param == pg.Unknown {
			q.Params[i] = pg.Text
		}
	}
	return q, nil
}

// CompileWithin compiles a query that is a part of another statement, and stops at
// its end. It raises its errors, and leaves Unknown the parameters that it can't infer.
func CompileWithin(ctx context.Context, tokens *pg.Tokens, params []pg.Type, schema Schema) *Query {
	t := &translator{ctx: ctx, Tokens: tokens, Query: &Query{Params: slices.Clone(params), described: schema.Tables, now: schema.Now}, schema: schema, slotOf: map[any]int{}}
	result := t.settled(t.query(nil))
	t.sql = fillSelects(result.sql)
	for _, c := range result.columns {
		t.Columns = append(t.Columns, pg.Column{Name: c.name, Type: c.typ})
	}
	return t.Query
}

// nest counts one level of recursion until the function returned is called. It gives up if the context has ended.
func (t *translator) nest() func() {
	if t.ctx.Err() != nil {
		panic(pg.ErrorOf(context.Cause(t.ctx)))
	}
	if t.depth++; t.depth > maxDepth {
		t.Fail(pg.TooComplex, "the query is nested more than %d deep", maxDepth)
	}
	return func() { t.depth-- }
}

// spend counts text towards maxWritten.
func (t *translator) spend(sql string) string {
	if t.written += len(sql); t.written > maxWritten {
		t.Fail(pg.TooComplex, "the query is too complex: split it, or write long chains of OR as IN")
	}
	return sql
}

// fresh makes up a name for a table.
func (t *translator) fresh() string {
	name := t.nextName()
	t.names++
	return name
}

// nextName returns what fresh will.
func (t *translator) nextName() string { return fmt.Sprint("t", t.names+1) }

// bind returns the engine's parameter for a slot. Equal slots share one, so
// equal expressions have equal text.
func (t *translator) bind(s slot) string {
	key := fmt.Sprintf("%d %t %T %[3]v", s.param, s.now, s.constant) // as a field, a decimal would print as its address
	if t.slotOf[key] == 0 {
		t.slots = append(t.slots, s)
		t.slotOf[key] = len(t.slots)
	}
	return fmt.Sprint("?", t.slotOf[key])
}

// enlist returns the index of an item in a list, adding it if need be.
func enlist[T any](list *[]T, item T, same func(T) bool) int {
	if i := slices.IndexFunc(*list, same); i >= 0 {
		return i
	}
	*list = append(*list, item)
	return len(*list) - 1
}

package query

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// virtual is a Table in the engine. A function's arguments are hidden columns.
type virtual struct {
	*Table
	run *run
	ids map[string]int64
}

func (r *run) declare(table *Table) error {
	var columns []string
	for i := range table.Columns {
		columns = append(columns, fmt.Sprint("c", i))
	}
	for i := range table.Args {
		columns = append(columns, fmt.Sprintf("a%d HIDDEN", i))
	}
	//nolint:staticcheck // its replacement needs Go 1.27
	return sqlite3.CreateModule(r.conn, table.Name, nil, func(conn *sqlite3.Conn, _, _, _ string, _ ...string) (virtual, error) {
		return virtual{table, r, map[string]int64{}}, conn.DeclareVTab("CREATE TABLE x(" + strings.Join(columns, ", ") + ")")
	})
}

// nullArgument passes a function's argument as an empty blob if it is NULL. In a scan with over 16 conditions
// the engine compares each argument with its hidden column, and NULL would equal nothing.
const nullArgument = "coalesce(%s, x'')"

// input returns the column and the type of one of a Request's Args.
func (v virtual) input(i int) (column int, typ pg.Type) {
	if v.Args != nil {
		return len(v.Columns) + i, v.Args[i].Type
	}
	column = slices.IndexFunc(v.Columns, func(c pg.Column) bool { return c.Name == v.Keys[i] })
	return column, v.Columns[column].Type
}

// byPrefix in a plan marks the pattern of a LIKE on the first key.
const byPrefix = '%'

// BestIndex makes a plan with a character for each value that Filter will get:
// the digit of one of a Request's Args, or byPrefix. After a space come the unused columns.
func (v virtual) BestIndex(info *sqlite3.IndexInfo) error {
	use := func(column int, op sqlite3.IndexConstraintOp, mark string) bool {
		i := slices.Index(info.Constraint, sqlite3.IndexConstraint{Column: column, Op: op, Usable: true})
		if i >= 0 {
			info.IdxStr += mark
			info.ConstraintUsage[i] = sqlite3.IndexConstraintUsage{ArgvIndex: len(info.IdxStr), Omit: v.Args != nil}
		}
		return i >= 0
	}
	info.EstimatedRows = 1000
	if v.Keys != nil {
		info.EstimatedRows = 1_000_000
	}
	for i := range len(v.Args) + len(v.Keys) {
		column, typ := v.input(i)
		switch {
		case use(column, sqlite3.INDEX_CONSTRAINT_EQ, strconv.Itoa(i)):
			if v.Keys != nil {
				info.EstimatedRows /= 1000
			}
			continue
		case v.Args != nil:
			return sqlite3.CONSTRAINT // not in this order of joining
		case i == 0 && typ == pg.Text && use(column, sqlite3.INDEX_CONSTRAINT_LIKE, string(byPrefix)):
			info.EstimatedRows /= 10
		}
		break // a key is of use only after those before it
	}
	info.EstimatedCost = float64(info.EstimatedRows)
	unused := ^info.ColumnsUsed &^ (1 << 63) // the last bit stands for all further columns
	for i := range v.Keys {                  // RowID reads these
		column, _ := v.input(i)
		unused &^= 1 << column
	}
	info.IdxStr += " " + strconv.FormatUint(unused, 16)
	return nil
}

func (v virtual) Open() (sqlite3.VTabCursor, error) {
	c := &cursor{virtual: v, stop: func() {}}
	v.run.cursors[c] = true
	return c, nil
}

type cursor struct {
	virtual
	next   func() ([]any, error, bool)
	stop   func()
	row    []any // nil at the end
	number int64
	args   []any
	// repeats counts the rows so far with each key, if the table's KeysRepeat.
	repeats map[string]int
}

func (c *cursor) Filter(_ int, plan string, values ...sqlite3.Value) error {
	c.stop()
	c.row, c.number = nil, 0
	if c.KeysRepeat {
		c.repeats = map[string]int{}
	}
	request := Request{Table: c.Table, Args: make([]any, len(c.Args)+len(c.Keys)), meter: &c.run.meter}
	request.unused, _ = strconv.ParseUint(plan[len(values)+1:], 16, 64) // BestIndex wrote it
	for i, value := range values {
		if plan[i] == byPrefix {
			pattern := value.Text()
			request.Prefix = pattern[:strings.IndexAny(pattern+"%", `%_\`)]
			continue
		}
		arg := int(plan[i] - '0')
		_, typ := c.input(arg)
		if value.Type() != sqlite3.BLOB { // which is how nullArgument passes NULL
			request.Args[arg] = load(value, typ)
		}
		if request.Args[arg] == nil && (c.Keys != nil || c.needs(arg)) {
			return nil
		}
	}
	c.args = request.Args
	c.next, c.stop = iter.Pull2(c.run.rows(request))
	return c.Next()
}

// needs reports whether a function has no rows if one of its arguments is NULL.
func (table *Table) needs(arg int) bool {
	_, hasDefault := table.Defaults[table.Args[arg].Name]
	return arg < table.Required || hasDefault
}

func (c *cursor) Next() (err error) {
	if c.row, err, _ = c.next(); err != nil {
		return c.run.fail(err)
	}
	if c.number++; c.KeysRepeat && c.row != nil {
		c.repeats[c.key()]++
	}
	return c.run.fail(c.run.hold(0)) // a few long rows can fill the engine between two of its own looks
}

func (c *cursor) EOF() bool { return c.row == nil }

func (c *cursor) Column(result sqlite3.Context, i int) error {
	switch {
	case i < len(c.Columns):
		store(result, c.row[i])
	case c.args[i-len(c.Columns)] == nil:
		result.ResultZeroBlob(0)
	default:
		store(result, c.args[i-len(c.Columns)])
	}
	return nil
}

// RowID is how the engine knows a row again, in an OR or a RIGHT JOIN. So it must
// not depend on the key by which the row was looked up.
func (c *cursor) RowID() (int64, error) {
	if c.Keys == nil {
		return c.number, nil
	}
	key := c.key()
	key += strconv.Itoa(c.repeats[key])
	if c.ids[key] == 0 {
		if err := c.run.hold(SizeOf(key)); err != nil {
			return 0, c.run.fail(err)
		}
		c.ids[key] = int64(len(c.ids) + 1)
	}
	return c.ids[key], nil
}

func (c *cursor) key() (key string) {
	for i := range c.Keys {
		column, _ := c.input(i)
		key += fmt.Sprintf("%#v ", c.row[column])
	}
	return key
}

func (c *cursor) Close() error {
	c.stop()
	delete(c.run.cursors, c)
	return nil
}

// maxMemo bounds the memory of the rows that a run remembers.
const maxMemo = 56 << 20

// memo has the answers to earlier requests. A join or a subquery asks again for
// each outer row, and should neither wait again nor be told something else.
type memo struct {
	rows map[string][][]any
	// size includes the answers that are still coming.
	size int64
}

func (r *run) rows(request Request) Rows {
	if request.Table == Series {
		return series(request.Args)
	}
	if request.Table == elements {
		return elementsOf(r.params[request.Args[0].(int64)])
	}
	if c := findCatalogTable(request.Table.Name); c != nil {
		return c.read(r.described)
	}
	if len(r.Tables) == 1 {
		return r.source(request)
	}
	request.unused = 0 // other uses of the table may read other columns, and must see the same rows
	return func(yield func([]any, error) bool) {
		key := fmt.Sprintf("%s %#v %q", request.Table.Name, request.Args, request.Prefix)
		rows, known := r.memo.rows[key]
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
		if known {
			return
		}
		r.remember(key, r.source(request), yield)
	}
}

// remember passes on the rows of an answer, and keeps them if they are all read and the memo has room.
func (r *run) remember(key string, answer Rows, yield func([]any, error) bool) {
	var rows [][]any
	var size int64
	count := func(bytes int64) error {
		size, r.memo.size = size+bytes, r.memo.size+bytes
		return r.hold(bytes)
	}
	defer func() { _ = count(-size) }() // giving back cannot fail
	fits := true
	for row, err := range answer {
		if fits = fits && r.memo.size+SizeOf(row) <= maxMemo; fits && err == nil {
			rows, err = append(rows, slices.Clone(row)), count(SizeOf(row))
		} else if rows != nil {
			rows, _ = nil, count(-size)
		}
		if !yield(row, err) || err != nil {
			return
		}
	}
	if fits && r.memo.size+SizeOf(key) <= maxMemo && count(SizeOf(key)) == nil {
		r.memo.rows[key], size = rows, 0
	}
}

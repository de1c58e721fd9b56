package query

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// source is one item of FROM.
type source struct {
	name, sql string
	columns   []value
}

// newSource gives a table or a subquery a name of its own in the engine.
func (t *translator) newSource(name, sql string, columns []value) source {
	if len(columns) > maxColumns {
		t.Fail(pg.TooComplex, "a query has at most %d columns", maxColumns)
	}
	own := t.fresh()
	from := source{name: name, sql: sql + " AS " + own}
	for i, c := range columns {
		from.columns = append(from.columns, t.atom(c.typ, fmt.Sprintf("%s.c%d", own, i)).named(c.name))
	}
	return from
}

func (t *translator) derived(r relation) source { return t.newSource("", "("+r.sql+")", r.columns) }

// from compiles a FROM clause into the current scope.
func (t *translator) from() string {
	s := t.scope
	var items []string
	t.List(func() {
		first, before := len(s.sources), len(s.columns)
		sql := t.addSource().sql
		for kind := t.joinKind(); kind != ""; kind = t.joinKind() {
			if before > 0 && (kind == "right" || kind == "full") { // SQLite would take in the tables before the comma
				t.Fail(pg.Unsupported, "put a RIGHT or FULL JOIN first in FROM, or in a subquery")
			}
			middle := len(s.columns)
			switch right := t.addSource().sql; {
			case kind == "cross":
				sql += " JOIN " + right
			case t.Accept("using"):
				sql += fmt.Sprintf(" %s JOIN %s ON %s", kind, right, t.using(kind, before, middle))
			default:
				t.Expect("on")
				sql += fmt.Sprintf(" %s JOIN %s ON %s", kind, right, t.on(first, before))
			}
		}
		items = append(items, sql)
	})
	return strings.Join(items, ", ")
}

func (t *translator) joinKind() string {
	if t.Accept("join") {
		return "inner"
	}
	kind := t.OneOf("inner", "cross", "left", "right", "full")
	if kind != "" {
		t.Accept("outer")
		t.Expect("join")
	}
	return kind
}

// on compiles a join's condition, which cannot see the tables before a comma. The
// join starts at an index of the scope's sources, and at one of its columns.
func (t *translator) on(first, before int) value {
	s := t.scope
	defer func(sources []source, columns []value) { s.sources, s.columns = sources, columns }(s.sources, s.columns)
	s.sources, s.columns = s.sources[first:], s.columns[before:]
	return t.condition("JOIN/ON")
}

// using merges the columns that USING names, and returns the join's condition.
// The sides' columns start at two indexes of the scope's.
func (t *translator) using(kind string, before, middle int) string {
	s := t.scope
	sides := [2][]value{slices.Clone(s.columns[before:middle]), slices.Clone(s.columns[middle:])}
	s.columns = s.columns[:before]
	var conditions []string
	for _, name := range t.columnAliases() {
		var pair [2]value
		for side, columns := range sides {
			i := t.find(columns, name)
			if i < 0 {
				t.Fail(pg.NoColumn, "column %.40q of USING must be on both sides of the join", name)
			}
			pair[side] = columns[i]
			sides[side] = slices.Delete(columns, i, i+1)
		}
		both := t.unify(pg.TypeMismatch, pair[:]...)
		merged := both[0]
		if kind == "right" || kind == "full" {
			merged = t.computed(merged.typ, "coalesce(%s)", commas(both))
		}
		s.columns, conditions = append(s.columns, merged.named(name)), append(conditions, both[0].sql+" = "+both[1].sql)
	}
	if conditions == nil {
		t.Unexpected("(")
	}
	s.columns = slices.Concat(s.columns, sides[0], sides[1])
	return strings.Join(conditions, " AND ")
}

// maxSources is the engine's limit on a join.
const maxSources = 64

func (t *translator) addSource() (from source) {
	s := t.scope
	if t.Accept("lateral") && t.Sees("(") {
		t.Fail(pg.Unsupported, "LATERAL is supported only before a function")
	}
	if t.Accept("(") {
		t.scope = &scope{outer: s.outer, clause: "FROM"} // it cannot see its neighbours
		from = t.derived(t.settled(t.query(nil)))
		t.scope = s
		t.Expect(")")
	} else {
		from = t.namedSource()
	}
	if alias := t.alias(); alias != "" {
		if from.name == Series.Name && from.columns[0].name == Series.Name {
			from.columns[0].name = alias
		}
		from.name, from.columns = alias, t.renamed(from.columns, t.columnAliases())
	}
	if from.name != "" && slices.ContainsFunc(s.sources, func(other source) bool { return other.name == from.name }) {
		t.Fail(pg.DuplicateAlias, "table name %q specified more than once", from.name)
	}
	if len(s.sources) == maxSources {
		t.Fail(pg.TooComplex, "a join has at most %d tables", maxSources)
	}
	s.sources, s.columns = append(s.sources, from), append(s.columns, from.columns...)
	return from
}

// namedSource compiles a view, a function, or a name from WITH.
func (t *translator) namedSource() source {
	inCatalog := t.Accept("pg_catalog", ".") || t.Accept("information_schema", ".")
	qualified := inCatalog || t.Accept("public", ".")
	start, name := t.At, t.Name()
	called := t.Sees("(")
	for _, c := range slices.Backward(t.ctes) {
		if c.name == name && !called && !qualified {
			if c.columns == nil {
				t.Fail(pg.Unsupported, "recursive query %q must start with a term that does not use it", name)
			}
			c.uses++
			return t.newSource(name, c.sql, c.columns)
		}
	}
	tables := append([]*Table{Series}, t.schema.Tables...)
	if c := findCatalogTable(name); c != nil && !called {
		tables = []*Table{&c.Table}
	} else if inCatalog {
		t.At = start
		t.Fail(pg.NoTable, `ChirpDB has only enough of PostgreSQL's catalogs for \d, \dv and \df: SELECT * FROM columns lists its views and functions`)
	}
	i := slices.IndexFunc(tables, func(table *Table) bool { return table.Name == name && (table.Args != nil) == called })
	if i < 0 {
		t.At = start
		code := map[bool]pg.Code{false: pg.NoTable, true: pg.NoFunction}[called]
		t.Fail(code, "%.40q is not one of these: %s", name, listing(tables))
	}
	table := tables[i]
	t.Tables = append(t.Tables, table)
	columns := make([]value, len(table.Columns))
	for i, c := range table.Columns {
		columns[i] = value{name: c.Name, typ: c.Type}
	}
	if !called {
		return t.newSource(name, table.Name, columns)
	}
	if t.scope == nil {
		t.Unexpected("the end of the statement")
	}
	uses := len(t.scope.uses)
	args := t.tableArguments(table)
	if table == Series {
		if columns[0].typ = t.commonType(pg.NoFunction, append(args, value{typ: pg.Int4})...); !columns[0].typ.IsInteger() {
			t.Fail(pg.NoFunction, "generate_series takes integers")
		}
	}
	for i, arg := range table.Args {
		args[i] = t.coerce(args[i], arg.Type, fmt.Sprintf("argument %s of %s", arg.Name, name))
		args[i].sql = fmt.Sprintf(nullArgument, args[i].sql)
	}
	sql := fmt.Sprintf("%s(%s)", table.Name, commas(args))
	if uses == len(t.scope.uses) {
		// It depends on no neighbour. OFFSET keeps it a subquery, which a join runs
		// once and indexes, instead of calling it for each outer row.
		sql = fmt.Sprintf("(SELECT <%s %d> FROM %s LIMIT -1 OFFSET 0)", t.nextName(), len(columns), sql)
	}
	return t.newSource(name, sql, columns)
}

var (
	columnUse     = regexp.MustCompile(`\bt\d+\.c\d+`)
	pendingSelect = regexp.MustCompile(`<t\d+ \d+>`)
)

// fillSelects replaces each <TABLE COLUMNS> with a select list that has NULL for the columns
// which the query never reads. The engine would copy all of a subquery's, for every row.
func fillSelects(sql string) string {
	used := map[string]bool{}
	for _, column := range columnUse.FindAllString(sql, -1) {
		used[column] = true
	}
	return pendingSelect.ReplaceAllStringFunc(sql, func(pending string) string {
		table, count, _ := strings.Cut(strings.Trim(pending, "<>"), " ")
		columns, _ := strconv.Atoi(count) // it matched digits
		list := make([]string, columns)
		for i := range list {
			if list[i] = fmt.Sprint("c", i); !used[table+"."+list[i]] {
				list[i] = "NULL AS " + list[i]
			}
		}
		return strings.Join(list, ", ")
	})
}

func listing(tables []*Table) string {
	var names []string
	for _, table := range tables {
		names = append(names, table.Signature())
	}
	return strings.Join(names, ", ")
}

// Signature returns a table's name, with its arguments if it is a function.
func (table *Table) Signature() string {
	var names []string
	for i, arg := range table.Args {
		if i >= table.Required {
			arg.Name = "[" + arg.Name + "]"
		}
		names = append(names, arg.Name)
	}
	if names == nil {
		return table.Name
	}
	return table.Name + "(" + strings.Join(names, ", ") + ")"
}

// tableArguments compiles arguments by position and then by name. Those left
// out have their defaults, or else are NULL.
func (t *translator) tableArguments(table *Table) []value {
	args, next := make([]value, len(table.Args)), 0
	misfit := func() { t.Fail(pg.NoFunction, "the arguments do not fit %s", table.Signature()) }
	t.Expect("(")
	if !t.Sees(")") {
		t.List(func() {
			i := next
			if next++; t.Peek(1).Is("=>") {
				name := t.Name()
				t.Expect("=>")
				i, next = slices.IndexFunc(table.Args, func(arg pg.Column) bool { return arg.Name == name }), len(args)
			}
			if i < 0 || i >= len(args) || args[i].sql != "" {
				misfit()
			}
			args[i] = t.expression()
		})
	}
	for i, arg := range args {
		if arg.sql == "" && i < table.Required {
			misfit()
		} else if usual, has := table.Defaults[table.Args[i].Name]; arg.sql == "" && has {
			args[i] = t.constant(pg.Int4, usual)
		}
		args[i] = cmp.Or(args[i], t.constant(pg.Unknown, nil))
	}
	t.Expect(")")
	return args
}

// Series is generate_series, which every schema has.
var Series = &Table{
	Name: "generate_series", Columns: []pg.Column{{Name: "generate_series", Type: pg.Int8}}, Required: 2,
	Args:     []pg.Column{{Name: "start", Type: pg.Int8}, {Name: "stop", Type: pg.Int8}, {Name: "step", Type: pg.Int8}},
	Defaults: map[string]int64{"step": 1},
}

func series(args []any) Rows {
	return func(yield func([]any, error) bool) {
		n, stop, step := args[0].(int64), args[1].(int64), args[2].(int64)
		if step == 0 {
			yield(nil, pg.BadParameter.Errorf("step size cannot equal zero"))
			return
		}
		for row := make([]any, 1); n == stop || (n < stop) == (step > 0); n += step {
			if row[0] = n; !yield(row, nil) || (n+step > n) != (step > 0) {
				return
			}
		}
	}
}

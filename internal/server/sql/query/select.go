package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// relation is a compiled query, whose columns the engine calls c0, c1 and so on.
// Only their names and types matter, and the constants of those of type Unknown.
type relation struct {
	sql     string
	columns []value
	// scope is set for a lone SELECT, which ORDER BY can still see into.
	scope    *scope
	distinct bool
	// limited is set if the query, perhaps in parentheses, ends in LIMIT or OFFSET.
	limited bool
}

// cte is a query named by WITH. Its columns are nil until they are known.
type cte struct {
	name, sql string
	aliases   []string
	columns   []value
	uses      int
}

// Starts reports whether a query comes next, perhaps in parentheses.
func Starts(tokens *pg.Tokens) bool {
	ahead := 0
	for ahead < maxDepth && tokens.Peek(ahead).Is("(") {
		ahead++
	}
	return slices.ContainsFunc([]string{"select", "with", "values", "table"}, tokens.Peek(ahead).Is)
}

// query compiles a whole query. self is the recursive WITH that it defines.
func (t *translator) query(self *cte) relation {
	defer t.nest()()
	defer func(outer *scope, ctes []*cte) { t.scope, t.ctes = outer, ctes }(t.scope, t.ctes)
	with := t.with()
	r := t.intersection()
	if self != nil {
		r = t.settled(r)
		self.columns = t.renamed(r.columns, self.aliases)
	}
	for t.Sees("union") || t.Sees("except") {
		r = t.combine(r, func() relation { return t.laterTerm(self) })
	}
	if self != nil && !slices.EqualFunc(self.columns, r.columns, func(a, b value) bool { return a.typ == b.typ }) {
		t.Fail(pg.TypeMismatch, "the first term of recursive query %q must have the types of the whole: cast it", self.name)
	}
	if r.scope == nil && slices.ContainsFunc([]string{"order", "limit", "offset", "fetch"}, t.Peek(0).Is) {
		if r.limited { // PostgreSQL would merge the clauses, and sort or skip before it limits
			t.Fail(pg.Unsupported, "put this clause inside the parentheses with LIMIT or OFFSET, or write SELECT * FROM (...) AS name before it")
		}
		r = t.selectAll(t.derived(t.settled(r)))
	}
	if r.scope != nil {
		outer := t.scope
		t.scope = r.scope
		if aggregated := r.scope.aggregated || len(r.scope.groups) > 0; t.Accept("order", "by") {
			r.sql += " ORDER BY " + t.ordering(func() string { return t.sortKey(r) })
			if r.scope.aggregated && !aggregated { // SQLite may drop the ORDER BY, and so not aggregate
				t.Fail(pg.Unsupported, "an aggregate in ORDER BY needs GROUP BY, or an aggregate in the select list")
			}
		}
		r.scope.checkGrouping()
		t.scope = outer
	}
	limit := t.limit()
	return relation{sql: t.spend(with + r.sql + limit), columns: r.columns, limited: r.limited || limit != ""}
}

// laterTerm compiles what follows UNION or EXCEPT. self is the recursive WITH that it is part of, if any.
func (t *translator) laterTerm(self *cte) relation {
	if self == nil {
		return t.intersection()
	}
	uses, all := self.uses, t.Peek(-1).Is("all")
	r := t.intersection()
	if all && r.distinct && self.uses > uses { // SQLite takes one row at a time, and PostgreSQL a whole generation
		t.Fail(pg.Unsupported, "DISTINCT is not supported in a recursive term after UNION ALL: use UNION")
	}
	return r
}

func (t *translator) with() string {
	if !t.Accept("with") {
		return ""
	}
	recursive := t.Accept("recursive")
	var parts []string
	t.List(func() {
		if t.withs++; t.withs > maxWiths {
			t.Fail(pg.TooComplex, "a statement names at most %d queries with WITH", maxWiths)
		}
		c := &cte{name: t.Name(), sql: t.fresh(), aliases: t.columnAliases()}
		t.Expect("as")
		_ = t.Accept("materialized") || t.Accept("not", "materialized")
		t.Expect("(")
		var r relation
		if recursive {
			t.ctes = append(slices.Clip(t.ctes), c)
			r = t.query(c)
		} else {
			r = t.settled(t.query(nil))
			t.ctes = append(slices.Clip(t.ctes), c)
		}
		t.Expect(")")
		c.columns = t.renamed(r.columns, c.aliases)
		parts = append(parts, fmt.Sprintf("%s AS (%s)", c.sql, r.sql))
	})
	return "WITH " + strings.Join(parts, ", ") + " "
}

func (t *translator) intersection() relation {
	r := t.term()
	if !t.Sees("intersect") {
		return r
	}
	for t.Sees("intersect") {
		r = t.combine(r, t.term)
	}
	return enclosed(r) // SQLite would not bind it tighter than UNION
}

func enclosed(r relation) relation {
	return relation{sql: "SELECT * FROM (" + r.sql + ")", columns: r.columns, limited: r.limited}
}

// combine compiles a set operator and its right side.
func (t *translator) combine(left relation, side func() relation) relation {
	operator := t.Next().Text
	if t.OneOf("all", "distinct") == "all" {
		if operator != "union" {
			t.Fail(pg.Unsupported, "ALL is supported only with UNION")
		}
		operator += " all"
	}
	right := side()
	if len(left.columns) != len(right.columns) {
		t.Fail(pg.Syntax, "each side of %s must have the same number of columns", strings.ToUpper(operator))
	}
	sides := []relation{left, right}
	for i, r := range sides {
		if r.scope != nil {
			r.scope.checkGrouping()
		}
		sides[i] = t.converted(r, func(c int) pg.Type { return t.commonType(pg.TypeMismatch, left.columns[c], right.columns[c]) })
	}
	return relation{sql: t.spend(sides[0].sql + " " + operator + " " + sides[1].sql), columns: sides[0].columns}
}

// converted returns r with its columns in other types.
func (t *translator) converted(r relation, typeOf func(column int) pg.Type) relation {
	columns, items, changed := make([]value, len(r.columns)), make([]value, len(r.columns)), false
	for i, c := range r.columns {
		own := value{sql: fmt.Sprint("c", i), typ: c.typ}
		if c.typ == pg.Unknown {
			own = c
		}
		items[i] = t.cast(own, typeOf(i))
		columns[i] = value{name: c.name, typ: items[i].typ, sql: c.sql}
		// An untyped value is held as text or NULL, or is bound in its final type.
		asHeld := c.typ == pg.Unknown && (items[i].typ == pg.Text && c.literal || c.param > 0 && t.Params[c.param-1] == items[i].typ && items[i].typ != pg.Numeric)
		changed = changed || items[i].sql != own.sql && !asHeld
	}
	if changed {
		return relation{sql: "SELECT " + outputs(items) + " FROM (" + r.sql + ")", columns: columns}
	}
	r.columns = columns
	return r
}

// settled gives the columns of r that have no type yet the type text.
func (t *translator) settled(r relation) relation {
	return t.converted(r, func(c int) pg.Type { return t.commonType(pg.TypeMismatch, r.columns[c]) })
}

func outputs(items []value) string {
	named := make([]value, len(items))
	for i, item := range items {
		named[i].sql = fmt.Sprintf("%s AS c%d", item, i)
	}
	return commas(named)
}

func (t *translator) term() relation {
	switch {
	case t.Accept("("):
		r := t.query(nil)
		t.Expect(")")
		return enclosed(r)
	case t.Accept("values"):
		return t.values()
	case t.Accept("table"):
		return t.selectAll(t.namedSource())
	}
	t.Expect("select")
	return t.selection()
}

func (t *translator) selectAll(from source) relation {
	s := &scope{outer: t.scope, sources: []source{from}, columns: from.columns}
	return relation{sql: "SELECT " + outputs(from.columns) + " FROM " + from.sql, columns: from.columns, scope: s}
}

func (t *translator) values() relation {
	defer func(outer *scope) { t.scope = outer }(t.scope)
	t.scope = &scope{outer: t.scope, clause: "VALUES"}
	var rows [][]value
	t.List(func() {
		t.Expect("(")
		if rows = append(rows, t.expressions()); len(rows[0]) != len(rows[len(rows)-1]) {
			t.Fail(pg.Syntax, "VALUES lists must all be the same length")
		}
		t.Expect(")")
	})
	columns, texts := make([]value, len(rows[0])), make([]string, len(rows))
	for c := range columns {
		column := make([]value, len(rows))
		for i, row := range rows {
			column[i] = row[c]
		}
		for i, v := range t.unify(pg.TypeMismatch, column...) {
			rows[i][c] = v
		}
		rows[0][c].sql = "+" + rows[0][c].sql // SQLite would keep the name of a bare column
		name := fmt.Sprint("column", c+1)
		columns[c] = t.computed(rows[0][c].typ, "%s", name).named(name)
	}
	for i, row := range rows {
		texts[i] = "(" + commas(row) + ")"
	}
	// Without a WITH, SQLite makes the list a coroutine, which reads as NULL once a RIGHT JOIN has been through it.
	const form = "SELECT %s FROM (WITH list AS (VALUES %s) SELECT * FROM list)"
	return relation{sql: fmt.Sprintf(form, outputs(columns), strings.Join(texts, ", ")), columns: columns}
}

// selection compiles a SELECT up to its ORDER BY. It reads FROM first, since
// that says what the names before it mean.
func (t *translator) selection() relation {
	s := &scope{outer: t.scope, clause: "FROM"}
	t.scope = s
	defer func() { t.scope = s.outer }()
	r := relation{scope: s, distinct: t.OneOf("distinct", "all") == "distinct"}
	if t.Sees("on") {
		t.Fail(pg.Unsupported, "DISTINCT ON is not supported: use row_number() OVER (PARTITION BY ...)")
	}
	list, tail := t.At, ""
	t.skipToFrom()
	from := t.At
	if t.Accept("from") {
		tail = " FROM " + t.from()
	}
	if s.clause = "WHERE"; t.Accept("where") {
		tail += " WHERE " + t.condition("WHERE").sql
	}
	rest := t.At
	t.At, s.clause, s.uses, s.spans = list, "", nil, nil
	if t.List(func() { r.columns = append(r.columns, t.selectItem()...) }); t.At != from {
		t.Unexpected("a comma, or FROM")
	}
	t.At = rest
	if t.Accept("group", "by") {
		s.clause = "GROUP BY"
		t.List(func() { s.groups = append(s.groups, t.groupKey(r.columns)) })
		tail += " GROUP BY " + commas(s.groups)
	}
	if t.Accept("having") {
		s.clause, s.aggregated = "HAVING", true
		tail += " HAVING " + t.condition("HAVING").sql
	}
	s.clause = ""
	if r.sql = "SELECT "; r.distinct {
		r.sql += "DISTINCT "
	}
	r.sql += outputs(r.columns) + tail
	return r
}

var afterSelectList = []string{"from", "where", "group", "having", "order", "limit", "offset", "fetch", "union", "intersect", "except", ")"}

func (t *translator) skipToFrom() {
	for depth := 0; t.Peek(0).Kind != pg.End; t.At++ {
		isName := t.Peek(0).Kind == pg.Word && (t.Peek(-1).Is("as") || t.Peek(-1).Is("."))
		isOperator := t.Peek(-1).Is("distinct") && (t.Peek(-2).Is("is") || t.Peek(-2).Is("not"))
		switch {
		case depth == 0 && !isName && !isOperator && slices.ContainsFunc(afterSelectList, t.Peek(0).Is):
			return
		case t.Sees("("):
			depth++
		case t.Sees(")"):
			depth--
		}
	}
}

func (t *translator) selectItem() (columns []value) {
	s := t.scope
	switch {
	case t.Sees("*") && len(s.sources) > 0:
		t.At, columns = t.At+1, slices.Clone(s.columns)
	case t.Peek(1).Is(".") && t.Peek(2).Is("*"):
		i := slices.IndexFunc(s.sources, func(from source) bool { return from.name == t.Peek(0).Text })
		if i < 0 {
			t.Fail(pg.NoTable, "missing FROM-clause entry for table %.40q", t.Peek(0).Text)
		}
		t.At, columns = t.At+3, slices.Clone(s.sources[i].columns)
	default:
		v := t.expression()
		return []value{v.named(cmp.Or(t.alias(), v.name, "?column?"))}
	}
	for _, c := range columns {
		t.spend(c.sql)
		s.use(c)
	}
	return columns
}

package query

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// outputColumn takes a column's position or name, if that is a whole key of
// GROUP BY or ORDER BY but for parentheses, and returns its index or -1.
func (t *translator) outputColumn(columns []value) int {
	pairs := t.enclosures()
	token, after := t.Peek(pairs), t.Peek(2*pairs+1)
	if pairs > 0 && !t.Peek(pairs+1).Is(")") || after.Kind != pg.End && !slices.ContainsFunc(append([]string{",", "asc", "desc", "nulls"}, afterSelectList...), after.Is) {
		return -1
	}
	index := -1
	switch token.Kind {
	case pg.Number, pg.String:
		position, err := strconv.Atoi(token.Text)
		if index = position - 1; token.Kind == pg.String || err != nil || index < 0 || index >= len(columns) {
			t.Fail(pg.BadReference, "position %.40s is not in the select list", token.Text)
		}
	case pg.Word, pg.Quoted:
		index = t.find(columns, token.Text)
	}
	if index >= 0 {
		t.At += 2*pairs + 1
	}
	return index
}

// groupKey prefers a name's meaning in FROM to that in the select list.
func (t *translator) groupKey(columns []value) value {
	if token := t.Peek(t.enclosures()); token.Kind == pg.Number || t.find(t.scope.columns, token.Text) < 0 {
		if i := t.outputColumn(columns); i >= 0 {
			return columns[i]
		}
	}
	return t.keyExpression()
}

// keyExpression refuses a constant, which PostgreSQL takes for a position even
// with a sign.
func (t *translator) keyExpression() value {
	v := t.expression()
	if v.literal && !v.weak { // a cast makes it an expression
		t.Fail(pg.BadReference, "a constant here must be a plain position in the select list")
	}
	return v
}

// sortKey prefers a name's meaning in the select list to that in FROM.
func (t *translator) sortKey(r relation) string {
	i := t.outputColumn(r.columns)
	if i < 0 {
		v := t.keyExpression()
		if i = slices.IndexFunc(r.columns, func(c value) bool { return c.sql == v.sql }); i < 0 && r.distinct {
			t.Fail(pg.BadReference, "for SELECT DISTINCT, ORDER BY expressions must appear in the select list")
		} else if i < 0 {
			return v.sql
		}
	}
	return strconv.Itoa(i + 1)
}

// ordering compiles the keys of any ORDER BY. NULL is the largest value.
func (t *translator) ordering(key func() string) string {
	var keys []string
	t.List(func() {
		sql, nulls := key(), "last"
		if t.OneOf("asc", "desc") == "desc" {
			sql, nulls = sql+" DESC", "first"
		}
		if t.Accept("nulls") {
			if nulls = t.OneOf("first", "last"); nulls == "" {
				t.Unexpected("FIRST or LAST")
			}
		}
		keys = append(keys, sql+" NULLS "+nulls)
	})
	return strings.Join(keys, ", ")
}

var rowCount = unary("limit", pg.Int8, pg.Int8, func(n int64) int64 {
	if n < 0 {
		pg.BadLimit.Raise("LIMIT and OFFSET must not be negative")
	}
	return n
})

func (t *translator) limit() string {
	defer func(outer *scope) { t.scope = outer }(t.scope)
	t.scope = &scope{clause: "LIMIT"}
	count := func(ifNull int) string {
		v := t.expression()
		if !v.typ.IsNumber() {
			v = t.coerce(v, pg.Int8, "a count of rows")
		}
		return fmt.Sprintf("coalesce(%s, %d)", t.apply(rowCount, t.cast(v, pg.Int8)), ifNull)
	}
	var limit, offset string
	for {
		switch {
		case limit == "" && t.Accept("limit", "all"):
			limit = "-1"
		case limit == "" && t.Accept("limit"):
			limit = count(-1)
		case limit == "" && (t.Accept("fetch", "first") || t.Accept("fetch", "next")):
			if limit = "1"; !t.Sees("row") && !t.Sees("rows") {
				limit = count(-1)
			}
			t.OneOf("row", "rows")
			t.Expect("only")
		case offset == "" && t.Accept("offset"):
			offset = count(0)
			t.OneOf("row", "rows")
		case limit+offset == "":
			return ""
		default:
			return " LIMIT " + cmp.Or(limit, "-1") + " OFFSET " + cmp.Or(offset, "0")
		}
	}
}

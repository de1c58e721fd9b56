package query

import (
	"fmt"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

func (t *translator) windowFunction(name string, args []value) value {
	result := pg.Int8
	switch n := len(args); {
	case n == 0 && (name == "row_number" || name == "rank" || name == "dense_rank"):
	case n == 0 && (name == "percent_rank" || name == "cume_dist"):
		result = pg.Float8
	case n == 1 && name == "ntile":
		result, args[0] = pg.Int4, t.count(args[0], 1)
	case n == 1 && (name == "first_value" || name == "last_value"), n >= 1 && n <= 3 && (name == "lag" || name == "lead"):
		if n == 3 {
			both := t.unify(pg.TypeMismatch, args[0], args[2])
			args[0], args[2] = both[0], both[1]
		}
		if n > 1 {
			args[1] = t.count(args[1], 0)
		}
		args[0] = t.known(args[0])
		result = args[0].typ
	default:
		t.Fail(pg.NoFunction, "there is no window function %.40s with %d arguments", name, n)
	}
	window, _ := t.window()
	return t.computed(result, "%s(%s)%s", name, commas(args), window)
}

// count insists on a literal integer: the engines differ on negative and NULL ones.
func (t *translator) count(v value, least int64) value {
	n, ok := v.constant.(int64)
	if !ok || !v.typ.IsInteger() || n < least {
		t.Fail(pg.Unsupported, "a window's count of rows must be written as an integer, of at least %d", least)
	}
	return value{sql: strconv.FormatInt(n, 10), typ: pg.Int8}
}

// window compiles OVER (...). A sliding frame is one that rows leave.
func (t *translator) window() (sql string, sliding bool) {
	if t.scope.clause != "" {
		t.Fail(pg.Windowing, "window functions are not allowed in %s", t.scope.clause)
	}
	t.Expect("over", "(")
	if t.Accept("partition", "by") {
		sql = "PARTITION BY " + commas(t.expressions())
	}
	if t.Accept("order", "by") {
		sql += " ORDER BY " + t.ordering(func() string { return t.expression().sql })
	}
	if unit := t.OneOf("rows", "range", "groups"); unit != "" {
		between := t.Accept("between")
		first, last := t.frameEdge(unit), "current row"
		if between {
			t.Expect("and")
			last = t.frameEdge(unit)
		}
		sql, sliding = fmt.Sprintf("%s %s BETWEEN %s AND %s", sql, unit, first, last), first != "unbounded preceding"
	}
	if enlist(&t.windows, sql, func(other string) bool { return other == sql }) == maxWindows {
		t.Fail(pg.TooComplex, "a statement has at most %d different windows", maxWindows)
	}
	t.Expect(")")
	return " OVER (" + sql + ")", sliding
}

func (t *translator) frameEdge(unit string) string {
	if t.Accept("current", "row") {
		return "current row"
	}
	distance := t.OneOf("unbounded")
	if distance == "" {
		if unit == "range" {
			t.Fail(pg.Unsupported, "RANGE with an offset is not supported: use ROWS")
		}
		distance = t.count(t.primary(), 0).sql
	}
	side := t.OneOf("preceding", "following")
	if side == "" {
		t.Unexpected("PRECEDING or FOLLOWING")
	}
	return distance + " " + side
}

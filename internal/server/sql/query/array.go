package query

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// elements has a row for each element of the array in some parameter.
var elements = &Table{Name: "elements", Columns: make([]pg.Column, 1), Args: []pg.Column{{Type: pg.Int8}}, Required: 1}

// anyOf compiles the rest of = ANY($1), which is how drivers pass a list.
func (t *translator) anyOf(left value) value {
	if t.Expect("("); t.Accept("array", "[") {
		return t.among(left, "]", ")")
	} else if path := t.searchPath(); path != nil {
		t.Expect(")")
		all := t.unify(pg.NoFunction, append([]value{left}, path...)...)
		return t.computed(pg.Bool, "%s IN (%s)", all[0], commas(all[1:]))
	} else if t.Peek(0).Kind == pg.String || t.Sees("null") {
		return t.anyOfLiteral(t.known(left))
	} else if t.Peek(0).Kind != pg.Parameter {
		t.Fail(pg.Unsupported, "ANY and ALL take only a parameter, '{...}' or ARRAY[...]: use IN")
	}
	i := t.Parameter(&t.Params)
	t.Expect(")")
	if t.Params[i] == pg.Unknown {
		t.Params[i] = t.known(left).typ.Array()
	}
	if t.Params[i].Element() == pg.Unknown {
		t.Fail(pg.Unsupported, "$%d must be an array", i+1)
	}
	t.Tables = append(t.Tables, elements)
	both := t.unify(pg.NoFunction, left, t.atom(t.Params[i].Element(), "c0"))
	return t.computed(pg.Bool, "%s IN (SELECT %s FROM elements(%d))", both[0], both[1], i)
}

// anyOfLiteral compiles the rest of = ANY('{1,2}') or = ANY(NULL), which a driver sends if it writes parameters into the statement.
func (t *translator) anyOfLiteral(left value) value {
	list := []any{nil}
	if !t.Accept("null") {
		list = pg.NewCodec().Decode(uint32(pg.Text.Array()), []byte(t.Next().Text), pgtype.TextFormatCode).([]any)
	}
	if t.Expect(")"); len(list) == 0 { // the engine would drop the left side of IN (), though it may be an aggregate
		return t.computed(pg.Bool, "%s IN (SELECT NULL WHERE 0)", left)
	}
	items := make([]value, len(list))
	for i, item := range list {
		items[i] = t.constant(left.typ, pg.Unknown.Cast(item, left.typ))
	}
	return t.computed(pg.Bool, "%s IN (%s)", left, commas(items))
}

// elementsOf gives a NULL array one NULL element, which compares as it should.
func elementsOf(array any) Rows {
	list, ok := array.([]any)
	if !ok {
		list = []any{nil}
	}
	return func(yield func([]any, error) bool) {
		for i := range list {
			if !yield(list[i:i+1], nil) {
				return
			}
		}
	}
}

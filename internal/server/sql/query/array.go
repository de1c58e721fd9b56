package query

import "github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"

// elements has a row for each element of the array in some parameter.
var elements = &Table{Name: "elements", Columns: make([]pg.Column, 1), Args: []pg.Column{{Type: pg.Int8}}, Required: 1}

// anyOf compiles the rest of = ANY($1), which is how drivers pass a list.
func (t *translator) anyOf(left value) value {
	if t.Expect("("); t.Accept("array", "[") {
		return t.among(left, "]", ")")
	} else if t.Peek(0).Kind != pg.Parameter {
		t.Fail(pg.Unsupported, "ANY and ALL take only a parameter or ARRAY[...]: use IN")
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

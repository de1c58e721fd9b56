package query

import (
	"fmt"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// Drivers look types up along the search path, which current_schemas gives as an array. No expression
// has an array as its value, so that function is known only where it is searched, measured or indexed.

// searchPath compiles a call of current_schemas to the array's elements. It returns nil if none comes next.
func (t *translator) searchPath() (schemas []value) {
	if !t.Accept("current_schemas", "(") && !t.Accept("pg_catalog", ".", "current_schemas", "(") {
		return nil
	}
	if t.Accept("true") {
		schemas = append(schemas, t.constant(pg.Text, "pg_catalog"))
	} else {
		t.Expect("false")
	}
	t.Expect(")")
	return append(schemas, t.constant(pg.Text, "public"))
}

// ofSearchPath compiles array_upper(PATH, DIMENSION) or (PATH)[INDEX], if one comes next.
func (t *translator) ofSearchPath() (_ value, ok bool) {
	start := t.At
	measured := t.Accept("array_upper", "(")
	var path []value
	if measured || t.Accept("(") {
		path = t.searchPath()
	}
	if path == nil {
		t.At = start
		return value{}, false
	}
	if measured {
		t.Expect(",")
		dimension := t.coerce(t.expression(), pg.Int4, "the dimension")
		t.Expect(")")
		return t.computed(pg.Int4, "CASE %s WHEN 1 THEN %s END", dimension, t.number(strconv.Itoa(len(path)))).named("array_upper"), true
	}
	t.Expect(")")
	t.Expect("[")
	index, cases := t.coerce(t.expression(), pg.Int8, "a subscript"), ""
	t.Expect("]")
	for i, schema := range path {
		cases += fmt.Sprintf(" WHEN %d THEN %s", i+1, schema.sql)
	}
	return t.computed(pg.Text, "CASE %s%s END", index, cases).named("current_schemas"), true
}

package query

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// This is as much of pg_catalog as drivers read to connect and to look up types,
// and psql and SQLAlchemy to list and describe views and functions.

const (
	catalogOID = 11
	publicOID  = 2200
	// firstOID is that of the schema's first table. The others follow in order.
	firstOID = 16384
)

// catalogTable is a table of pg_catalog.
type catalogTable struct {
	Table
	// fixed has the values of the last columns, which are the same in all rows.
	fixed []any
	// rows gives the values of the others. It is nil if the table is empty.
	rows func(schema []*Table) [][]any
}

// newCatalogTable takes columns as pairs of a name and a value. The first few values
// only show the type.
func newCatalogTable(name string, varying int, rows func([]*Table) [][]any, pairs ...any) *catalogTable {
	c := &catalogTable{Table: Table{Name: name}, rows: rows}
	for pair := range slices.Chunk(pairs, 2) {
		column, value := pg.Column{Name: pair[0].(string), Type: pg.Text}, pair[1]
		switch v := value.(type) {
		case int:
			column.Type, value = pg.Int8, int64(v)
		case bool:
			column.Type = pg.Bool
		}
		c.Columns, c.fixed = append(c.Columns, column), append(c.fixed, value)
	}
	c.fixed = c.fixed[varying:]
	return c
}

var catalog = []*catalogTable{
	newCatalogTable("pg_namespace", 2, namespaces, "oid", 0, "nspname", ""),
	newCatalogTable("pg_class", 2, func(schema []*Table) [][]any { return identities(schema, false) },
		"oid", 0, "relname", "", "relnamespace", publicOID, "relkind", "v", "relpersistence", "p", "relreplident", "n",
		"relowner", 0, "relam", 0, "relchecks", 0, "reltablespace", 0, "reloftype", 0, "reltoastrelid", 0, "relhasindex", false,
		"relhasrules", false, "relhastriggers", false, "relrowsecurity", false, "relforcerowsecurity", false, "relispartition", false),
	newCatalogTable("pg_proc", 2, func(schema []*Table) [][]any { return identities(schema, true) },
		"oid", 0, "proname", "", "pronamespace", publicOID, "prokind", "f"),
	newCatalogTable("pg_attribute", 4, attributes, "attrelid", 0, "attnum", 0, "attname", "", "atttypid", 0,
		"atttypmod", -1, "attcollation", 0, "attidentity", "", "attgenerated", "", "atthasdef", false, "attnotnull", false, "attisdropped", false),
	newCatalogTable("pg_type", 6, types, "oid", 0, "typname", "", "typarray", 0, "typelem", 0, "typlen", 0, "typinput", "",
		"typnamespace", catalogOID, "typtype", "b", "typdelim", ",", "typcollation", 0),
	newCatalogTable("pg_am", 0, nil, "oid", 0, "amname", ""),
	newCatalogTable("pg_attrdef", 0, nil, "adrelid", 0, "adnum", 0, "adbin", ""),
	newCatalogTable("pg_collation", 0, nil, "oid", 0, "collname", ""),
}

func findCatalogTable(name string) *catalogTable {
	if i := slices.IndexFunc(catalog, func(c *catalogTable) bool { return c.Name == name }); i >= 0 {
		return catalog[i]
	}
	return nil
}

func (c *catalogTable) read(schema []*Table) Rows {
	return func(yield func([]any, error) bool) {
		if c.rows == nil {
			return
		}
		for _, row := range c.rows(schema) {
			if !yield(append(row, c.fixed...), nil) {
				return
			}
		}
	}
}

func namespaces([]*Table) [][]any {
	return [][]any{{int64(catalogOID), "pg_catalog"}, {int64(publicOID), "public"}}
}

func identities(schema []*Table, functions bool) (rows [][]any) {
	for i, table := range schema {
		if (table.Args != nil) == functions {
			rows = append(rows, []any{int64(firstOID + i), table.Name})
		}
	}
	return rows
}

func attributes(schema []*Table) (rows [][]any) {
	for _, view := range identities(schema, false) {
		for i, c := range schema[view[0].(int64)-firstOID].Columns {
			rows = append(rows, []any{view[0], int64(i + 1), c.Name, int64(c.Type)})
		}
	}
	return rows
}

func knownTypes() []pg.Type { return slices.Compact(slices.Sorted(maps.Values(typeNames))) }

func types([]*Table) (rows [][]any) {
	for _, typ := range knownTypes() {
		input := typ.Short() + "in"
		if typ == pg.Numeric || typ == pg.Timestamp || typ == pg.Interval {
			input = typ.Short() + "_in"
		}
		rows = append(rows, []any{int64(typ), typ.Short(), int64(typ.Array()), int64(0), int64(typ.Size()), input},
			[]any{int64(typ.Array()), "_" + typ.Short(), int64(0), int64(typ), int64(-1), "array_in"})
	}
	return rows
}

func typeName(oid int64) string {
	for _, typ := range knownTypes() {
		if int64(typ) == oid {
			return typ.String()
		} else if int64(typ.Array()) == oid {
			return typ.String() + "[]"
		}
	}
	return "???" // as PostgreSQL says
}

// catalogFunctions returns the functions that go with the catalog.
func catalogFunctions(schema []*Table) []*overload {
	const oid, text = pg.Int8, pg.Text
	about := func(name string, result pg.Type, answer func(*Table) any) *overload {
		return &overload{name, []pg.Type{oid}, result, func(args []any) any {
			if i := args[0].(int64) - firstOID; i >= 0 && i < int64(len(schema)) {
				return answer(schema[i])
			}
			return nil
		}}
	}
	return []*overload{
		about("pg_table_is_visible", pg.Bool, func(*Table) any { return true }),
		about("pg_function_is_visible", pg.Bool, func(*Table) any { return true }),
		about("pg_get_function_arguments", text, func(t *Table) any { return declaration(t.Args, t.Required) }),
		about("pg_get_function_result", text, func(t *Table) any { return "TABLE(" + declaration(t.Columns, len(t.Columns)) + ")" }),
		unary("pg_get_userbyid", oid, text, func(int64) string { return "admin" }),
		unary("regtype", oid, text, typeName),
		unary("regproc", text, text, func(name string) string { return strings.TrimPrefix(name, "pg_catalog.") }),
		{"pg_is_in_recovery", nil, pg.Bool, func([]any) any { return false }}, // every node takes changes
		binary("format_type", oid, oid, text, func(oid, _ int64) string { return typeName(oid) }),
		ternary("pg_get_expr", text, oid, pg.Bool, text, func(expression string, _ int64, _ bool) string { return expression }),
		{"to_regtype", []pg.Type{text}, oid, func(args []any) any {
			for _, typ := range knownTypes() {
				if name := args[0].(string); typeNames[name] == typ || name == typ.String() {
					return int64(typ)
				}
			}
			return nil
		}},
	}
}

func declaration(columns []pg.Column, required int) string {
	var parts []string
	for i, c := range columns {
		if parts = append(parts, c.Name+" "+c.Type.String()); i >= required {
			parts[i] += " DEFAULT NULL"
		}
	}
	return strings.Join(parts, ", ")
}

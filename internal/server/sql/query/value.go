package query

import (
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// value is a compiled expression.
type value struct {
	sql string // needs no parentheses
	typ pg.Type
	// name is that of the column that it would make. A weak one gives way to a cast's.
	name string
	weak bool
	// A literal's value is known. Unknown is the type only of a literal string,
	// NULL, or a parameter, whose number from 1 is in param.
	literal  bool
	constant any
	param    int
}

// computed returns the result of an operation. SQLite would pass a collation up
// from the operands, so the types that it holds as text name their own.
func (t *translator) computed(typ pg.Type, format string, args ...any) value {
	sql := "(" + t.spend(fmt.Sprintf(format, args...)) + ")"
	switch typ {
	case pg.Numeric:
		sql = "(" + sql + " COLLATE decimal)"
	case pg.Text:
		sql = "(" + sql + " COLLATE BINARY)"
	}
	return value{sql: sql, typ: typ}
}

// atom returns a column or a parameter. Text needs no collation here, and with
// one the engine would not look a view up by name = 'a' OR name = 'b'.
func (t *translator) atom(typ pg.Type, sql string) value {
	if typ == pg.Numeric {
		return t.computed(typ, "%s", sql)
	}
	return value{sql: sql, typ: typ}
}

func (v value) String() string { return v.sql }

func (v value) named(name string) value {
	v.name, v.weak = name, false
	return v
}

// byDefault gives a value the name of another, or else a weak one.
func (v value) byDefault(other value, name string) value {
	if v.name, v.weak = other.name, other.name == "" || other.weak; v.weak {
		v.name = name
	}
	return v
}

func (t *translator) constant(typ pg.Type, constant any) value {
	v := t.atom(typ, t.bind(slot{constant: constant}))
	v.literal, v.constant = true, constant
	return v
}

func (t *translator) parameter(index int) value {
	if t.Params[index].Element() != pg.Unknown {
		t.Fail(pg.Unsupported, "an array can only be used in = ANY($%d)", index+1)
	}
	v := t.atom(t.Params[index], t.bind(slot{param: index + 1}))
	v.param = index + 1
	return v
}

// cast converts a value, as if the user had asked.
func (t *translator) cast(v value, to pg.Type) value {
	from := v.typ
	switch {
	case from == to:
		return v
	case !from.Casts(to):
		t.Fail(pg.CannotCast, "cannot cast type %s to %s", from, to)
	case v.literal:
		return t.constant(to, from.Cast(v.constant, to)).named(v.name)
	case from == pg.Unknown:
		if t.Params[v.param-1] == pg.Unknown {
			t.Params[v.param-1] = to
		}
		return t.cast(t.parameter(v.param-1), to).named(v.name)
	case from.IsInteger() && to.IsInteger() && from.Widens(to):
		v.typ = to
		return v
	}
	return t.apply(&overload{
		name: "cast", args: []pg.Type{from}, result: to, do: func(args []any) any { return from.Cast(args[0], to) },
	}, v).named(v.name)
}

// coerce converts a value, if that needs no cast.
func (t *translator) coerce(v value, to pg.Type, role string) value {
	if !v.typ.Widens(to) {
		t.Fail(pg.TypeMismatch, "%s must be of type %s, not %s", role, to, v.typ)
	}
	return t.cast(v, to)
}

// known gives a value that has no type yet the type text.
func (t *translator) known(v value) value { return t.cast(v, t.commonType(pg.TypeMismatch, v)) }

// commonType returns the type to which all the values widen.
func (t *translator) commonType(mismatch pg.Code, values ...value) pg.Type {
	common := pg.Unknown
	for _, v := range values {
		if v.typ == pg.Unknown && v.param > 0 {
			v.typ = t.Params[v.param-1]
		}
		if common.Widens(v.typ) {
			common = v.typ
		} else if !v.typ.Widens(common) {
			t.Fail(mismatch, "types %s and %s cannot be matched: cast one of them", common, v.typ)
		}
	}
	if common == pg.Unknown {
		return pg.Text
	}
	return common
}

// unify converts values to their common type.
func (t *translator) unify(mismatch pg.Code, values ...value) []value {
	common, unified := t.commonType(mismatch, values...), make([]value, len(values))
	for i, v := range values {
		unified[i] = t.cast(v, common)
	}
	return unified
}

func commas(values []value) string {
	texts := make([]string, len(values))
	for i, v := range values {
		texts[i] = v.sql
	}
	return strings.Join(texts, ", ")
}

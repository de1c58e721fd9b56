package query

import (
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// overload is one form of a function or an operator. It is NULL if any argument
// is, and gives the same result for the same arguments.
type overload struct {
	name   string
	args   []pg.Type
	result pg.Type
	do     func(args []any) any
}

func (o *overload) signature() *overload { return o }

func (o *overload) same(other *overload) bool {
	return o.name == other.name && o.result == other.result && slices.Equal(o.args, other.args)
}

// resolve picks the form of a function that its arguments fit best.
func resolve[F interface{ signature() *overload }](t *translator, name string, forms []F, args []value) (best F) {
	const misfit = 1 << 20
	least := misfit
	for _, form := range forms {
		o, cost := form.signature(), 0
		if o.name != name || len(o.args) != len(args) {
			continue
		}
		for i, arg := range args {
			switch to, other := o.args[i], args[len(args)-1-i].typ; {
			case !arg.typ.Widens(to):
				cost = misfit
			case arg.typ == to, arg.typ == pg.Unknown && to == other:
			case to == pg.Text, arg.typ != pg.Unknown && to.IsInteger():
				cost++
			case to == pg.Float8:
				cost += 3
			default:
				cost += 4
			}
		}
		if cost < least {
			best, least = form, cost
		}
	}
	if least == misfit {
		types := make([]string, len(args))
		for i, arg := range args {
			types[i] = arg.typ.String()
		}
		t.Fail(pg.NoFunction, "there is no function or operator %.40s(%.200s): check its name, or cast its arguments", name, strings.Join(types, ", "))
	}
	return best
}

func (t *translator) arguments(types []pg.Type, args []value) []value {
	converted := make([]value, len(args))
	for i, arg := range args {
		converted[i] = t.cast(arg, types[i])
	}
	return converted
}

func (t *translator) apply(o *overload, args ...value) value {
	return t.computed(o.result, "f%d(%s)", enlist(&t.functions, o, o.same), commas(t.arguments(o.args, args)))
}

// call compiles a call of one of the functions and operators.
func (t *translator) call(name string, args ...value) value {
	return t.apply(resolve(t, name, functions(), args), args...)
}

// function compiles NAME(...).
func (t *translator) function() value {
	name := t.Name()
	if name == "trim" {
		name = "btrim"
	}
	if name == "exists" {
		r, ok := t.subquery()
		if !ok {
			t.Unexpected("a subquery")
		}
		// SQLite would drop a DISTINCT at the top, though an OFFSET depends on it.
		return t.computed(pg.Bool, "EXISTS (%s)", enclosed(r).sql).named(name)
	}
	t.Expect("(")
	if slices.ContainsFunc(aggregates(), func(a *aggregate) bool { return a.name == name }) || name == "count" {
		return t.aggregation(name).named(name)
	}
	var args []value
	switch {
	case name == "extract":
		args = append(args, t.constant(pg.Text, t.Next().Text))
		t.Expect("from")
		args = append(args, t.expression())
	case name == "position":
		part := t.above(bindsIn)
		t.Expect("in")
		args = append(args, t.expression(), part)
	case !t.Sees(")"):
		args = t.expressions()
		for _, word := range []string{"from", "for"} {
			if name != "substring" || !t.Accept(word) {
				break
			}
			args = append(args, t.expression())
		}
	}
	t.Expect(")")
	if t.Sees("over") {
		return t.windowFunction(name, args).named(name)
	}
	return t.scalar(name, args).named(name)
}

// scalar compiles the functions that are not strict or not pure, and then the rest.
func (t *translator) scalar(name string, args []value) value {
	if text, ok := t.schema.Constants[name]; ok && args == nil {
		return t.computed(pg.Text, "%s", t.constant(pg.Text, text))
	}
	switch n := len(args); {
	case n == 0 && (name == "now" || name == "current_timestamp"):
		return t.computed(pg.Timestamp, "%s", t.bind(slot{now: true}))
	case n > 0 && name == "coalesce":
		args = t.unify(pg.TypeMismatch, args...)
		return t.computed(args[0].typ, "coalesce(%s, NULL)", commas(args))
	case n == 2 && name == "nullif":
		if !args[0].typ.IsInteger() || !args[1].typ.IsInteger() {
			args = t.unify(pg.NoFunction, args...)
		}
		return t.computed(args[0].typ, "nullif(%s)", commas(args))
	case n > 0 && (name == "greatest" || name == "least"): // these skip NULLs, and SQLite's do not
		args = t.unify(pg.TypeMismatch, args...)
		filled := make([]value, n)
		for i, arg := range args {
			filled[i] = t.computed(arg.typ, "coalesce(%s, %s)", arg, commas(args))
		}
		if name == "greatest" {
			return t.computed(args[0].typ, "max(%s, %s)", filled[0], commas(filled))
		}
		slices.Reverse(filled) // of 1.0 and 1.00 the first must win, and min takes the last
		return t.computed(args[0].typ, "min(%s, %s)", filled[0], commas(filled))
	case n > 0 && name == "concat":
		for i, arg := range args {
			if args[i] = t.cast(arg, pg.Text); arg.typ == pg.Bool {
				args[i] = t.call("left", args[i], t.number("1"))
			}
		}
		return t.computed(pg.Text, "concat(%s)", commas(args))
	case n > 1 && name == "substring" && args[1].typ == pg.Unknown && args[n-1].typ == pg.Unknown:
		t.Fail(pg.Unsupported, "substring with a pattern is not supported: give a position as an integer, or use substr")
	case n == 1 && name == "pg_typeof":
		// The argument stays in the query: it may be the aggregate that makes one row of many.
		return t.computed(pg.Text, "CASE WHEN %s IS NULL THEN %[2]s ELSE %[2]s END", args[0], t.constant(pg.Text, args[0].typ.String()))
	}
	return t.apply(resolve(t, name, slices.Concat(functions(), catalogFunctions(t.described)), args), args...)
}

// aggregation compiles an aggregate from after its parenthesis.
func (t *translator) aggregation(name string) value {
	s := t.scope
	clause, uses, spans, outer := s.clause, len(s.uses), len(s.spans), s.outerUses()
	wasAggregated := s.aggregated
	s.aggregated = false

	var args []value
	var distinct, order, filter string
	if name != "count" || !t.Accept("*") {
		distinct = t.OneOf("distinct")
		args = t.expressions()
	}
	if t.Accept("order", "by") {
		order = " ORDER BY " + t.ordering(func() string { return t.expression().sql })
	}
	t.Expect(")")
	if t.Accept("filter", "(", "where") {
		filter = " FILTER (WHERE " + t.condition("FILTER").sql + ")"
		t.Expect(")")
	}
	window, sliding := "", false
	switch {
	case t.Sees("over"):
		s.aggregated = s.aggregated || wasAggregated
		window, sliding = t.window()
	case s.aggregated:
		t.Fail(pg.Grouping, "aggregate function calls cannot be nested")
	case clause != "" && clause != "HAVING":
		t.Fail(pg.Grouping, "aggregate functions are not allowed in %s", clause)
	case len(s.uses) == uses && s.outerUses() > outer:
		t.Fail(pg.Unsupported, "an aggregate must use a column of its own query")
	default:
		s.aggregated, s.uses, s.spans = true, s.uses[:uses], s.spans[:spans]
	}
	if name == "count" && len(args) < 2 {
		return t.computed(pg.Int8, "count(%s %s%s)%s%s", distinct, commas(args), order, filter, window)
	}
	a := resolve(t, name, aggregates(), args)
	return t.computed(a.result, "%s(%s %s%s)%s%s", t.aggregateName(a, sliding), distinct, commas(t.arguments(a.args, args)), order, filter, window)
}

func (s *scope) outerUses() (n int) {
	for s = s.outer; s != nil; s = s.outer {
		n += len(s.uses)
	}
	return n
}

func (t *translator) aggregateName(a *aggregate, sliding bool) string {
	if a.native != "" {
		return a.native
	}
	index := enlist(&t.aggregates, a, func(b *aggregate) bool { return a.same(&b.overload) })
	return aggregateName(index, sliding)
}

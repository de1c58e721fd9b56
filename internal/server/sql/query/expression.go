package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// How tightly operators bind in PostgreSQL, loosest first.
const (
	bindsOr = iota + 1
	bindsAnd
	bindsNot
	bindsIs
	bindsComparison
	bindsIn
	bindsOther
	bindsSum
	bindsProduct
	bindsPower
	bindsSign
	bindsCast
)

var binding = map[string]int{
	"or": bindsOr, "and": bindsAnd, "is": bindsIs, "isnull": bindsIs, "notnull": bindsIs,
	"=": bindsComparison, "<>": bindsComparison, "!=": bindsComparison,
	"<": bindsComparison, "<=": bindsComparison, ">": bindsComparison, ">=": bindsComparison,
	"not": bindsIn, "in": bindsIn, "between": bindsIn, "like": bindsIn, "ilike": bindsIn,
	"||": bindsOther, "&": bindsOther, "|": bindsOther, "<<": bindsOther, ">>": bindsOther,
	"~": bindsOther, "~*": bindsOther, "!~": bindsOther, "!~*": bindsOther,
	"+": bindsSum, "-": bindsSum, "*": bindsProduct, "/": bindsProduct, "%": bindsProduct, "^": bindsPower, "::": bindsCast,
	"operator": bindsOther, "collate": bindsCast,
}

func (t *translator) expression() value { return t.above(0) }

func (t *translator) expressions() (values []value) {
	t.List(func() { values = append(values, t.expression()) })
	return values
}

func (t *translator) condition(role string) value {
	return t.coerce(t.expression(), pg.Bool, "the argument of "+role)
}

// above compiles an expression whose operators bind more tightly than floor.
func (t *translator) above(floor int) value {
	defer t.nest()()
	uses := len(t.scope.uses)
	v := t.prefixed()
	for last := 0; ; {
		t.scope.note(v, uses)
		operator := t.Peek(0)
		binds := binding[operator.Text]
		if binds <= floor || !operator.Is(operator.Text) {
			return v
		}
		if binds == last && binds == bindsComparison {
			t.Unexpected("AND between two comparisons")
		}
		t.At++
		v, last = t.infix(v, operator.Text, binds), binds
	}
}

func (t *translator) prefixed() value {
	switch {
	case t.Accept("not"):
		return t.computed(pg.Bool, "NOT %s", t.coerce(t.above(bindsNot), pg.Bool, "the argument of NOT"))
	case t.Sees("-") && t.Peek(1).Kind == pg.Number && !t.Peek(2).Is("::"):
		t.At++
		return t.number("-" + t.Next().Text)
	case t.Sees("-") || t.Sees("+"):
		return t.call(t.Next().Text, t.above(bindsSign))
	}
	return t.primary()
}

func (t *translator) infix(left value, operator string, binds int) value {
	switch binds {
	case bindsOr, bindsAnd:
		role := "the argument of " + strings.ToUpper(operator)
		return t.computed(pg.Bool, "%s %s %s", t.coerce(left, pg.Bool, role), operator, t.coerce(t.above(binds), pg.Bool, role))
	case bindsIs:
		return t.is(left, operator)
	case bindsComparison:
		switch {
		case operator == "=" && t.Accept("any"):
			return t.anyOf(left)
		case (operator == "<>" || operator == "!=") && t.Accept("all"):
			return t.computed(pg.Bool, "NOT %s", t.anyOf(left))
		case t.Sees("any") || t.Sees("all") || t.Sees("some"):
			t.Fail(pg.Unsupported, "only = ANY and <> ALL are supported")
		}
		return t.compare(left, operator, t.above(binds))
	case bindsIn:
		if operator == "not" {
			return t.computed(pg.Bool, "NOT %s", t.member(left, t.OneOf("in", "between", "like", "ilike")))
		}
		return t.member(left, operator)
	case bindsCast:
		if operator != "collate" {
			return t.castTo(left)
		}
		if t.Accept("pg_catalog", "."); !t.Accept("default") {
			t.Fail(pg.Unsupported, "the only collation is the default, C.UTF-8")
		}
		return t.coerce(left, pg.Text, "the argument of COLLATE")
	}
	if operator == "operator" { // as in OPERATOR(pg_catalog.~)
		t.Expect("(")
		t.Accept("pg_catalog", ".")
		operator = t.Next().Text
		t.Expect(")")
	}
	right := t.above(binds)
	if operator == "||" && (left.typ.Widens(pg.Text) || right.typ.Widens(pg.Text)) {
		return t.computed(pg.Text, "%s || %s", t.cast(left, pg.Text), t.cast(right, pg.Text))
	}
	return t.call(operator, left, right)
}

func (t *translator) compare(left value, operator string, right value) value {
	both := t.unify(pg.NoFunction, left, right)
	return t.computed(pg.Bool, "%s %s %s", both[0], operator, both[1])
}

func (t *translator) is(left value, operator string) value {
	if operator != "is" {
		return t.computed(pg.Bool, "%s %s", left, operator)
	}
	negated := t.Accept("not")
	var right value
	switch {
	case t.Accept("null"):
		return t.computed(pg.Bool, "%s %s", left, map[bool]string{false: "ISNULL", true: "NOTNULL"}[negated])
	case t.Accept("distinct", "from"):
		right, negated = t.above(bindsIs), !negated
	case t.Sees("true") || t.Sees("false"):
		right = t.primary()
	case t.Accept("unknown"):
		right = t.constant(pg.Bool, nil)
	default:
		t.Unexpected("NULL, TRUE, FALSE or DISTINCT FROM")
	}
	return t.compare(left, map[bool]string{false: "IS", true: "IS NOT"}[negated], right)
}

// member compiles the rest of IN, BETWEEN, LIKE or ILIKE.
func (t *translator) member(left value, operator string) value {
	switch operator {
	case "between":
		low := t.compare(left, ">=", t.above(bindsIn))
		t.Expect("and")
		return t.computed(pg.Bool, "%s AND %s", low, t.compare(left, "<=", t.above(bindsIn)))
	case "like", "ilike":
		args := []value{left, t.above(bindsIn)}
		if t.Accept("escape") {
			args[1] = t.call("like_escape", args[1], t.above(bindsIn))
		}
		if operator == "ilike" {
			args[0], args[1] = t.call("lower", args[0]), t.call("lower", args[1])
		}
		args = t.arguments(resolve(t, "like", []*overload{like}, args).args, args)
		return t.computed(pg.Bool, "%s LIKE %s", args[0], args[1]) // the engine offers this form to views
	case "":
		t.Unexpected("IN, BETWEEN or LIKE")
	}
	extra := max(0, t.enclosures()-1) // IN ((SELECT ...)) is not a list of one value
	t.At += extra
	if r, ok := t.subquery(); ok {
		t.At += extra
		r = t.oneColumn(r)
		common := t.commonType(pg.NoFunction, left, r.columns[0])
		return t.computed(pg.Bool, "%s IN (%s)", t.cast(left, common), t.converted(r, func(int) pg.Type { return common }).sql)
	}
	t.At -= extra
	t.Expect("(")
	return t.among(left, ")")
}

// enclosures counts the pairs of parentheses that come next, if they all hold the
// same thing. Otherwise it returns 0.
func (t *translator) enclosures() (pairs int) {
	for pairs < maxDepth && t.Peek(pairs).Is("(") {
		pairs++
	}
	ahead := pairs
	for depth := 0; pairs > 0 && t.Peek(ahead).Kind != pg.End && (depth > 0 || !t.Peek(ahead).Is(")")); ahead++ {
		if t.Peek(ahead).Is("(") {
			depth++
		} else if t.Peek(ahead).Is(")") {
			depth--
		}
	}
	for i := range pairs {
		if !t.Peek(ahead + i).Is(")") {
			return 0
		}
	}
	return pairs
}

// among compiles a test for membership of a list, and takes the symbols that close it.
func (t *translator) among(left value, closing ...string) value {
	all := t.unify(pg.NoFunction, append([]value{left}, t.expressions()...)...)
	for _, symbol := range closing {
		t.Expect(symbol)
	}
	return t.computed(pg.Bool, "%s IN (%s)", all[0], commas(all[1:]))
}

// subquery compiles a query in parentheses, if one comes next.
func (t *translator) subquery() (r relation, ok bool) {
	if !t.Sees("(") || t.Peek(1).Is("(") || !Starts(t.Tokens) {
		return r, false
	}
	t.Expect("(")
	r = t.settled(t.query(nil))
	t.Expect(")")
	return r, true
}

func (t *translator) oneColumn(r relation) relation {
	if len(r.columns) != 1 {
		t.Fail(pg.Syntax, "the subquery must return only one column")
	}
	return r
}

func (t *translator) number(text string) value {
	if n, err := strconv.ParseInt(text, 10, 32); err == nil {
		return t.constant(pg.Int4, n)
	} else if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return t.constant(pg.Int8, n)
	}
	return t.constant(pg.Numeric, pg.ParseDecimal(text))
}

func (t *translator) primary() value {
	if r, ok := t.subquery(); ok { // SQLite would take the first of many rows
		c := t.oneColumn(r).columns[0]
		return t.computed(c.typ, "SELECT %s(c0) FROM (%s)", t.aggregateName(onlyRow(c.typ), false), r.sql).named(c.name)
	}
	if v, ok := t.ofSearchPath(); ok {
		return v
	}
	token := t.Peek(0)
	switch {
	case token.Kind == pg.Number:
		return t.number(t.Next().Text)
	case token.Kind == pg.String:
		return t.constant(pg.Unknown, t.Next().Text)
	case token.Kind == pg.Parameter:
		return t.parameter(t.Parameter(&t.Params))
	case t.Accept("null"):
		return t.constant(pg.Unknown, nil)
	case t.OneOf("true", "false") != "":
		return t.constant(pg.Bool, token.Text == "true")
	case t.Accept("("):
		v := t.expression()
		t.Expect(")")
		return v
	case t.Accept("case"):
		return t.cases()
	case t.Accept("cast", "("):
		v := t.expression()
		t.Expect("as")
		v = t.castTo(v)
		t.Expect(")")
		return v
	case token.Kind == pg.Word && t.Peek(1).Kind == pg.String: // as in interval '1 hour'
		v := t.castTo(t.constant(pg.Unknown, t.Peek(1).Text))
		if t.At++; t.seesUnit() {
			t.Fail(pg.Unsupported, "put the unit inside the quotes")
		}
		return v
	case t.OneOf("current_user", "session_user", "user", "current_schema", "current_timestamp") != "":
		t.Accept("(", ")")
		return t.scalar(token.Text, nil).named(token.Text)
	case t.Accept("pg_catalog", ".") && !t.Peek(1).Is("("):
		return t.column()
	case t.Peek(1).Is("(") && (isName(token) || token.Is("left") || token.Is("right")):
		return t.function()
	case !isName(token):
		t.Unexpected("an expression")
	}
	return t.column()
}

func (t *translator) cases() value {
	var subject value
	if !t.Sees("when") {
		subject = t.known(t.expression())
	}
	var tests, results []value
	for t.Expect("when"); ; {
		if subject.sql == "" {
			tests = append(tests, t.condition("WHEN"))
		} else {
			tests = append(tests, t.compare(subject, "=", t.expression()))
		}
		t.Expect("then")
		if results = append(results, t.expression()); !t.Accept("when") {
			break
		}
	}
	otherwise := t.constant(pg.Unknown, nil)
	if t.Accept("else") {
		otherwise = t.expression()
	}
	t.Expect("end")
	results = t.unify(pg.TypeMismatch, append(results, otherwise)...)
	var sql strings.Builder
	for i, test := range tests {
		sql.WriteString(" WHEN " + test.sql + " THEN " + results[i].sql)
	}
	return t.computed(results[0].typ, "CASE%s ELSE %s END", &sql, results[len(tests)]).byDefault(otherwise, "case")
}

var typeNames = map[string]pg.Type{
	"boolean": pg.Bool, "bool": pg.Bool, "smallint": pg.Int2, "int2": pg.Int2, "integer": pg.Int4, "int": pg.Int4, "int4": pg.Int4,
	"bigint": pg.Int8, "int8": pg.Int8, "numeric": pg.Numeric, "decimal": pg.Numeric, "float": pg.Float8, "float8": pg.Float8,
	"text": pg.Text, "varchar": pg.Text, "timestamptz": pg.Timestamp, "interval": pg.Interval,
}

func (t *translator) seesUnit() bool {
	return slices.ContainsFunc([]string{"year", "month", "day", "hour", "minute", "second"}, t.Peek(0).Is)
}

// TypeName takes the name of a type.
func TypeName(t *pg.Tokens) pg.Type {
	switch {
	case t.Accept("double", "precision"):
		return pg.Float8
	case t.Accept("timestamp", "with", "time", "zone"):
		return pg.Timestamp
	case typeNames[t.Peek(0).Text] == pg.Unknown:
		t.Fail(pg.Unsupported, "the types are boolean, smallint, integer, bigint, numeric, double precision, text, timestamptz and interval")
	}
	return typeNames[t.Name()]
}

// castTo takes the name of a type, and converts a value to it.
func (t *translator) castTo(v value) value {
	t.Accept("pg_catalog", ".")
	if name := t.OneOf("regtype", "regproc"); name != "" {
		return t.scalar(name, []value{v})
	}
	to := TypeName(t.Tokens)
	if to == pg.Interval && t.seesUnit() {
		t.Fail(pg.Unsupported, "a cast to interval takes no unit: put it inside the quotes, or AS before a name")
	}
	result := t.cast(v, to)
	if to == pg.Numeric && t.Accept("(") {
		result = t.call("numeric", append([]value{result}, t.expressions()...)...)
		t.Expect(")")
	}
	return result.byDefault(v, to.Short())
}

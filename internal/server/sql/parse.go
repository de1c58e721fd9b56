package sql

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// parser reads the statements that are not queries.
type parser struct {
	*pg.Tokens
	*Session
	// parsing ends once the statement has been read. Each run of it has a context of its own.
	parsing context.Context
	params  []pg.Type
	// querySize is the memory of the query in it, if it has one.
	querySize int64
}

// Fail raises an error at the next token.
func (p *parser) Fail(code pg.Code, format string, args ...any) { p.Tokens.Fail(code, format, args...) }

var ops = []string{string(recipe.Dedisperse), string(recipe.Filter), string(recipe.FFT), string(recipe.IFFT)}

func (p *parser) statement() *Statement {
	if op := p.OneOf(ops...); op != "" {
		return p.job(op)
	}
	switch {
	case p.Accept("explain"):
		return p.explain()
	case p.Accept("alter", "user"):
		return p.alterUser()
	case p.Accept("create", "project"):
		return p.createProject()
	case p.Accept("alter", "project"):
		return p.alterProject()
	case p.Accept("drop", "project"):
		return p.dropProject()
	case p.Accept("alter", "node"):
		return p.alterNode()
	case p.Accept("alter", "cluster"):
		return p.alterCluster()
	case p.Accept("alter"):
		return p.alter()
	case p.Accept("drop"):
		return p.drop()
	case p.Accept("undrop", "found"):
		return p.bringBack()
	case p.Accept("undrop"):
		return p.undrop()
	case p.Accept("cancel"):
		return p.cancel()
	case p.Accept("wait"):
		return p.wait()
	case p.Accept("begin"), p.Accept("start", "transaction"):
		return p.begin()
	case p.Accept("commit"), p.Accept("end"):
		return p.end(true)
	case p.Accept("rollback"), p.Accept("abort"):
		return p.end(false)
	case p.Sees("savepoint"), p.Sees("release"):
		// Drivers send these unasked. There is no ROLLBACK TO, so they need not be kept.
		tag := strings.ToUpper(p.Next().Text)
		p.Accept("savepoint")
		p.Name()
		return command(tag, func(context.Context) error { return nil })
	case p.Accept("rollback", "to"):
		p.Fail(pg.Unsupported, "ROLLBACK TO is not supported: roll back the whole transaction")
	case p.Accept("set"):
		return p.set()
	case p.Accept("reset"):
		return p.reset("RESET")
	case p.Accept("discard"):
		return p.reset("DISCARD ALL")
	case p.Accept("close", "all"): // asyncpg's pool sends these two when it takes a connection back
		return command("CLOSE CURSOR ALL", func(context.Context) error {
			p.client.CloseIdle()
			return nil
		})
	case p.Accept("unlisten", "*"): // there is no LISTEN
		return command("UNLISTEN", func(context.Context) error { return nil })
	case p.Accept("show"):
		return p.show()
	case p.Accept("deallocate"):
		name := ""
		if p.Accept("prepare"); !p.Accept("all") {
			name = p.Name()
		}
		return command("DEALLOCATE", func(context.Context) error { return p.client.Deallocate(name) })
	}
	const known = "SELECT, DEDISPERSE, FILTER, FFT, IFFT, EXPLAIN, ALTER SIGNAL, DROP SIGNAL, CANCEL JOB or WAIT FOR JOB"
	if slices.ContainsFunc(strings.Fields("insert update delete create copy declare prepare grant truncate vacuum"), p.Peek(0).Is) {
		p.Fail(pg.Unsupported, "%s is not supported: the statements are %s", strings.ToUpper(p.Peek(0).Text), known)
	}
	p.Unexpected(known)
	return nil
}

// action makes a statement of a function.
func (p *parser) action(tag string, columns []pg.Column, do func(ctx context.Context, params []any, emit emitter) error) *Statement {
	return &Statement{Tag: tag, Columns: columns, run: func(ctx context.Context, params []any) query.Rows {
		return produce(func(emit emitter) error { return do(ctx, params, emit) })
	}}
}

// change makes a statement that commits by itself, and whose outcome a view shows. do may return a notice of that.
func (p *parser) change(tag, view string, do func(ctx context.Context, params []any) (notice string, err error)) *Statement {
	return writing(p.action(tag, nil, func(ctx context.Context, params []any, _ emitter) error {
		notice, err := do(ctx, params)
		if err != nil {
			return doubted(ctx, err, "the change may or may not have been made: look in the view "+view)
		}
		p.block.wrote = true
		if notice != "" {
			p.client.Notify(pg.Success, notice)
		}
		return nil
	}))
}

// administer is change for administrators.
func (p *parser) administer(tag, view string, do func(ctx context.Context, params []any) error) *Statement {
	return p.change(tag, view, func(ctx context.Context, params []any) (string, error) {
		if err := p.caller.MustBeAdmin(); err != nil {
			return "", err
		}
		return "", do(ctx, params)
	})
}

func writing(s *Statement) *Statement {
	s.writes = true
	return s
}

// term is the text of a value, given the parameters. A parameter is only ever
// a value, or a list of them: its text is not parsed as SQL.
type term func(params []any) string

// term takes a name, a string, a number or a parameter. A parameter whose type
// the client has not declared gets the one that is natural here.
func (p *parser) term(natural pg.Type) term {
	if p.Peek(0).Kind == pg.Parameter {
		i := p.Parameter(&p.params)
		if p.params[i] == pg.Unknown {
			p.params[i] = natural
		}
		return func(params []any) string {
			typ, values := p.params[i], params[i:i+1]
			if list, ok := params[i].([]any); ok {
				typ, values = typ.Element(), list
			}
			texts := make([]string, len(values))
			for j, value := range values {
				if value == nil {
					pg.NullNotAllowed.Raise("parameter $%d cannot be NULL", i+1)
				}
				texts[j] = typ.Format(value)
			}
			return strings.Join(texts, ",")
		}
	}
	sign := p.OneOf("-", "+")
	if kind := p.Peek(0).Kind; kind == pg.End || kind == pg.Symbol || sign != "" && kind != pg.Number {
		p.Unexpected("a name or a value")
	}
	text := sign + p.Next().Text
	return func([]any) string { return text }
}

// signalName takes NAME or NAME@VERSION.
func (p *parser) signalName() term {
	name := p.term(pg.Text)
	if p.Sees("+") || p.Sees("-") || p.Sees(".") || p.Peek(0).Kind == pg.Number {
		p.Fail(pg.Syntax, `a name with capitals, + - or . goes in double quotes, as in "B1937+21"`)
	}
	if !p.Accept("@") {
		return name
	}
	version := p.term(pg.Int8)
	return func(params []any) string { return name(params) + "@" + version(params) }
}

// options maps the names of a WITH clause to the fields that they set.
type options map[string]any

// with takes an optional WITH (name = value, ...), and returns the function that
// sets the fields of a request's options. model shows which there are.
func (p *parser) with(model options) func(params []any, fields options) {
	if !p.Accept("with") {
		return func([]any, options) {}
	}
	return p.optionList(model)
}

// optionList is with for a list that has no WITH before it, and can't be left out.
func (p *parser) optionList(model options) func(params []any, fields options) {
	given := map[string][]term{}
	p.Expect("(")
	p.List(func() {
		name := p.Peek(0).Text
		if model[name] == nil || given[name] != nil {
			p.Fail(pg.Syntax, "expected one of these options, each at most once: %s", strings.Join(slices.Sorted(maps.Keys(model)), ", "))
		}
		p.Name()
		given[name] = p.optionValues(model[name])
	})
	p.Expect(")")
	return func(params []any, fields options) {
		for name, terms := range given {
			for _, value := range terms {
				assign(fields[name], value(params))
			}
		}
	}
}

func (p *parser) optionValues(field any) (terms []term) {
	natural, many := pg.Text, false
	switch field.(type) {
	case *bool:
		if natural = pg.Bool; !p.Sees("=") {
			return []term{func([]any) string { return "true" }}
		}
	case *int, *int64:
		natural = pg.Int8
	case *float64, *positive:
		natural = pg.Float8
	case *[]string:
		many = true
	case *[]int:
		natural, many = pg.Int8, true
	case *[]float64, listOrRange:
		natural, many = pg.Float8, true
	}
	if p.Expect("="); !many || !p.Accept("(") {
		return []term{p.term(natural)}
	}
	p.List(func() { terms = append(terms, p.term(natural)) })
	p.Expect(")")
	return terms
}

// lifetime is a number of seconds that is written as an interval.
type lifetime float64

// positive is a number whose 0 would be taken for the default.
type positive float64

// listOrRange is a list of numbers that may be written as LO:HI:STEP.
type listOrRange struct {
	list *[]float64
	span *string
}

// assign sets a field from text. The text of a list may have commas.
func assign(field any, text string) {
	switch field := field.(type) {
	case *string:
		*field = text
	case **string:
		*field = &text
	case **api.Date:
		*field = new(api.Date)
		if err := (*field).Set(text); err != nil {
			pg.BadParameter.Raise("%s", err)
		}
	case *[]string: // of users' names, which need no quotes. psycopg sends a list as the text of an array
		text = strings.NewReplacer("{", "", "}", "", `"`, "", " ", "").Replace(text)
		if *field = append([]string{}, *field...); text != "" {
			assignEach(field, text)
		}
	case *bool:
		*field = pg.Bool.Parse(text).(bool)
	case *int:
		*field = int(pg.Int4.Parse(text).(int64))
	case *int64:
		*field = pg.Int8.Parse(text).(int64)
	case *float64: // by way of numeric, which is finite
		*field = pg.Numeric.Cast(pg.Numeric.Parse(text), pg.Float8).(float64)
	case *positive:
		if assign((*float64)(field), text); *field <= 0 {
			pg.BadParameter.Raise("%.40s is not positive: give a number above 0, or leave the option out", text)
		}
	case *lifetime:
		if *field = lifetime(pg.Interval.Parse(text).(int64)) / pg.Second; *field <= 0 {
			pg.BadParameter.Raise("keep must be positive, such as '12h' or '7d'")
		}
	case *[]int:
		assignEach(field, text)
	case *[]float64:
		assignEach(field, text)
	case listOrRange:
		if !strings.Contains(text, ":") {
			assignEach(field.list, text)
		} else if *field.span == "" {
			*field.span = text
		} else {
			pg.BadParameter.Raise("a job takes one range")
		}
	}
}

func assignEach[T any](list *[]T, text string) {
	for item := range strings.SplitSeq(text, ",") {
		var value T
		assign(&value, item)
		*list = append(*list, value)
	}
}

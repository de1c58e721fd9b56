package sql

import (
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// term is the text of a value, given the parameters. A parameter is only ever
// a value, or a list of them: its text is not parsed as SQL.
type term func(params []any) string

// term takes a name, a string, a number or a parameter. A parameter whose type
// the client has not declared gets the one that is natural here.
func (p *parser) term(natural pg.Type) term {
	if p.Peek(0).Kind == pg.Parameter {
		return p.parameter(natural)
	}
	if p.Sees("null") { // as drivers that bind on the client write it
		p.Fail(pg.NullNotAllowed, `a name or a value cannot be NULL: leave out an option that has none, or write "null" for that name`)
	}
	sign := p.OneOf("-", "+")
	if kind := p.Peek(0).Kind; kind == pg.End || kind == pg.Symbol || sign != "" && kind != pg.Number {
		p.Unexpected("a name or a value")
	}
	text := sign + p.Next().Text
	return func([]any) string { return text }
}

// looseTerm is term where values of several types make sense, such as a number or a list.
func (p *parser) looseTerm(natural pg.Type) term {
	if at := p.At; p.Peek(0).Kind == pg.Parameter && !p.Peek(1).Is("::") {
		if i := p.Parameter(&p.params); p.params[i] == pg.Unknown {
			p.loose = append(p.loose, i)
		}
		p.At = at
	}
	return p.term(natural)
}

// parameter takes $N or $N::TYPE. The cast is for drivers that send only the type that they are told.
func (p *parser) parameter(natural pg.Type) term {
	i := p.Parameter(&p.params)
	if p.Accept("::") {
		if natural = query.TypeName(p.Tokens); p.params[i] != pg.Unknown && !p.params[i].Widens(natural) {
			p.Fail(pg.CannotCast, "$%d is sent as %s: leave out the cast", i+1, p.params[i])
		}
	}
	if p.params[i] == pg.Unknown {
		p.params[i] = natural
	}
	return func(params []any) string {
		if params[i] == nil {
			pg.NullNotAllowed.Raise("parameter $%d cannot be NULL", i+1)
		} else if list, ok := params[i].([]any); ok {
			return listOf(p.params[i].Element(), list)
		}
		return textOf(p.params[i], params[i])
	}
}

// listOf writes an array's elements as a list, with quotes round any that would be read as something else.
func listOf(typ pg.Type, elements []any) string {
	texts := make([]string, len(elements))
	for i, value := range elements {
		if value == nil {
			pg.NullNotAllowed.Raise("an item of a list cannot be NULL")
		}
		if texts[i] = textOf(typ, value); strings.ContainsAny(texts[i], "\",={\r\n") {
			texts[i] = `"` + strings.ReplaceAll(texts[i], `"`, `""`) + `"`
		}
	}
	return strings.Join(texts, ",")
}

// secondsUnit ends the text of an interval.
const secondsUnit = " s"

// textOf writes a value that is not NULL as a statement would.
func textOf(typ pg.Type, value any) string {
	switch micros, ok := value.(int64); {
	case ok && typ == pg.Timestamp:
		return time.UnixMicro(micros).UTC().Format(time.RFC3339Nano)
	case ok && typ == pg.Interval:
		return pg.DecimalOf(micros).Mul(pg.ParseDecimal("1e-6")).String() + secondsUnit
	}
	return typ.Format(value)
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

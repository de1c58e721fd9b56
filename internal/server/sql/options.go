package sql

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/list"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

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
			for n, value := range terms {
				field := fields[name]
				if nth, ok := field.(eachPulsar); ok {
					field = nth(n)
				}
				assign(field, value(params))
			}
		}
	}
}

func (p *parser) optionValues(field any) (terms []term) {
	natural, many, take := pg.Text, false, p.looseTerm
	if nth, ok := field.(eachPulsar); ok {
		field, many = nth(0), true
	}
	switch field.(type) {
	case *string, **string:
		take = p.term
	case *bool:
		if natural = pg.Bool; !p.Sees("=") {
			return []term{func([]any) string { return "true" }}
		}
	case *int, *int64:
		natural = pg.Int8
	case *float64, *nonZero, *seconds, *positive, *period, orZero:
		natural = pg.Float8
	case *[]string, headerKeys:
		many = true
	case *[]int:
		natural, many = pg.Int8, true
	case *[]float64, listOrRange:
		natural, many = pg.Float8, true
	}
	if p.Expect("="); !many || !p.Accept("(") {
		return []term{take(natural)}
	}
	p.List(func() { terms = append(terms, take(natural)) })
	p.Expect(")")
	return terms
}

// These are fields that can be written in other ways than their types can.
type (
	// lifetime is a number of seconds that is written as an interval.
	lifetime float64
	// orForever is a lifetime, or the word for one of 0.
	orForever struct{ seconds **float64 }
	// seconds is written as a number or as an interval.
	seconds float64
	// positive is seconds, of which 0 would be taken for the default.
	positive float64
	// period is seconds, but never an interval, which a driver or a query may have rounded to microseconds.
	period float64
	// instant is a time, or the seconds since a signal's start.
	instant string
	// numberOrWord is text that a driver may be given as a number.
	numberOrWord string
	// eachPulsar returns the field for the nth value in parentheses.
	eachPulsar func(n int) any
	// textList has commas between its items.
	textList string
	// nonZero is a number, of which 0 would be taken for none.
	nonZero float64
	// orZero is a number, with the field that tells 0 from none.
	orZero struct {
		value *float64
		zero  *bool
	}
	// headerKeys is written as a list of KEY=VALUE.
	headerKeys map[string]string
)

// itemsOf takes apart a list, or the text of an array, as which drivers send one.
func itemsOf(text string) []string { return splitBy(list.Split, text) }

func splitBy(split func(string) ([]string, error), text string) []string {
	if strings.HasPrefix(text, "{") {
		text = listOf(pg.Text, pg.NewCodec().Decode(pgtype.TextArrayOID, []byte(text), pgtype.TextFormatCode).([]any))
	}
	items, err := split(text)
	if err != nil {
		pg.BadParameter.Raise("%s", err)
	}
	return items
}

// zonedTime matches a time with a zone, as SQL and its drivers write one. The groups are its minute, its seconds and its zone.
var zonedTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d[ T]\d\d:\d\d)(:[\d.]+)( UTC|[+-][\d:]+)$`)

// inUTC rewrites a time as nodes take it. Unlike SQL's own type, it keeps every digit, and a leap second.
func inUTC(text string) string {
	parts := zonedTime.FindStringSubmatch(text)
	if parts == nil {
		return strings.Replace(text, " ", "T", 1)
	}
	minute := pg.Timestamp.Parse(parts[1] + parts[3]).(int64)
	return time.UnixMicro(minute).UTC().Format("2006-01-02T15:04") + parts[2] + "Z"
}

// listOrRange is a list of numbers that may be written as LO:HI:STEP.
type listOrRange struct {
	list *[]float64
	span *string
}

// assign sets a field from text. The text of a list may have commas.
func assign(field any, text string) {
	switch field := field.(type) {
	case eachPulsar:
		assign(field(0), text)
	case *string:
		*field = text
	case **string:
		*field = &text
	case **api.Date:
		*field = new(api.Date)
		if err := (*field).Set(text); err != nil {
			pg.BadParameter.Raise("%s", err)
		}
	case *numberOrWord:
		*field = numberOrWord(text)
	case *textList:
		*field = textList(strings.Join(itemsOf(text), ","))
	case *instant:
		*field = instant(inUTC(strings.TrimSuffix(text, secondsUnit)))
	case headerKeys:
		if err := list.AddSettings(field, splitBy(list.SplitSettings, text)); err != nil {
			pg.BadParameter.Raise("%s", err)
		}
	case orZero:
		assign(field.value, text)
		*field.zero = *field.value == 0
	case *nonZero:
		if assign((*float64)(field), text); *field == 0 {
			pg.BadParameter.Raise("a frequency, bandwidth or sample rate can't be 0: give its value, or leave the option out")
		}
	case *[]string: // of users' names
		*field = slices.Insert(itemsOf(text), 0, *field...) // never nil, which would mean no change
	case *bool:
		*field = pg.Bool.Parse(text).(bool)
	case *int:
		*field = int(pg.Int4.Parse(text).(int64))
	case *int64:
		*field = pg.Int8.Parse(text).(int64)
	case *float64: // by way of numeric, which is finite
		*field = pg.Numeric.Cast(pg.Numeric.Parse(text), pg.Float8).(float64)
	case *positive:
		if assign((*seconds)(field), text); *field <= 0 {
			pg.BadParameter.Raise("%.40s is not positive: give a number above 0, or leave the option out", text)
		}
	case *seconds:
		if isNumber(text) {
			assign((*float64)(field), text)
		} else {
			*field = seconds(pg.ParseSeconds(text))
		}
	case *period:
		if !isNumber(text) {
			pg.BadParameter.Raise("period is %.40q: give a number of seconds, such as 0.0015578064688, since an interval is too coarse to fold with", text)
		}
		assign((*float64)(field), text)
	case orForever:
		if *field.seconds = new(0.0); !strings.EqualFold(text, api.Forever) {
			assign((*lifetime)(*field.seconds), text)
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

func isNumber(text string) bool {
	_, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	return !errors.Is(err, strconv.ErrSyntax)
}

func assignEach[T any](numbers *[]T, text string) {
	items := itemsOf(text)
	if len(items) == 0 {
		pg.BadParameter.Raise("a list of numbers is empty: give some, or leave the option out")
	}
	for _, item := range items {
		var value T
		assign(&value, item)
		*numbers = append(*numbers, value)
	}
}

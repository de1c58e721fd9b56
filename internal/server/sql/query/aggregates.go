package query

import (
	"fmt"
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// aggregate is one form of an aggregate function.
type aggregate struct {
	overload
	// native names the engine's own, where that agrees with PostgreSQL's.
	native string
	start  func() accumulator
}

// accumulator takes each row's value, NULLs too.
type accumulator interface {
	add(value any)
	result() any
}

// bulky is an accumulator that may keep much memory.
type bulky interface{ size() int64 }

// aggregateName is the engine's name for one of a query's aggregates.
func aggregateName(index int, sliding bool) string { return fmt.Sprintf("a%d_%t", index, sliding) }

var aggregates = sync.OnceValue(func() (forms []*aggregate) {
	form := func(name string, result pg.Type, native string, start func() accumulator, args ...pg.Type) {
		forms = append(forms, &aggregate{overload{name: name, args: args, result: result}, native, start})
	}
	for _, typ := range []pg.Type{pg.Text, pg.Int2, pg.Int4, pg.Int8, pg.Float8, pg.Timestamp, pg.Interval} {
		form("min", typ, "min", nil, typ)
		form("max", typ, "max", nil, typ)
	}
	form("min", pg.Numeric, "", func() accumulator { return &extreme{side: -1} }, pg.Numeric)
	form("max", pg.Numeric, "", func() accumulator { return &extreme{side: 1} }, pg.Numeric)
	form("bool_and", pg.Bool, "min", nil, pg.Bool)
	form("bool_or", pg.Bool, "max", nil, pg.Bool)
	form("string_agg", pg.Text, "", func() accumulator { return &joined{} }, pg.Text, pg.Text)
	form("sum", pg.Int8, "sum", nil, pg.Int4)
	form("sum", pg.Interval, "sum", nil, pg.Interval)
	for _, typ := range []pg.Type{pg.Int8, pg.Numeric} {
		form("sum", pg.Numeric, "", func() accumulator { return &exactSum{} }, typ)
		form("avg", pg.Numeric, "", func() accumulator { return &exactSum{mean: true} }, typ)
	}
	form("sum", pg.Float8, "", func() accumulator { return &floatSum{} }, pg.Float8)
	form("avg", pg.Float8, "", func() accumulator { return &floatSum{mean: true} }, pg.Float8)
	for name, kind := range map[string]spread{
		"var_pop": {}, "var_samp": {lost: 1}, "variance": {lost: 1},
		"stddev_pop": {root: true}, "stddev_samp": {lost: 1, root: true}, "stddev": {lost: 1, root: true},
	} {
		form(name, pg.Float8, "", func() accumulator { return new(kind) }, pg.Float8)
	}
	return forms
})

// extreme keeps the last of equal decimals, which may differ in scale.
type extreme struct {
	side int
	best any
}

func (e *extreme) add(value any) {
	if v, ok := value.(pg.Decimal); ok && (e.best == nil || v.Compare(e.best.(pg.Decimal)) != -e.side) {
		e.best = v
	}
}

func (e *extreme) result() any { return e.best }

// exactSum adds integers or decimals. Integers stay in small while they fit.
type exactSum struct {
	mean         bool
	count, small int64
	large        *pg.Decimal
}

func (s *exactSum) add(value any) {
	switch v := value.(type) {
	case nil:
		return
	case int64:
		if (s.small+v > s.small) != (v > 0) {
			s.large, s.small = new(s.total()), 0
		}
		s.small += v
	case pg.Decimal:
		s.large, s.small = new(s.total().Add(v)), 0
	}
	s.count++
}

func (s *exactSum) total() pg.Decimal {
	if s.large == nil {
		return pg.DecimalOf(s.small)
	}
	return s.large.Add(pg.DecimalOf(s.small))
}

func (s *exactSum) result() any {
	switch {
	case s.count == 0:
		return nil
	case s.mean:
		return s.total().Div(pg.DecimalOf(s.count))
	}
	return s.total()
}

type floatSum struct {
	mean       bool
	count, sum float64
}

func (s *floatSum) add(value any) {
	if v, ok := value.(float64); ok {
		if s.count++; s.count == 1 && !s.mean {
			s.sum = v // which may be -0
		} else {
			s.sum = addFloats(s.sum, v)
		}
	}
}

func (s *floatSum) result() any {
	switch {
	case s.count == 0:
		return nil
	case s.mean:
		return s.sum / s.count
	}
	return s.sum
}

// spread finds a variance by the method of Youngs and Cramer.
type spread struct {
	lost                float64 // degrees of freedom
	root                bool
	count, sum, squares float64
}

func (s *spread) add(value any) {
	v, ok := value.(float64)
	if !ok {
		return
	}
	s.count, s.sum = s.count+1, addFloats(s.sum, v)
	if d := float64(v*s.count) - s.sum; s.count > 1 || math.IsNaN(d) {
		s.squares = finite(s.squares + d*d/(s.count*(s.count-1)))
	}
}

func (s *spread) result() any {
	if s.count <= s.lost {
		return nil
	}
	variance := s.squares / (s.count - s.lost)
	if s.root {
		return math.Sqrt(variance)
	}
	return variance
}

// joined takes pairs of a value and the separator that goes before it.
type joined struct{ text []byte }

func (j *joined) add(value any) {
	pair := value.([]any)
	text, ok := pair[0].(string)
	if !ok {
		return
	}
	if separator, _ := pair[1].(string); j.text != nil {
		text = separator + text
	} else {
		j.text = []byte{}
	}
	checkLength(int64(len(j.text) + len(text)))
	j.text = append(j.text, text...)
}

func (j *joined) size() int64 { return 2 * int64(cap(j.text)) }

func (j *joined) result() any {
	if j.text == nil {
		return nil
	}
	return string(j.text)
}

// onlyRow gives the value of a subquery that stands for one.
func onlyRow(typ pg.Type) *aggregate {
	return &aggregate{overload: overload{name: "only", args: []pg.Type{typ}, result: typ}, start: func() accumulator { return &only{} }}
}

type only struct {
	value any
	seen  bool
}

func (o *only) add(value any) {
	if o.seen {
		pg.Cardinality.Raise("more than one row returned by a subquery used as an expression")
	}
	o.value, o.seen = value, true
}

func (o *only) size() int64 { return SizeOf(o.value) }

func (o *only) result() any { return o.value }

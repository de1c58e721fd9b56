package query

import (
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// scope is what the expressions of one SELECT can see.
type scope struct {
	outer   *scope
	sources []source
	columns []value // those of *, in order

	// clause is the one being compiled, or "" for the select list and ORDER BY.
	clause     string
	aggregated bool
	groups     []value
	// uses are the mentions of this scope's columns outside aggregates, and
	// spans say which expressions contain them.
	uses  []value
	spans []span
}

type span struct {
	sql      string
	from, to int // in uses
}

func (s *scope) use(column value) {
	s.uses = append(s.uses, column)
	s.note(column, len(s.uses)-1)
}

// note records that an expression holds every use from some index on.
func (s *scope) note(v value, from int) {
	if from < len(s.uses) {
		s.spans = append(s.spans, span{v.sql, from, len(s.uses)})
	}
}

// checkGrouping refuses a column that has no one value in a group. SQLite would
// take it from any row.
func (s *scope) checkGrouping() {
	if !s.aggregated && s.groups == nil {
		return
	}
	keys, grouped := map[string]bool{}, make([]bool, len(s.uses))
	for _, key := range s.groups {
		keys[key.sql] = true
	}
	for _, span := range s.spans {
		for i := span.from; keys[span.sql] && i < span.to; i++ {
			grouped[i] = true
		}
	}
	if i := slices.Index(grouped, false); i >= 0 {
		pg.Grouping.Raise("column %q must appear in the GROUP BY clause or be used in an aggregate function", s.uses[i].name)
	}
}

// find returns the index of the one column with a name, or -1.
func (t *translator) find(columns []value, name string) int {
	found := -1
	for i, c := range columns {
		if c.name != name {
			continue
		}
		if found >= 0 && c.sql != columns[found].sql {
			t.Fail(pg.AmbiguousColumn, "column reference %q is ambiguous", name)
		}
		found = i
	}
	return found
}

// column compiles NAME or TABLE.NAME, from the nearest scope that has it.
func (t *translator) column() value {
	start, table, name := t.At, "", t.Name()
	if t.Accept(".") {
		table, name = name, t.Name()
	}
	end := t.At
	t.At = start // errors point here
	for s := t.scope; s != nil; s = s.outer {
		columns := s.columns
		if table != "" {
			i := slices.IndexFunc(s.sources, func(from source) bool { return from.name == table })
			if i < 0 {
				continue
			}
			columns = s.sources[i].columns
		}
		if i := t.find(columns, name); i >= 0 {
			t.At = end
			s.use(columns[i])
			return columns[i]
		} else if table != "" {
			t.Fail(pg.NoColumn, "column %.40s.%.40s does not exist", table, name)
		}
	}
	if table != "" {
		t.Fail(pg.NoTable, "missing FROM-clause entry for table %.40q", table)
	}
	if t.Peek(0).Kind == pg.Quoted {
		t.Fail(pg.NoColumn, "column %.40q does not exist: text goes in single quotes", name)
	}
	t.Fail(pg.NoColumn, "column %.40q does not exist: the view `columns` lists them all", name)
	return value{}
}

// reserved words are never names, unless quoted or after AS.
var reserved = strings.Fields(`all and any array as asc between case cast collate cross desc distinct else end except false
	fetch filter for from full group having ilike in inner intersect into is isnull join lateral left like limit natural not
	notnull null offset on only or order outer over right select similar some table tablesample then true union using when
	where window with`)

func isName(token pg.Token) bool {
	return token.Kind == pg.Quoted || token.Kind == pg.Word && !slices.Contains(reserved, token.Text)
}

// alias takes [AS] NAME, or returns "".
func (t *translator) alias() string {
	if t.Accept("as") || isName(t.Peek(0)) {
		return t.Name()
	}
	return ""
}

func (t *translator) columnAliases() (names []string) {
	if t.Accept("(") {
		t.List(func() { names = append(names, t.Name()) })
		t.Expect(")")
	}
	return names
}

func (t *translator) renamed(columns []value, names []string) []value {
	if len(names) > len(columns) {
		t.Fail(pg.BadReference, "%d names are given for %d columns", len(names), len(columns))
	}
	columns = slices.Clone(columns)
	for i, name := range names {
		columns[i].name = name
	}
	return columns
}

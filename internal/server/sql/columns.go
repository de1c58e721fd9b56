package sql

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// column gives a column's name, type and value in one place, for rows made of a T.
type column[T any] struct {
	pg.Column
	get func(T) any
}

type columns[T any] []column[T]

func newColumn[T any](name string, typ pg.Type, get func(T) any) column[T] {
	return column[T]{pg.Column{Name: name, Type: typ}, get}
}

// text is NULL when it is empty.
func text[T any](name string, get func(T) string) column[T] {
	return newColumn(name, pg.Text, func(item T) any {
		if s := get(item); s != "" {
			return s
		}
		return nil
	})
}

func integer[T any, N int | int64](name string, get func(T) N) column[T] {
	return newColumn(name, pg.Int8, func(item T) any { return int64(get(item)) })
}

func float[T any](name string, get func(T) float64) column[T] {
	return newColumn(name, pg.Float8, func(item T) any { return get(item) })
}

func boolean[T any](name string, get func(T) bool) column[T] {
	return newColumn(name, pg.Bool, func(item T) any { return get(item) })
}

// timestamp is NULL for the zero time.
func timestamp[T any](name string, get func(T) time.Time) column[T] {
	return newColumn(name, pg.Timestamp, func(item T) any { return get(item).UnixMicro() }).
		unless(func(item T) bool { return !get(item).After(time.Time{}) }) // drivers can't read the year 0
}

// unless makes a column NULL for some items.
func (c column[T]) unless(absent func(T) bool) column[T] {
	return newColumn(c.Name, c.Type, func(item T) any {
		if absent(item) {
			return nil
		}
		return c.get(item)
	})
}

// unless makes all the columns NULL for some items.
func (cs columns[T]) unless(absent func(T) bool) (out columns[T]) {
	for _, c := range cs {
		out = append(out, c.unless(absent))
	}
	return out
}

// within takes the columns of a part of an item for the item's own.
func within[T, Part any](cs columns[Part], part func(T) Part) (out columns[T]) {
	for _, c := range cs {
		out = append(out, newColumn(c.Name, c.Type, func(item T) any { return c.get(part(item)) }))
	}
	return out
}

func (cs columns[T]) and(more ...column[T]) columns[T] { return slices.Concat(cs, more) }

func (cs columns[T]) describe() (out []pg.Column) {
	for _, c := range cs {
		out = append(out, c.Column)
	}
	return out
}

func (cs columns[T]) row(item T) []any {
	row := make([]any, len(cs))
	for i, c := range cs {
		row[i] = c.get(item)
	}
	return row
}

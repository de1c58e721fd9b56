package shelf

import (
	"encoding/json"
	"iter"
	"strings"
)

// Map keeps its values as JSON. One that has been read may be shared, and must not be changed unless it is then Set. The zero Map is empty, and can only be read.
type Map[V any] struct {
	shelf *Shelf
	id    *int64 // 0 until it has a value
}

// NewMap returns an empty one.
func NewMap[V any](s *Shelf) Map[V] { return Map[V]{s, new(int64)} }

// IsEmpty reports whether nothing has been set.
func (m Map[V]) IsEmpty() bool {
	if m.shelf == nil {
		return true
	}
	m.shelf.mu.Lock()
	defer m.shelf.mu.Unlock()
	return *m.id == 0
}

// Set gives a key a value.
func (m Map[V]) Set(key string, value V) {
	text, err := json.Marshal(&value)
	s := m.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fail(err) || s.conn == nil && s.fail(s.open()) || s.fail(s.put.BindBlob(3, text)) {
		return
	}
	if *m.id == 0 {
		s.maps++
		*m.id = s.maps
	}
	s.decoded.Remove(place{*m.id, key})
	s.run(s.put, place{*m.id, key}, nil)
}

// Lookup returns a key's value, if it has one.
func (m Map[V]) Lookup(key string) (value V, ok bool) {
	if m.IsEmpty() {
		return value, false
	}
	s := m.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	at := place{*m.id, key}
	if d, known := s.decoded.Get(at); known {
		value, ok = d.value.(V)
		return value, ok
	}
	s.run(s.get, at, func() bool {
		text := s.get.ColumnRawBlob(0)
		if ok = !s.fail(json.Unmarshal(text, &value)); ok {
			s.remember(at, value, len(text))
		}
		return false
	})
	if !ok {
		s.remember(at, nil, 0)
	}
	return value, ok
}

// Get returns a key's value, or else the zero one.
func (m Map[V]) Get(key string) V {
	value, _ := m.Lookup(key)
	return value
}

// All yields the entries in order of their keys. The map may be changed meanwhile, but a key that is added may be missed.
func (m Map[V]) All() iter.Seq2[string, V] { return m.From("", "") }

// From is All for the keys that have a prefix, from the one that goes on with first.
func (m Map[V]) From(prefix, first string) iter.Seq2[string, V] {
	const most = 256
	return func(yield func(string, V) bool) {
		for from, n := prefix+first, 2; !m.IsEmpty(); n = min(2*n, most) {
			keys := m.keys(prefix, from, n)
			for _, key := range keys {
				if value, ok := m.Lookup(key); !ok || !yield(key, value) {
					return
				}
			}
			if len(keys) < n {
				return
			}
			from = keys[n-1] + "\x00"
		}
	}
}

// keys returns up to n that have a prefix, from one on.
func (m Map[V]) keys(prefix, from string, n int) (keys []string) {
	s := m.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run(s.list, place{*m.id, from}, func() bool {
		key := s.list.ColumnText(0)
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		keys = append(keys, key)
		return len(keys) < n
	})
	return keys
}

// KeysBy yields all the keys in order, up to n at a time.
func (m Map[V]) KeysBy(n int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for from := ""; !m.IsEmpty(); {
			keys := m.keys("", from, n)
			if len(keys) == 0 {
				return
			}
			if from = keys[len(keys)-1] + "\x00"; !yield(keys) {
				return
			}
		}
	}
}

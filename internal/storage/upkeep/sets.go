package upkeep

import (
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Union returns the numbers in some lists, in order and once each.
func Union[T int | uint64](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Without returns a list less some of its numbers.
func Without(list []int, unwanted ...int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(n int) bool { return slices.Contains(unwanted, n) })
}

// Owners is a set of owners, which are the ingests, jobs and moves that wrote files.
type Owners map[uint64]bool

// Wrote reports whether one of the owners wrote a file.
func (o Owners) Wrote(file replica.Piece) bool { return o[file.Copies[0].File.Owner] }

// Inbox is a set that one goroutine empties from time to time.
type Inbox[T comparable] struct {
	mu    sync.Mutex
	items map[T]struct{}
}

// Add puts an item in the set.
func (b *Inbox[T]) Add(item T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.items == nil {
		b.items = map[T]struct{}{}
	}
	b.items[item] = struct{}{}
}

// Take removes and returns up to n items.
func (b *Inbox[T]) Take(n int) (items []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for item := range b.items {
		if len(items) == n {
			break
		}
		items = append(items, item)
		delete(b.items, item)
	}
	return items
}

package maintain

import (
	"sync"
)

// inbox is a set that one goroutine empties from time to time.
type inbox[T comparable] struct {
	mu    sync.Mutex
	items map[T]struct{}
}

func (b *inbox[T]) add(item T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.items == nil {
		b.items = map[T]struct{}{}
	}
	b.items[item] = struct{}{}
}

// take removes and returns up to n items.
func (b *inbox[T]) take(n int) (items []T) {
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

package workload

import (
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
)

// item is a finished version. Noise is zero for a job's result.
type item struct {
	client.Ref
	noise   history.Noise
	samples int64
}

// order is what a job was asked to do, as its submitter knows it.
type order struct {
	args  client.Args
	input item
}

// stock is what the clients tell each other. It guides them; it proves nothing.
type stock struct {
	mu       sync.Mutex
	items    []item
	families []string
	orders   sync.Map // key to order
}

func (s *stock) addFamily(family string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.families, family) {
		s.families = append(s.families, family)
	}
}

func (s *stock) add(it item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, it)
}

// remove forgets a version, or all of a name if ref has no number.
func (s *stock) remove(ref client.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = slices.DeleteFunc(s.items, func(it item) bool { return it.Ref == ref || ref.Version == 0 && it.Name == ref.Name })
}

func (s *stock) all() (items []item, families []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.items), slices.Clone(s.families)
}

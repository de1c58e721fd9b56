package recipe

import "sync"

// derived keeps what has been worked out from one resolved recipe.
type derived struct {
	of     *Recipe // a copy may have been changed, and shares nothing
	values sync.Map
}

func (r *Recipe) remembering() *Recipe {
	r.derived = &derived{of: r}
	return r
}

// Derived returns what work gives, which must depend only on the recipe and the key, and must not be changed.
// The planner builds a dozen programs from one recipe, and each would walk every channel of every result again.
func Derived[T any](r *Recipe, key any, work func() T) T {
	if r.derived == nil || r.derived.of != r {
		return work()
	}
	once, _ := r.derived.values.LoadOrStore(key, sync.OnceValue(work))
	return once.(func() T)()
}

package memory

// Prefault makes resident the n bytes that are handed out first, as far as the budget allows, and counts as a
// use of them. Without a budget it does nothing. It calls proceed after each huge page, and stops if that is false.
func Prefault(n int64, proceed func() bool) {
	for c := range int(n / chunk) {
		pages, ok := claim(c)
		if !ok {
			return
		}
		if pages == nil {
			continue
		}
		populate(pages) // outside the lock, since it takes milliseconds
		if !proceed() {
			return
		}
	}
}

// claim marks the pool's chunk number c as used, and returns it if it is not resident. It reports whether the budget has room for it.
func claim(c int) (pages []byte, ok bool) {
	pool.Lock()
	defer pool.Unlock()
	if pool.budget == 0 {
		return nil, false
	}
	for i := 0; ; i++ {
		if i == len(pool.arenas) {
			pool.arenas = append(pool.arenas, newArena(chunk))
		}
		a := pool.arenas[i]
		if c >= len(a.heat) {
			c -= len(a.heat)
			continue
		}
		if a.heat[c] == cold && pool.resident+chunk > pool.budget-pool.setAside {
			return nil, false
		}
		if a.touch(span{c * chunk, (c + 1) * chunk}) {
			pages = a.bytes[c*chunk:][:chunk]
		}
		trimLater()
		return pages, true
	}
}

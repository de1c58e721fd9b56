package replica

// Evict takes the pieces of some owners out of this node's cache, so that deleted rows stay on no disk.
func (s *Store) Evict(owners []uint64) {
	gone := map[uint64]bool{}
	for _, owner := range owners {
		gone[owner] = true
	}
	c := &s.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, e := range c.pieces {
		if gone[key.file.Owner] {
			c.remove(key, e)
		}
	}
}

package replica

// ChooseBeside returns the best site for one slot of a group, beside any number of its other homes.
func (s *Store) ChooseBeside(to Target, slot int, others []Site) (Site, bool) {
	role := min(slot, 1) // every slot but the primary is chosen as a mirror is
	kept := make([]*attempt, len(others))
	for i, site := range others {
		kept[i] = &attempt{Copy: Copy{Site: site}, role: 1 - role, done: true}
		to.Kept[1-role] = &kept[i].Copy
	}
	return s.choose(to, role, kept)
}

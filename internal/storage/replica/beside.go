package replica

// ChooseBeside returns the best site for one slot of a group, beside any number of its other homes.
//
// Invariant: the site is not Leaving. A writer may have to use such a one, but a group would at once be sent on from there.
func (s *Store) ChooseBeside(to Target, slot int, others []Site) (Site, bool) {
	role := min(slot, 1) // every slot but the primary is chosen as a mirror is
	kept := make([]*attempt, len(others))
	for i, site := range others {
		kept[i] = &attempt{Copy: Copy{Site: site}, role: 1 - role, done: true}
		to.Kept[1-role] = &kept[i].Copy
	}
	site, ok := s.choose(to, role, kept)
	return site, ok && !s.Leaving(s.Roster(), site)
}

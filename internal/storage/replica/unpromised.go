package replica

// Unpromised returns about how many bytes are free on each site that takes writes, beyond those that the ingests under way will need.
// A disk outside the sample says nothing while it has ample room, so it counts as having that. ok is false until some disk has said.
func (r *Roster) Unpromised() (bytes map[Site]int64, ok bool) {
	bytes = map[Site]int64{}
	for _, site := range r.Sites {
		free, known := r.free[site.Segment]
		if !known {
			free = r.ample
		}
		if r.TakesWrites(site) {
			bytes[site] = max(0, free-r.Promised)
		}
		ok = ok || known
	}
	return bytes, ok
}

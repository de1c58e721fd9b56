package replica

// Unpromised returns about how many bytes are free, beyond those that the ingests under way will need. ok is false until every disk has said.
func (r *Roster) Unpromised() (bytes int64, ok bool) {
	for _, site := range r.Sites {
		if free, known := r.free[site.Segment]; known && r.TakesWrites(site) {
			bytes += max(0, free-r.Promised)
		} else if r.TakesWrites(site) {
			return 0, false
		}
	}
	return bytes, true
}

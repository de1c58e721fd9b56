package load

import (
	"slices"
	"time"
)

// lastingSpan is how long load must go on beside an idle node to be believed.
const lastingSpan = 2 * time.Second

// lasting tells load that a job would meet from a burst that is over. Counters
// give only a span's mean, and the commonest burst ends just as a job is
// submitted: it is the program that submits it.
type lasting struct {
	recent   []reading
	believed float64 // 0 until the first reading
}

type reading struct {
	at    time.Time
	share float64
}

// share takes a span's share of some resource, and returns the one to report.
// Load that has gone is believed at once, and so is load that a job has met.
func (l *lasting) share(at time.Time, share float64, working bool) float64 {
	l.recent = append(slices.DeleteFunc(l.recent, func(r reading) bool { return at.Sub(r.at) > lastingSpan }), reading{at, share})
	throughout := share
	for _, r := range l.recent {
		throughout = max(throughout, r.share)
	}
	if working || l.believed == 0 {
		l.believed = share
	}
	l.believed = max(share, min(l.believed, throughout))
	return l.believed
}

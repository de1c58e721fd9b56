package gate

import "time"

// Demand times how long one run's tasks want a resource, whether they have it or wait for it. They
// share its Units equally, so waiting for each other adds nothing, and waiting for other work does.
type Demand struct {
	Units int

	wanting int
	share   time.Duration
	at      time.Time // when that was worked out
}

// Change notes that so many more tasks want the resource, or fewer. It returns the share of one
// that had always wanted it, so a task's own is the difference between its end's and its beginning's.
func (d *Demand) Change(now time.Time, by int) (share time.Duration) {
	if d.wanting > 0 {
		d.share += now.Sub(d.at) * time.Duration(min(d.Units, d.wanting)) / time.Duration(d.wanting)
	}
	d.wanting, d.at = d.wanting+by, now
	return d.share
}

package host

import "time"

// A probation counts how long a node with a seat has been up, and its member without a vote, as with a full disk.
type probation struct {
	waited time.Duration
	// seen is when the node was last seen with a seat and no vote.
	seen time.Time
}

// after returns the probation once a node has been seen at some time. One that has lost its seat for want of a vote is not offered another for as long again.
func (p probation) after(n standing, seated bool, now time.Time) probation {
	switch {
	case n.joining:
		if n.live && !p.seen.IsZero() {
			p.waited += now.Sub(p.seen)
		}
		p.seen = now
	case seated || !p.failed() || now.Sub(p.seen) > lostAfter:
		return probation{}
	}
	return p
}

func (p probation) failed() bool { return p.waited > lostAfter }

package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// seekEvery is the mean time between tries at a leader that is out of reach.
const seekEvery = 10 * time.Second

// seekLeader moves calls to the leader whenever this node can reach it. Any other
// member only passes commits, reads and renewals on to it, which doubles their cost.
// A term has one leader, so there is nothing to ask until the term or the first member changes.
func (c *Catalog) seekLeader() {
	type choice struct {
		first route
		term  uint64
	}
	var tried choice
	var again time.Time // when to try the same choice again; zero if it was right
	// After an election every node dials the winner, so on a large cluster they spread that out.
	for spread := time.Second; sleep.For(c.life, time.Second/2+rand.N(spread)); spread = time.Duration(c.Timeouts().Slack) * 2 * c.Timeouts().Election {
		order, _ := c.routes.order()
		now := choice{order[0], c.term.Load()}
		if len(order) == 1 || now == tried && (again.IsZero() || monotonic.Now().Before(again)) {
			continue
		}
		tried, again = now, monotonic.Now().Add(seekEvery/2+rand.N(seekEvery))
		leader, err := c.leader(order[0])
		switch i := slices.IndexFunc(order, func(to route) bool { return to.Node == leader }); {
		case err != nil || i < 0:
		case i > 0:
			if confirmed, err := c.leader(order[i]); err == nil && confirmed == leader {
				c.routes.prefer(order[i])
			}
		case now.term != 0: // or else this node has no lease, and would not learn of an election
			again = time.Time{}
		}
	}
}

// leader asks one member which node leads. It gives -1 if none does.
func (c *Catalog) leader(to route) (node int, err error) {
	status, err := c.statusAt(c.life, to)
	return status.Leader, err
}

package catalog

import "golang.org/x/time/rate"

// repeatsPerSecond is what the whole cluster may add to its calls by asking
// again. Without a bound, a catalog that falls behind is asked five times as
// much, loses its leader, and never catches up.
const repeatsPerSecond = 3000

// Slack is the factor on the catalog's timeouts in a cluster of some size: 1 below
// 300 nodes, and 4 at 1,000. The members serve every node, so their queues grow
// with the cluster while their machines do not.
func Slack(nodes int) int { return 1 + nodes/300 }

// newRepeats returns one node's share. A burst lets a call try every member.
func newRepeats(nodes int) *rate.Limiter {
	return rate.NewLimiter(repeatsPerSecond/rate.Limit(max(1, nodes)), 5)
}

package rpc

// Reach is how far along the ring of nodes a neighbourhood goes, each way.
//
// A node's first call to another costs a handshake and three round trips. So
// wherever any node would do, one of a neighbourhood is chosen, and a node's
// connections do not grow in number with the cluster.
const Reach = 16

// Apart returns the steps between two places on a ring of n.
func Apart(a, b, n int) int {
	d := ((a-b)%n + n) % n
	return min(d, n-d)
}

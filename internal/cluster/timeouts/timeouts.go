// Package timeouts says how long one node waits for another, in a cluster of some size.
//
// The catalog's members serve every node, and a job's worker talks to most of them. So
// their queues grow with the cluster, while their machines do not.
package timeouts

import "time"

// Table holds the timeouts for one size. Tables of like sizes are equal.
type Table struct {
	// Slack is the factor on the catalog's timeouts: 1 below 300 nodes, and 4 at 1,000.
	Slack int
	// Drag is the further factor for members with slow disks: see Dragged.
	Drag int
	// Election is how long a member waits for its leader, at the least. A recovery's waits derive from it.
	Election time.Duration
	// Hedge is how long a member may take before the next is asked as well.
	Hedge time.Duration
	// Call is when a call to the catalog gives up. It covers several elections.
	Call time.Duration
	// Check is how long a new request waits for its credential to be checked.
	// It is well under Call, so that a node which has been cut off soon sends its clients elsewhere.
	Check time.Duration
	// Claim is how long a silent node keeps its claims, and so how soon it counts as down.
	// A new leader starts every node's time afresh. Pin is the same for its readers' files.
	Claim, Pin time.Duration
	// Dial bounds the making of a connection to a member. The pauses between dials grow from FirstRedial to
	// LastRedial. A member that is behind with handshakes must not be sent more, nor those that it has begun be given up.
	Dial, FirstRedial, LastRedial time.Duration
	// Join spaces the joins of nodes that start together, if no relay gives them turns.
	Join time.Duration
	// Lonely is how long a node hears nothing from the catalog before it asks around for a newer roster.
	Lonely time.Duration
	// Tick is the pace at which a node pings those that it is waiting for. With hundreds of them it would
	// otherwise spend its core on pings. SilentTicks without a byte put a peer out of reach.
	Tick time.Duration
}

const (
	// SilentTicks is 2 s below 120 nodes, and 8 s from 360.
	SilentTicks = 8
	// LongestTick is Tick on the largest clusters.
	LongestTick = time.Second
)

// Gather returns how long a follower may keep a renewal, for others to go with it to the leader.
func Gather(election time.Duration) time.Duration { return election / 4 }

// For returns the timeouts for a number of nodes.
func For(nodes int) Table {
	slack := time.Duration(1 + nodes/300)
	election := 500 * time.Millisecond * slack
	return Table{
		Slack:       int(slack),
		Drag:        1,
		Election:    election,
		Hedge:       election / 2,
		Call:        16 * election,
		Check:       5 * election,
		Claim:       6 * election,
		Pin:         17*time.Second + 6*election,
		Dial:        3 * time.Second * slack,
		FirstRedial: 25 * time.Millisecond * slack,
		LastRedial:  time.Second * slack,
		Join:        election / 50,
		Lonely:      time.Second * slack,
		Tick:        min(LongestTick, 250*time.Millisecond*time.Duration(1+nodes/120)),
	}
}

// Dragged lengthens the waits that include syncs of the members' disks. Raft's clock slows by the same factor.
// Claims stay as they are, since the leader renews them without its disk.
func (t Table) Dragged(drag int) Table {
	t.Drag, t.Call, t.Check = drag, t.Call*time.Duration(drag), t.Check*time.Duration(drag)
	return t
}

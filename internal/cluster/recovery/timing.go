package recovery

import (
	"context"
	"time"
)

// Timing is Raft's election timeout. Every other wait of a recovery or a rejoin derives from it.
type Timing time.Duration

// tick is the pause between a node's looks at a catalog that is not in order.
func (t Timing) tick() time.Duration { return time.Duration(t) / 20 }

// idle is the pause when nothing is amiss, and the longest between polls that find too few nodes.
func (t Timing) idle() time.Duration { return time.Duration(t) / 2 }

// stagger is how long a node leaves the recovery to each node with a lower number.
func (t Timing) stagger() time.Duration { return time.Duration(t) / 2 }

// call bounds a call that waits for no disk, or that takes effect whether or not it is waited for.
func (t Timing) call() time.Duration { return 4 * time.Duration(t) }

// Rejoin is ample for the rejoin of a small catalog.
func (t Timing) Rejoin() time.Duration { return 6 * time.Duration(t) }

// leaderless is how long members may fail to elect a leader before a recovery replaces them.
func (t Timing) leaderless() time.Duration { return 10 * time.Duration(t) }

// longestRest bounds the pause after a member or a recovery that keeps failing.
func (t Timing) longestRest() time.Duration { return 10 * time.Duration(t) }

// Hung is how long a small write may take before its disk counts as failed.
func (t Timing) Hung() time.Duration { return 40 * time.Duration(t) }

// founding is how long the first founder of a recovery may take. It is ample for a million records.
func (t Timing) founding() time.Duration { return 120 * time.Duration(t) }

// memory is how long a node acts on what a failed recovery showed: that its log is damaged, that it is unfit to found, or that the roster has changed.
func (t Timing) memory() time.Duration { return 120 * time.Duration(t) }

// patience is a limit that doubles whenever it is reached, so that a catalog of any size recovers in the end, on any disks.
type patience time.Duration

// limit returns the context for one try, which lasts for some time at the least. Call done as soon as the try ends.
func (p *patience) limit(ctx context.Context, least time.Duration) (_ context.Context, done func()) {
	*p = max(*p, patience(least))
	ctx, cancel := context.WithTimeout(ctx, time.Duration(*p))
	return ctx, func() {
		if ctx.Err() != nil {
			*p *= 2
		}
		cancel()
	}
}

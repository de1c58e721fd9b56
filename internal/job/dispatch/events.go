package dispatch

import (
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Event is something that has happened. A run keeps what an event points to, and may change it.
type Event interface {
	// apply returns an error if the run fails.
	apply(*Run) error
}

// These events come unasked.
type (
	// Turn says that no other event is waiting.
	Turn struct{}
	// Tick says that time has passed.
	Tick struct{}
	// Complained is a worker's word that a holder of tiles keeps it waiting. It may be about an earlier run.
	Complained worker.Complaint
	// Advised is the admitter's answer to a Report, which may be of an earlier run. SlowDisks should get no second copies.
	Advised struct {
		admit.Loan
		SlowDisks []int `json:"slow_disks,omitempty"`
	}
)

// These events answer commands. An Err is that of the call itself.
type (
	// Joined answers Join.
	Joined struct {
		Node  int
		Reply worker.Joined
		Err   error
	}
	// Adopted answers Adopt.
	Adopted struct{ Err error }
	// Answered answers a Call. It is sent as a pointer.
	Answered struct {
		Call    *Call
		Outcome worker.Outcome
		Err     error
	}
	// Solved answers Solve.
	Solved struct {
		Snapshot *schedule.Snapshot
		Err      error
	}
	// Copied answers Copy with the same pieces in the same order, whether or not they have been copied.
	Copied struct {
		Pieces []replica.Piece
		Err    error
	}
	// BackedUp answers the BackUp of one holder's tiles.
	BackedUp struct {
		Holder int
		Err    error
	}
)

func (Turn) apply(r *Run) error        { return r.turn() }
func (Tick) apply(r *Run) error        { return r.tick() }
func (e Joined) apply(r *Run) error    { return r.joinEnded(e) }
func (e *Answered) apply(r *Run) error { return r.answered(e) }
func (e Copied) apply(r *Run) error    { return r.copied(e) }

func (e Complained) apply(r *Run) error {
	r.schedule.Complain(e.Task, e.Node, e.Holder, r.now)
	return nil
}

func (e Advised) apply(r *Run) error {
	r.choice.SlowDisks = e.SlowDisks
	r.borrow(e.Loan)
	return nil
}

func (e Adopted) apply(r *Run) error {
	if e.Err != nil {
		return e.Err
	}
	r.state = Running
	return r.turn()
}

func (e Solved) apply(r *Run) error {
	if e.Err == nil {
		r.schedule.Apply(e.Snapshot, r.now)
	}
	return e.Err
}

func (e BackedUp) apply(r *Run) error {
	r.backedUp(e)
	return nil
}

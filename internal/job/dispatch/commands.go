package dispatch

import (
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Command is something for the caller to do. The caller may read what it points to, from any goroutine unless it says otherwise.
type Command interface{ command() }

// These commands must be answered.
type (
	// Join asks a node to work on the run, as worker.Join does. Answer with Joined.
	Join struct {
		Node    int
		IfKnown bool
	}
	// Adopt has the finished tasks that each of the first workers holds. Record that progress, and answer with Adopted.
	Adopt struct{ Held map[int][]worker.Report }
	// Call sends an Order to a node, and comes as a pointer. Answer with Answered.
	Call struct {
		Node  int
		Order worker.Order
		// Attempts has that of the Order, and then those of its With. Only the run's goroutine may read them.
		Attempts []*schedule.Attempt
		wanted   int // of those
	}
	// Solve asks for a Snapshot to be solved, while other events go on. Answer with Solved.
	Solve struct{ Snapshot *schedule.Snapshot }
	// Copy asks for a second copy of each of some pieces. Answer with Copied.
	Copy struct{ Pieces []replica.Piece }
	// BackUp sends an order to a node. Answer with BackedUp.
	BackUp struct {
		Node  int
		Order worker.Backup
	}
)

// These commands need no answer.
type (
	// HangUp says that none of a Call's attempts is wanted any more. It comes once for each, answered or not, unless the run fails first.
	HangUp struct{ Call *Call }
	// Retire says that an attempt has ended. Only one that counted has an Outcome. Only the run's goroutine may read them.
	Retire struct {
		Attempt *schedule.Attempt
		Outcome *worker.Outcome
	}
	// Report is for the admitter, whose answer should come as Advised. The caller may keep what it points to.
	Report struct{ admit.Progress }
	// Warn has a line for the log, with its keys and values.
	Warn struct {
		Message string
		Details []any
	}
)

func (Join) command()   {}
func (Adopt) command()  {}
func (*Call) command()  {}
func (Solve) command()  {}
func (Copy) command()   {}
func (BackUp) command() {}
func (HangUp) command() {}
func (Retire) command() {}
func (Report) command() {}
func (Warn) command()   {}

func (r *Run) warn(message string, details ...any) { r.emit(Warn{message, details}) }

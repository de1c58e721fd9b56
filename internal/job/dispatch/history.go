package dispatch

import (
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// History is what one driver's runs of a job pass on to each other. The zero value is ready for a job's first driver.
type History struct {
	// Serial counts orders and schedules. A later driver must begin above all that the earlier ones used.
	Serial int64
	// Littered says that a driver or a worker has been lost, so the disks may have rows of the job's that nobody will use.
	// The rows of beaten attempts don't count, since a fresh start would leave as many.
	Littered bool
	// Enlisted has the nodes that were asked to work.
	Enlisted map[int]bool
	// Lent lists the nodes that work on the job besides its plan's. The caller clears it with each new plan.
	Lent []int
	// Spills has the bytes of tiles that each worker had on disk when it joined the last run.
	Spills map[int]int64

	// lastJoined has the run that each worker last joined. One that no longer knows that run has restarted.
	lastJoined map[int]worker.Run
	// gone has the copies of uncommitted rows that have been found missing.
	gone map[replica.Copy]bool
	// tried has the nodes with which a run could get no task done. The driver may reach
	// them although they can't reach the rows, so later runs prefer others.
	tried []int
}

// begin makes ready for another run.
func (h *History) begin() {
	if h.Enlisted == nil {
		h.Enlisted, h.lastJoined = map[int]bool{}, map[int]worker.Run{}
	}
	h.Serial, h.Spills = h.Serial+VersionsPerRun, map[int]int64{}
}

func (h *History) nextSerial() int64 {
	h.Serial++
	return h.Serial
}

// LearnLosses notes the copies that an error says are gone, and reports whether any is news.
func (h *History) LearnLosses(err error) bool {
	lost, ok := errors.AsType[*replica.LostError](err)
	if !ok {
		return false
	}
	if h.gone == nil {
		h.gone = map[replica.Copy]bool{}
	}
	before := len(h.gone)
	for _, c := range lost.Copies {
		h.gone[c] = true
	}
	return len(h.gone) > before
}

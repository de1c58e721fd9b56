package flow

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Limits on the stage that makes the voltages of a search, which is a job with several DMs. A box is what one task makes of one
// result. Planning walks every box, and a driver remembers every task and every stored box.
const (
	MostSearchTasks = 1 << 20
	MostSearchBoxes = 1 << 22
)

// ErrSearchTooLarge is the refusal of a method that can't keep within those.
var ErrSearchTooLarge = errs.Invalid.Errorf("in a node's memory this search would take over the limit of %d tasks, or of %d tasks times their DMs: "+
	"split it over several jobs, with --axis-dm, or average more", MostSearchTasks, MostSearchBoxes)

// MostTasks returns how many tasks that stage may have in a job of some results, of which a task makes so many each.
func MostTasks(results, each int) int {
	if results == 1 {
		return math.MaxInt
	}
	return min(MostSearchTasks, MostSearchBoxes/each)
}

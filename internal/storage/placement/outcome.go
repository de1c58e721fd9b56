package placement

import (
	"fmt"
	"strings"
)

// Cause is what holds up the repair of a shard. The zero value is nothing.
type Cause string

// These pass without anybody's help, once a node has returned or has done its part.
const (
	DiskFailed  Cause = "its own disk has failed"
	HomeOut     Cause = "one of the group's homes is out of reach"
	RackOut     Cause = "a rack is down, and is expected back"
	NewHomeOut  Cause = "one of the group's new homes is out of reach"
	OtherPusher Cause = "another of the group's homes has yet to give its files"
	Regrouped   Cause = "its group has just been moved or split"
	Deleting    Cause = "other work is deleting its files"
	Unsorted    Cause = "its disk has yet to be sorted after a restore"
)

// These leave a group that should move with nowhere to go, perhaps until nodes or disks are added.
const (
	NoNode    Cause = "there is no node for another copy"
	NoRoom    Cause = "the disks have no room for the group"
	MakingWay Cause = "the disks have no room for the group, until others have made way"
)

// Outcome is how one try at a shard's repair ended. The zero value says that nothing is left to do.
type Outcome struct {
	// Wait is what the shard waits for. A try that waits has not failed, whatever the other fields say.
	Wait Cause
	// Stuck is why the group has nowhere to go.
	Stuck Cause
	// Err is the failure of a call, a disk or a commit.
	Err error
	// Unreadable counts the files that could not be copied because no copy of them can be read.
	Unreadable int
	// HomesWhole says that the try failed, but showed all the same that the homes have the shard's files.
	HomesWhole bool
}

// Done reports whether nothing is left to do.
func (o Outcome) Done() bool { return o == Outcome{} }

// Failed reports whether the try neither finished nor waits.
func (o Outcome) Failed() bool { return o.Wait == "" && !o.Done() }

// Unwrap returns Err.
func (o Outcome) Unwrap() error { return o.Err }

// Error gives all the causes of a try that is not done.
func (o Outcome) Error() string {
	var causes []string
	for _, c := range []Cause{o.Stuck, o.Wait} {
		if c != "" {
			causes = append(causes, string(c))
		}
	}
	if o.Err != nil {
		causes = append(causes, o.Err.Error())
	}
	if o.Unreadable > 0 {
		causes = append(causes, fmt.Sprintf("%d of its files can't be read", o.Unreadable))
	}
	text := strings.Join(causes, ", and ")
	if o.HomesWhole {
		text += ", though the homes have the files"
	}
	return text
}

// The longest pauses between tries, in ticks.
const (
	LongestPause   = 15
	makingWayPause = 3 // the room that is being made must not be left for others to take
)

// Tries is the history of a shard's repair.
type Tries struct {
	Last Outcome
	// Failures counts the failed tries in a row, and Waits those that have waited since the group's place changed.
	Failures, Waits int
}

// After returns the history with one more try, and how many ticks must pass before the next.
// The last home to push its files ends a move itself, so a shard that waits tries again only in case that never happens.
func (t Tries) After(o Outcome) (_ Tries, pause int) {
	switch {
	case o.Done():
		return Tries{o, 0, t.Waits}, 0
	case !o.Failed():
		return Tries{o, 0, t.Waits + 1}, min(t.Waits+1, LongestPause)
	case o.Stuck == MakingWay:
		return Tries{o, t.Failures + 1, t.Waits}, min(t.Failures+1, makingWayPause)
	}
	return Tries{o, t.Failures + 1, t.Waits}, min(t.Failures+1, LongestPause)
}

// KeepsFailing reports whether the failures are too many to come from a node that is only stopping.
func (t Tries) KeepsFailing() bool { return t.Failures >= 3 }

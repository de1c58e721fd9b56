package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Position is where a log ends. The zero Position is that of a new cluster's empty log.
type Position struct {
	Incarnation uint64 `json:"incarnation"`
	Term        uint64 `json:"term"`
	Index       uint64 `json:"index"`
}

// Compare orders logs as Raft's elections do, but first by incarnation.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Incarnation, o.Incarnation), cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index))
}

// Continues reports whether a log is later than another, with no restore between them. That would have leapt to the time in microseconds.
func (p Position) Continues(o Position) bool {
	const leap = 1 << 16
	return p.Compare(o) > 0 && p.Incarnation-o.Incarnation < leap
}

// Stored is what a node's disks hold.
type Stored struct {
	// Promise is the earliest incarnation that the node may join.
	Promise uint64 `json:"promise"`
	// Log is the end of its latest log, or nil if it has none.
	Log *Position `json:"log,omitempty"`
	// Outdated is set if the node knows that it has had a later log. This one then counts for no quorum.
	Outdated bool `json:"outdated,omitempty"`
	// Witnessed is the last commit that it was told of under release 0.2.0.
	Witnessed Position `json:"witnessed,omitzero"`
}

func (s Stored) hasEntries() bool { return s.Log != nil && *s.Log != Position{} }

// Majority returns how many of some members make a commit.
func Majority(of int) int { return of/2 + 1 }

// readQuorum returns how many nodes share two with every majority, so that one may have an old disk.
func readQuorum(of int) int { return min(of, logQuorum(of)+1) }

// logQuorum returns how many nodes share one with every majority.
func logQuorum(of int) int { return of - Majority(of) + 1 }

// answers holds the nodes that have answered, by number.
type answers map[int]Status

// split divides the nodes of some seats into those that answered and pass a test, and the others.
func (a answers) split(seats []Seat, test func(Status) bool) (pass, others []int) {
	for _, node := range nodesOf(seats) {
		if s, ok := a[node]; ok && test(s) {
			pass = append(pass, node)
		} else {
			others = append(others, node)
		}
	}
	return pass, others
}

func (a answers) any(test func(Status) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a)), test)
}

func anyStatus(Status) bool { return true }

// latest returns the node with the latest log. Among equals it prefers one of the founders, and then the lowest number.
func (a answers) latest(r Roster) (node int, ok bool) {
	var nodes []int
	for node, s := range a {
		if s.Log != nil {
			nodes = append(nodes, node)
		}
	}
	if nodes == nil {
		return 0, false
	}
	outside := func(node int) int {
		if holds(r.founders(), node) {
			return 0
		}
		return 1
	}
	return slices.MinFunc(nodes, func(x, y int) int {
		return cmp.Or(a[y].Log.Compare(*a[x].Log), outside(x)-outside(y), x-y)
	}), true
}

// reached returns the latest revision that any node knows the catalog to have had.
func (a answers) reached() (revision int64) {
	for _, s := range a {
		revision = max(revision, s.Reached)
	}
	return revision
}

// now returns the time by the nodes' clocks, of which one may be wrong. Of two it takes the later.
func (a answers) now() time.Time {
	var clocks []time.Time
	for _, s := range a {
		clocks = append(clocks, s.Clock)
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)/2]
}

// founder returns the node whose log a recovery copies. One that is unfit is passed over if
// another has the same log, or if the others would suffice had it not answered.
func (a answers) founder(r Roster) int {
	fit := maps.Clone(a)
	maps.DeleteFunc(fit, func(_ int, s Status) bool { return s.Unfit })
	latest, _ := a.latest(r)
	if other, ok := fit.latest(r); ok && (*a[other].Log == *a[latest].Log || fit.suffice(r) == nil) {
		return other
	}
	return latest
}

// borrower returns a node that can found in the place of one that is unfit.
func (a answers) borrower(r Roster) (node int, ok bool) {
	fit, _ := a.split(r.founders(), func(s Status) bool { return !s.Unfit })
	if fit == nil {
		return 0, false
	}
	return fit[0], true
}

// failure returns why the catalog did not come back when that was last tried, if any node knows.
func (a answers) failure() error {
	for _, node := range slices.Sorted(maps.Keys(a)) {
		if a[node].Failure != "" {
			return errs.Unavailable.Errorf("%s", a[node].Failure)
		}
	}
	return nil
}

const acceptLoss = "If they are gone for good, see `chirpdb catalog restore --help`"

// suffice returns nil if the latest log among the answers must hold every commit made under a roster.
func (a answers) suffice(r Roster) error {
	if len(r.All()) == 1 {
		return errs.Unavailable.Errorf("the catalog is on node %d alone, which cannot tell whether its disk is up to date: start the other nodes. %s", r.Seats[0].Node, acceptLoss)
	}
	if r.Format == WitnessFormat {
		return a.sufficeToConvert(r)
	}
	// A node that has run, and lost its log, must not be outvoted by new machines: an empty catalog would disown its segments.
	if used, _ := a.split(r.Seats, func(s Status) bool { return s.Log == nil }); used != nil && !a.any(Status.hasEntries) {
		return errs.Unavailable.Errorf("nodes %v are not new, but no log of the catalog has been found: bring back the members' disks. %s", used, acceptLoss)
	}
	for _, seats := range r.sets() {
		if steady, _ := a.split(seats, func(s Status) bool { return s.Steady }); len(steady) >= Majority(len(seats)) {
			continue
		}
		if up, missing := a.split(seats, anyStatus); len(up) < readQuorum(len(seats)) {
			return errs.Unavailable.Errorf("the catalog needs %d of nodes %v to recover, and nodes %v do not answer: start them with this release, even with empty disks. %s",
				readQuorum(len(seats)), nodesOf(seats), missing, acceptLoss)
		}
		if logs, missing := a.split(seats, func(s Status) bool { return s.Log != nil && !s.Outdated }); len(logs) < logQuorum(len(seats)) {
			return errs.Unavailable.Errorf("the catalog needs the logs of %d of nodes %v to recover, and those of nodes %v are missing: bring back their disks. %s",
				logQuorum(len(seats)), nodesOf(seats), missing, acceptLoss)
		}
	}
	return nil
}

// sufficeToConvert is suffice for release 0.2.0, whose seats each witnessed the position of the last commit, and did not all keep a log.
//
// Invariant: a seat may be missing only if a read quorum remembers a commit, so that one knows of the last even if another has an old disk.
// At most one may be missing, since two could be a majority of the members, and still be serving under that release.
// None of four may be, if the seats have ever changed: the last commit may have been witnessed by two of three, or three of five.
func (a answers) sufficeToConvert(r Roster) error {
	problem := ""
	best, ok := a.latest(r)
	remember, _ := a.split(r.Seats, func(s Status) bool {
		converted := s.Log != nil && s.Log.Incarnation > r.Restored // by an attempt that was cut short
		return !s.Outdated && (converted || s.Witnessed != Position{})
	})
	changed := len(r.Seats) == 4 && r.Version > 1
	if _, missing := a.split(r.Seats, anyStatus); len(missing) > 1 || missing != nil && (changed || len(remember) < readQuorum(len(r.Seats))) {
		problem = fmt.Sprintf("nodes %v do not answer: start them with this release", missing)
	} else if ahead, _ := a.split(r.Seats, func(s Status) bool { return !ok || a[best].Log.Compare(s.Witnessed) < 0 }); ahead != nil {
		problem = fmt.Sprintf("no log has all the commits that nodes %v witnessed: bring back the members' disks", ahead)
	} else {
		return nil
	}
	return errs.Unavailable.Errorf("the catalog of release 0.2.0 cannot be converted yet, because %s. %s", problem, acceptLoss)
}

// sufficeToRestore returns nil once every node has answered, but for those that have been removed or that a restore gives up.
//
// Any of them may have the latest log. Seats can move to any node, and with too few logs
// for a recovery nothing shows that a roster is the last: it may be from a disk that missed the move.
func (a answers) sufficeToRestore(r Roster, restore Restore) error {
	seats := slices.DeleteFunc(slices.Concat(r.All(), restore.Seats), func(s Seat) bool {
		return restore.givesUp(s.Node) || restore.stillRemoved(s.Node, r) || r.Withdrawn[s.Node] == trust.Forever
	})
	if _, missing := a.split(seats, anyStatus); missing != nil {
		slices.Sort(missing)
		return errs.Unavailable.Errorf("the restore waits for nodes %v, since any node may have the latest log: start them with this release, even with empty disks, or give them up with --without",
			slices.Compact(missing))
	}
	return nil
}

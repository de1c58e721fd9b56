package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

// A transpose has no sections. So it saves no progress, and its nodes keep a list of all its tiles, whose
// number grows with the square of the signal's length.

const (
	// UsualCheckpoint is the seconds between checkpoints, unless the request says. A job twice as long has sections.
	UsualCheckpoint = 30
	// leastListRoom is the room for that list on a node with a very small budget.
	leastListRoom = 32 << 20
)

var errNoCheckpoints = errors.New("it can save no progress: leave out --checkpoint")

// unfit says why a method cannot run a cut on so many nodes.
func (s *Planner) unfit(m *method.Method, c cut, nodes int) error {
	if c.err != nil || !m.AllToAll {
		return c.err
	}
	if s.request.Checkpoints {
		return errNoCheckpoints
	}
	var tiles int64
	for _, stage := range c.stages {
		tiles += stage.Tiles
	}
	// Running tasks may take the other half.
	if each, room := tiles*flow.TileEntryBytes/int64(nodes), max(s.budget/2, leastListRoom); float64(each) > room {
		return fmt.Errorf("the signal is so long that the list of its tiles would take %s on each node, of %s: take a part with --from and --duration, or use more nodes or memory",
			humanize.IBytes(uint64(each)), humanize.IBytes(uint64(room)))
	}
	return nil
}

// dropLongTransposes leaves out the plans on too few nodes for their tiles, and those that a restart would cost too much, if there are others.
func (s *Planner) dropLongTransposes() {
	cramped := func(c candidate) bool { return s.unfit(c.method, cut{stages: c.stages}, len(c.nodes)) != nil }
	if slices.ContainsFunc(s.found, func(c candidate) bool { return !cramped(c) }) {
		s.found = slices.DeleteFunc(s.found, cramped)
	}
	long := func(c candidate) bool { return c.method.AllToAll && c.Seconds >= 2*UsualCheckpoint }
	if !slices.ContainsFunc(s.found, long) || !slices.ContainsFunc(s.found, func(c candidate) bool { return !c.method.AllToAll }) {
		return
	}
	s.found = slices.DeleteFunc(s.found, long)
	if !slices.ContainsFunc(s.found, func(c candidate) bool { return c.method.AllToAll }) {
		s.refused = append(s.refused, api.Refusal{Method: method.Transpose, Reason: "it would take over a minute, and could save no progress"})
	}
}

// widest returns the most nodes that the request allows.
func (s *Planner) widest() int {
	if r := &s.request; r.Placement == Stay || r.Placement == Naive {
		return len(s.input.holders)
	}
	return cmp.Or(s.request.Width, len(s.nodes))
}

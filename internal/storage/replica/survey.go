package replica

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const inspectPath = "/node/replica/inspect"

// Condition is what is known of a copy.
type Condition int

// The conditions, best first.
const (
	Sound    Condition = iota
	Leaving            // sound, on a node that is being drained
	Away               // its node can't say, as it doesn't answer or is short of descriptors, but is not yet lost
	Stranded           // on a lost node or a failed disk: it no longer counts, but may yet come back
	Gone               // its node has been removed, or has answered that a working disk lacks it or has it damaged
)

// Readable reports whether a read could use the copy.
func (c Condition) Readable() bool { return c <= Leaving }

func (c Condition) String() string {
	return [...]string{"sound", "leaving", "out of reach", "on a lost node or a failed disk", "lost or damaged"}[c]
}

// Depth is how hard a survey looks.
type Depth int

// The depths.
const (
	ByName   Depth = iota // the file is there, and of the right length
	ByReread              // its rows, read from the device, have the piece's sum
)

type inspection struct {
	Depth Depth `json:"depth"`
	// Pieces each list only their copy on the node asked.
	Pieces []Piece `json:"pieces"`
}

// timeout is far longer than a working node takes. It is for one that answers
// pings while a disk hangs.
func (in inspection) timeout() time.Duration {
	timeout := 10*time.Second + time.Duration(len(in.Pieces))*10*time.Millisecond
	if in.Depth == ByReread {
		for _, p := range in.Pieces {
			timeout += time.Duration(p.Size) * time.Microsecond // a megabyte a second
		}
		timeout += hung
	}
	return timeout
}

// Survey returns the condition of each copy of each piece. It asks the nodes
// that ask picks, all at once, and goes by the roster for the rest.
func (s *Store) Survey(ctx context.Context, pieces []Piece, d Depth, ask func(node int) bool) ([][]Condition, error) {
	roster := s.Roster()
	type question struct {
		inspection
		answers []*Condition
	}
	questions := map[int]*question{}
	found := make([][]Condition, len(pieces))
	for i, p := range pieces {
		found[i] = make([]Condition, len(p.Copies))
		for j, c := range p.Copies {
			if found[i][j] = s.presume(roster, c, d); !found[i][j].Readable() || !ask(c.Node) {
				continue
			}
			if questions[c.Node] == nil {
				questions[c.Node] = &question{inspection: inspection{Depth: d}}
			}
			q := questions[c.Node]
			q.Pieces = append(q.Pieces, Piece{Box: p.Box, Size: p.Size, Sum: p.Sum, Copies: []Copy{c}})
			q.answers = append(q.answers, &found[i][j])
		}
	}
	var calls sync.WaitGroup
	for node, q := range questions {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, q.timeout())
			defer cancel()
			var seen []Condition
			err := s.peers.Call(ctx, node, inspectPath, q.inspection, &seen)
			for i, answer := range q.answers {
				if err != nil || len(seen) != len(q.answers) {
					*answer = Away
				} else {
					*answer = max(*answer, seen[i])
				}
			}
		})
	}
	calls.Wait()
	return found, ctx.Err()
}

// presume returns the best condition that a copy can be in, by the roster alone.
// Commits go by conditions, so the picture of health has no part in them.
func (s *Store) presume(r *Roster, c Copy, d Depth) Condition {
	switch {
	case r.Is(c.Node, member.Removed):
		return Gone
	case s.Lost(r, c.Node), r.Failed[c.Segment] && d == ByName:
		return Stranded
	case !r.IsLive(c.Node) && s.peers.Suspect(c.Node):
		return Away
	case r.drains(c.Site):
		return Leaving
	}
	return Sound
}

// EveryNode has Survey ask all nodes.
func EveryNode(int) bool { return true }

// ReadableCopies counts those that a read could use.
func ReadableCopies(found []Condition) (n int) {
	for _, c := range found {
		if c.Readable() {
			n++
		}
	}
	return n
}

// AllSound reports whether a piece has all its copies, in good order.
func AllSound(found []Condition) bool {
	return len(found) == Copies && !slices.ContainsFunc(found, func(c Condition) bool { return c != Sound })
}

// inspectHere returns the conditions of some copies on this node.
func (s *Store) inspectHere(ctx context.Context, in inspection) ([]Condition, error) {
	seen := make([]Condition, len(in.Pieces))
	var group errgroup.Group
	group.SetLimit(4 * max(1, len(s.segments)))
	for i, p := range in.Pieces {
		c := p.Copies[0]
		seg := s.segments[c.Segment]
		switch {
		case seg == nil:
			seen[i] = Gone
		case in.Depth == ByName:
			seen[i] = conditionAfter(seg, seg.Check(c.File, p.Size))
		default:
			group.Go(func() error {
				sum, err := SumOnDevice(ctx, seg, segment.Job, c.File, p)
				if seen[i] = conditionAfter(seg, err); seen[i] == Sound && sum != p.Sum {
					seen[i] = Gone
				}
				return ctx.Err()
			})
		}
	}
	return seen, group.Wait()
}

// SumOnDevice rereads a file, and returns the Sum that it has as a copy of p.
func SumOnDevice(ctx context.Context, seg *segment.Segment, class segment.Class, name segment.Name, p Piece) (uint64, error) {
	rows := rowSummer{piece: p}
	if err := Reread(ctx, seg, class, name, p.Size, &rows); err != nil {
		return 0, err
	}
	return rows.sum, nil
}

// Reread is seg.Reread, but does not wait for a disk that is found hung. After an error, w may still be written to.
func Reread(ctx context.Context, seg *segment.Segment, class segment.Class, name segment.Name, size int64, w io.Writer) error {
	ctx, cancel := seg.Awake(ctx)
	defer cancel()
	return unlessEnded(ctx, func() error { return seg.Reread(ctx, class, name, size, w) })
}

// conditionAfter returns what the outcome of a look at a file says about it.
func conditionAfter(seg *segment.Segment, err error) Condition {
	switch {
	case err == nil:
		return Sound
	case !seg.Works():
		return Stranded
	case errors.Is(err, errs.NotFound), errors.Is(err, errs.Corrupt):
		return Gone
	}
	return Away
}

// Assess counts the rows that a survey found short of copies.
func Assess(ref signal.Ref, pieces []Piece, found [][]Condition) api.AtRisk {
	risk := api.AtRisk{Ref: ref}
	for i, p := range pieces {
		switch margin := p.Margin(found[i]); {
		case margin < 0:
			risk.UnavailableRows += int64(p.Box.Streams)
		case margin == 0:
			risk.SingleRows += int64(p.Box.Streams)
		}
		for j, c := range p.Copies {
			if !found[i][j].Readable() && !slices.Contains(risk.Nodes, c.Node) {
				risk.Nodes = append(risk.Nodes, c.Node)
			}
		}
	}
	slices.Sort(risk.Nodes)
	return risk
}

// AllGone reports whether no copy of a piece counts any more. One may still be Stranded, so that is no reason to give up its rows.
func AllGone(found []Condition) bool {
	return !slices.ContainsFunc(found, func(c Condition) bool { return c < Stranded })
}

// LostForGood reports whether each holder of a piece has answered that it has no whole copy, or has been removed.
// Only then may its rows be called lost.
func LostForGood(found []Condition) bool {
	return !slices.ContainsFunc(found, func(c Condition) bool { return c != Gone })
}

package replica

import (
	"context"
	"errors"
	"io"
	"iter"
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
	ByTrace               // the file is there, however damaged
)

type inspection struct {
	Depth Depth         `json:"depth"`
	Class segment.Class `json:"class"` // of any rereading
	// Pieces each list only their copy on the node asked.
	Pieces []Piece `json:"pieces"`
}

type backgroundKey struct{}

// InBackground returns a context whose surveys reread files behind jobs, and not beside them.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

func surveyClass(ctx context.Context) segment.Class {
	if ctx.Value(backgroundKey{}) != nil {
		return segment.Background
	}
	return segment.Job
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
//
// A sealed piece then has one more for each member of parity. Those are the conditions of its decodings: of the Kth best of
// the other members, the next best, and so on. So the piece can be read if any is readable, and a loss takes at most one.
func (s *Store) Survey(ctx context.Context, pieces []Piece, d Depth, ask func(node int) bool) ([][]Condition, error) {
	type place struct{ file, copy int }
	files, places := slices.Clip(pieces), map[Copy]place{} // so that each member is looked at once
	for i, p := range pieces {
		for j := 0; p.Stripe != nil && j < len(p.Copies); j++ {
			places[p.Copies[j]] = place{i, j}
		}
	}
	for _, p := range pieces {
		for role, c := range p.sources() {
			if _, listed := places[c]; !listed {
				file := p.Stripe.File(role)
				file.Copies[0], places[c] = c, place{len(files), 0}
				files = append(files, file)
			}
		}
	}
	found, err := s.surveyCopies(ctx, files, d, ask)
	for i, p := range pieces {
		if p.Stripe != nil {
			found[i] = append(found[i], p.decodings(func(c Copy) Condition { return found[places[c].file][places[c].copy] })...)
		}
	}
	return found[:len(pieces)], err
}

// sources yields the role of each member that a decoding of the piece might read, with each place that may have it.
func (p Piece) sources() iter.Seq2[int, Copy] {
	return func(yield func(int, Copy) bool) {
		for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
			if role == p.Role || p.Stripe.isFiller(role) {
				continue
			}
			for _, c := range p.Stripe.CopiesOf(role) {
				if !yield(role, c) {
					return
				}
			}
		}
	}
}

// decodings returns the conditions of a sealed piece's decodings, best first, given those of its sources.
func (p Piece) decodings(conditionOf func(Copy) Condition) []Condition {
	others, seen := make([]Condition, len(p.Stripe.Members)), -1 // a filler is Sound, since it is never read
	for role, c := range p.sources() {
		if role != seen || conditionOf(c) < others[role] {
			others[role], seen = conditionOf(c), role
		}
	}
	if p.Stripe.isFiller(p.Role) {
		clear(others)
	}
	others = slices.Delete(others, p.Role, p.Role+1)
	slices.Sort(others)
	return others[p.Stripe.K-1:]
}

func (s *Store) surveyCopies(ctx context.Context, pieces []Piece, d Depth, ask func(node int) bool) ([][]Condition, error) {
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
				questions[c.Node] = &question{inspection: inspection{Depth: d, Class: surveyClass(ctx)}}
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
	return len(found) >= Copies && !slices.ContainsFunc(found, func(c Condition) bool { return c != Sound })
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
			seen[i] = s.lookFor(seg, c.File, p.Size)
		case in.Depth == ByTrace:
			if err := seg.Check(c.File, p.Size); !errors.Is(err, errs.Corrupt) {
				seen[i] = conditionAfter(seg, err)
			}
		default:
			group.Go(func() error {
				seen[i] = judge(ctx, seg, in.Class, c.File, p)
				return ctx.Err()
			})
		}
	}
	return seen, group.Wait()
}

// lookFor returns the condition of a file by its name, and reports it as damaged if the segment should have it. Surveys also ask for files that never were here.
func (s *Store) lookFor(seg *segment.Segment, name segment.Name, size int64) Condition {
	found := conditionAfter(seg, seg.Check(name, size))
	//guard:survey-reports found == Gone
	if found == Gone && !seg.Status().Indexing && !seg.Unlisted(name) { // an audit follows the indexing
		s.noteDamage(name)
	}
	return found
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

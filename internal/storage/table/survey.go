package table

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const inspectPath = "/node/table/inspect"

// condition is what is known of a copy.
type condition int

const (
	sound   condition = iota
	leaving           // sound, on a node that is being drained
	away              // on a node that doesn't answer, but is not yet lost
	gone              // missing, rotten, on a failed disk or on a lost node
)

func (c condition) readable() bool { return c <= leaving }

func (c condition) String() string {
	return [...]string{"sound", "leaving", "out of reach", "lost or damaged"}[c]
}

// depth is how hard a survey looks.
type depth int

const (
	byName   depth = iota // the file is there, and of the right length
	byReread              // its rows, read from the device, have the piece's sum
)

type inspection struct {
	Depth depth `json:"depth"`
	// Pieces each list only their copy on the node asked.
	Pieces []Piece `json:"pieces"`
}

// timeout is far longer than a working node takes. It is for one that answers
// pings while a disk hangs.
func (in inspection) timeout() time.Duration {
	timeout := 10*time.Second + time.Duration(len(in.Pieces))*10*time.Millisecond
	if in.Depth == byReread {
		for _, p := range in.Pieces {
			timeout += time.Duration(p.Size) * time.Microsecond // a megabyte a second
		}
		timeout += hung
	}
	return timeout
}

// survey returns the condition of each copy of each piece. It asks the nodes
// that ask picks, all at once, and goes by the roster for the rest.
func (s *Store) survey(ctx context.Context, pieces []Piece, d depth, ask func(node int) bool) ([][]condition, error) {
	roster := s.roster()
	type question struct {
		inspection
		answers []*condition
	}
	questions := map[int]*question{}
	found := make([][]condition, len(pieces))
	for i, p := range pieces {
		found[i] = make([]condition, len(p.Copies))
		for j, c := range p.Copies {
			if found[i][j] = s.presume(roster, c, d); !found[i][j].readable() || !ask(c.Node) {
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
			var whole []bool
			err := s.peers.Call(ctx, node, inspectPath, q.inspection, &whole)
			for i, answer := range q.answers {
				if err != nil || len(whole) != len(q.answers) {
					*answer = away
				} else if !whole[i] {
					*answer = gone
				}
			}
		})
	}
	calls.Wait()
	return found, ctx.Err()
}

// presume returns the best condition that a copy can be in, by the roster alone.
func (s *Store) presume(r *roster, c Copy, d depth) condition {
	switch {
	case s.lost(r, c.Node), r.failed[c.Segment] && d == byName:
		return gone
	case !r.isLive(c.Node) && s.peers.Suspect(c.Node):
		return away
	case r.is(c.Node, member.Draining):
		return leaving
	}
	return sound
}

func everyNode(int) bool { return true }

// readableCopies counts those that a read could use.
func readableCopies(found []condition) (n int) {
	for _, c := range found {
		if c.readable() {
			n++
		}
	}
	return n
}

func allSound(found []condition) bool {
	return len(found) == copies && !slices.ContainsFunc(found, func(c condition) bool { return c != sound })
}

// inspectHere reports which of some copies on this node are whole.
func (s *Store) inspectHere(ctx context.Context, in inspection) ([]bool, error) {
	whole := make([]bool, len(in.Pieces))
	var group errgroup.Group
	group.SetLimit(4 * max(1, len(s.segments)))
	for i, p := range in.Pieces {
		c := p.Copies[0]
		seg := s.segments[c.Segment]
		switch {
		case seg == nil:
		case in.Depth == byName:
			whole[i] = seg.Has(c.File, p.Size)
		default:
			group.Go(func() error {
				rows := rowSummer{piece: p}
				whole[i] = seg.Reread(ctx, segment.Job, c.File, p.Size, &rows) == nil && rows.sum == p.Sum
				return ctx.Err()
			})
		}
	}
	return whole, group.Wait()
}

// assess counts the rows that a survey found short of copies.
func assess(ref signal.Ref, pieces []Piece, found [][]condition) api.AtRisk {
	risk := api.AtRisk{Ref: ref}
	for i, p := range pieces {
		switch readableCopies(found[i]) {
		case 0:
			risk.UnavailableRows += int64(p.Box.Streams)
		case 1:
			risk.SingleRows += int64(p.Box.Streams)
		}
		for j, c := range p.Copies {
			if !found[i][j].readable() && !slices.Contains(risk.Nodes, c.Node) {
				risk.Nodes = append(risk.Nodes, c.Node)
			}
		}
	}
	slices.Sort(risk.Nodes)
	return risk
}

package table

import (
	"errors"
	"testing"
)

func TestOnlyEqualTwinsOnTwoNodesAreCopies(t *testing.T) {
	t.Parallel()
	for name, twin := range map[string]struct {
		node   int
		seed   uint64
		copied bool
	}{"equal": {1, 1, false}, "different": {1, 2, true}, "on one node": {0, 1, true}} {
		t.Run(name, func(t *testing.T) {
			c, src := newCluster(t, 3), tiny(1)
			c.commit(Register("job"))
			r := c.result("job", "a", src, 0)
			box := r.Pieces[0].Box
			first, err := c.stores[0].WritePiece(c.ctx, "job", box, src.plain(box), Hints{Alone: true})
			c.must(err)
			other, err := c.stores[twin.node].WritePiece(c.ctx, "job", box, tiny(twin.seed).plain(box), Hints{Alone: true, Avoid: []int{twin.node}})
			c.must(err)
			var copied int64
			r.Pieces, copied, err = c.stores[2].Pair(c.ctx, "job", []Piece{first, other})
			c.must(err)
			if (copied > 0) != twin.copied || (r.Pieces[0].Copies[1] != other.Copies[0]) != twin.copied {
				t.Errorf("copied %d bytes, and made %+v", copied, r.Pieces)
			}
			c.must(second(c.publish("job", r)))
			c.chores()
			c.must(errors.Join(c.reads("a", src), c.settled()))
		})
	}
}

package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// nameRacks puts each two nodes in a rack.
func (c *cluster) nameRacks() {
	for node, view := range c.members.Views {
		c.must(view.SetRack(c.ctx, fmt.Sprint("r", node/2)))
	}
	c.eventually(func() error {
		for _, s := range c.stores {
			for node, n := range s.Files.Roster().Nodes {
				if n.Rack == "" {
					return fmt.Errorf("node %d has no rack", node)
				}
			}
		}
		return nil
	})
}

func (c *cluster) inOneRack(ref string) bool {
	return slices.ContainsFunc(c.pieces(ref), func(p replica.Piece) bool { return p.Copies[0].Node/2 == p.Copies[1].Node/2 })
}

func TestRedistributeKeepsNoMirrorInTheRackOfItsFirstCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.nameRacks()
	src := c.ingestSmall("x", 12, api.Distribution{})
	for _, to := range []api.Distribution{{OnSegments: []int{0, 1}}, {OnSegments: []int{4}}, {OnSegments: []int{10}}, {Key: api.ByScan}, {}} {
		c.must(second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "x", Distribution: to})))
		if c.inOneRack("x") {
			t.Fatalf("after a move to %+v, some rows are in one rack", to)
		}
	}
	c.must(c.reads("x", src))
}

func TestRepairPartsCopiesThatShareARack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	src := c.ingestSmall("x", 12, api.Distribution{OnSegments: []int{0}})
	c.must(second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "x"})))
	if !c.inOneRack("x") {
		t.Fatal("no rows are on two nodes that will share a rack")
	}
	c.nameRacks()
	c.eventually(func() error {
		c.chores()
		return errors.Join(errIf(c.inOneRack("x")), c.settled())
	})
	c.must(c.reads("x", src))
}

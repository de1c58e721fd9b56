package replica

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// publish has every node report its disks, and waits until node 0 has heard.
func (c *cluster) publish(heard func(*Roster) bool) {
	for _, s := range c.stores {
		c.must(s.WatchDisks(c.ctx, nil))
	}
	for deadline := time.Now().Add(time.Minute); !heard(c.stores[0].Roster()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("the roster is still %+v", c.stores[0].Roster())
		}
	}
}

func TestCopiesPartByRackAndKeepOffTheCatalogsDisks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, func(c *Config) {
			home := c.Dirs[c.Node*perNode] + "/catalog"
			c.CatalogHome = func() string { return home }
		})
		for node, rack := range []string{"a", "a", "a", "b"} {
			c.must(c.members.Views[node].SetRack(c.ctx, rack))
		}
		c.publish(func(r *Roster) bool { return len(r.notices) == 4 && r.Nodes[3].Rack == "b" })
		for range 8 {
			c.stores[0].writes = unhurried()
			p, err := c.stores[0].WritePiece(c.ctx, "job", Blob(9).Box, noise(9), Hints{})
			c.must(err)
			if p.Copies[0].Site != (Site{1, 0}) || p.Copies[1].Node != 3 {
				t.Fatalf("the copies are %+v", p.Copies)
			}
		}
		if r := c.stores[0].Roster(); !r.HasRacks() || r.Apart(0, 1) || !r.Apart(0, 3) {
			t.Error("nodes of one rack count as apart, or those of two don't")
		}
		c.stores[0].writes = newSpeeds(0)
		defer c.stores[0].writes.begin(Site{1, 0}, 0)(false, 0)
		if site, _ := c.stores[0].Choose(Target{}, 0); site != (Site{0, 0}) {
			t.Errorf("with the other disk in use, it chose %+v", site)
		}
	})
}

func TestResultLeavesItsNodeOnlyForFirmEvidence(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		s := c.stores[0]
		firstCopy := func(hints Hints, mark func(segment int)) int {
			s.writes = unhurried()
			for id := range perNode {
				mark(id)
			}
			p, err := s.WritePiece(c.ctx, "job", Blob(9).Box, noise(9), hints)
			c.must(err)
			return p.Copies[0].Node
		}
		seemsSlow := func(id int) { s.writes.of(id).slowUntil = time.Now().Add(time.Hour) }
		if slow, avoided := firstCopy(Hints{}, seemsSlow), firstCopy(Hints{Avoid: []int{0}}, seemsSlow); slow != 0 || avoided == 0 {
			t.Errorf("it went to node %d when its own seemed slow, and to %d when told to avoid it", slow, avoided)
		}
		if firstCopy(Hints{}, func(id int) { s.writes.shun(id) }) == 0 {
			t.Error("it stayed on disks that had stalled")
		}
	})
}

func TestNodesDoNotAllRebuildOnTheSameSegment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 12)
		for role := range Copies {
			chosen := map[int]bool{}
			for node, s := range c.stores {
				var to Target
				to.Kept[1-role] = &Copy{Site: Site{node * perNode, node}}
				site, _ := s.Choose(to, role)
				chosen[site.Node] = true
			}
			if len(chosen) < 3 { // by chance, under once in a million
				t.Errorf("copy %d goes only to nodes %v", role, chosen)
			}
		}
	})
}

func TestADiskThatIsShortOfRoomPassesCopiesOnThoughTheOthersSeemSlow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := newCluster(t, 3).stores[0]
		roster := s.Roster()
		roster.ample, roster.free[0], roster.free[1] = 100, 25, 25
		for id := perNode; id < 3*perNode; id++ {
			s.writes.of(id).slowUntil = time.Now().Add(time.Hour)
		}
		c := choice{Store: s, Target: Target{Want: [Copies]*Site{{0, 0}}}, roster: roster, rank: 0.9}
		if short, roomy := c.unsuited(Site{1, 0}), c.unsuited(Site{2, 1}); short <= roomy {
			t.Errorf("the disk that is short has drawbacks %b, and the one with room %b", short, roomy)
		}
	})
}

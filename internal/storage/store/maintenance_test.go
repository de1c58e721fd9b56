package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/maintain"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// maintain sets how long a node's maintenance lasts, and returns once every node has heard.
func (c *cluster) maintain(node int, length time.Duration) {
	until := time.Now().Add(length)
	c.must(c.members.Views[0].Maintain(c.ctx, node, until, func([]member.Node) error { return nil }))
	c.eventually(func() error {
		for other, view := range c.members.Views {
			if c.members.Views[0].Live(other) && !view.Node(node).MaintainedUntil.Equal(until) {
				return fmt.Errorf("node %d has not heard of the maintenance", other)
			}
		}
		return nil
	})
}

func TestNothingIsRebuiltUntilMaintenanceEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.ingest("x", small(1), api.Distribution{OnSegments: []int{2}})
	before := c.onDisk()
	c.maintain(1, time.Hour)
	c.stop(1)
	time.Sleep(60 * testPace) // twice what makes a node lost
	if !maps.Equal(before, c.onDisk()) {
		t.Error("files were made or deleted")
	}
	c.maintain(1, 5*testPace)
	c.eventually(func() error { return second(c.safe(1)) })
}

func TestANodeCanBeSparedOnlyIfItsRowsHaveAnotherCopyWithinReach(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	s := c.stores[0]
	c.ingest("x", small(1), api.Distribution{OnSegments: []int{2}, Mirrors: api.Paired})
	copies := c.pieces("x")[0].Copies
	holder, mirror := copies[0].Node, copies[1].Node
	unsafe := func(why string, node int, maintained ...int) {
		t.Helper()
		if err := s.Spare(c.ctx, node, maintained); !errors.Is(err, errs.Conflict) || !strings.Contains(err.Error(), why) {
			t.Errorf("node %d beside %v: got %v, want %q", node, maintained, err, why)
		}
	}
	c.must(errors.Join(s.Spare(c.ctx, holder, nil), s.Spare(c.ctx, holder, []int{4})))
	unsafe("x@1", holder, mirror)

	c.commit(maintain.AskAudit(mirror)...)
	unsafe("catching up", holder)
	c.run().eventually(func() error { return s.Spare(c.ctx, holder, nil) })
	for node := range c.stores {
		c.halt(node)
	}

	c.must(c.members.Views[mirror].SetFailed(c.ctx, copies[1].Segment, true))
	c.eventually(func() error { return errIf(!s.Files.Roster().Failed[copies[1].Segment]) })
	unsafe("failed", holder)
	c.must(c.members.Views[mirror].SetFailed(c.ctx, copies[1].Segment, false))
	c.eventually(func() error { return s.Spare(c.ctx, holder, nil) })

	c.must(c.disks[copies[1].Segment].Remove(copies[1].File.String()))
	c.must(second(s.Check(c.ctx, "x")))
	c.commit(catalog.Put(version.RefKey(version.HurtPrefix, c.peek("x").Ref()), nil))
	unsafe("only good copy", holder)
	c.must(s.Spare(c.ctx, mirror, nil))

	c.stop(mirror)
	unsafe("down", holder)
	unsafe("under maintenance", mirror, holder)
	c.must(s.Spare(c.ctx, mirror, nil))
}

func errIf(notYet bool) error {
	if notYet {
		return errors.New("it has not happened")
	}
	return nil
}

func TestNoPieceIsCommittedOnlyToNodesUnderMaintenance(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), tiny(1)
	c.commit(version.Register("job"))
	early := c.result("job", "early", src, 1, 1, 1, 1, 2, 2)
	c.maintain(1, time.Hour)
	c.maintain(2, time.Hour)
	c.must(second(c.publish("job", early)))
	c.ingestSmall("late", 8, api.Distribution{})
	kept, err := c.kept()
	c.must(err)
	for _, p := range kept {
		if !replica.OnNode(p.Copies, 0) {
			t.Errorf("a piece is on %v", p.Copies)
		}
	}
}

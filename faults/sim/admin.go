package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// adminScenarios change the nodes and the users.
var adminScenarios = map[string]scenario{
	"users": func(s *stage) {
		s.begin()
		for range 2 {
			s.AddUser("guest")
			s.RemoveUser("guest")
		}
	},
	"add-node": func(s *stage) {
		s.stock()
		s.begin()
		s.addNode()
		s.Ingest("open")
		s.awaitRepair()
	},
	"rebalance": func(s *stage) {
		s.stock()
		s.Ingest("b")
		s.addNode()
		s.awaitRepair()
		s.begin()
		s.Administer("starting a rebalance", func(c *client.Client) error { _, err := c.StartRebalance(s.life); return err })
		s.Ingest("open")
		s.Administer("rebalancing", func(c *client.Client) error { _, err := c.AwaitRebalance(s.life, nil); return err })
	},
	"maintenance": func(s *stage) {
		victim := s.stock()
		s.begin()
		s.maintain(victim)
		s.faults.end() // with a node stopped, another fault would be a second
		up := s.down(true, victim)
		time.Sleep(2 * repairAfter)
		s.Ingest("open")
		up()
		s.Administer("ending maintenance", func(c *client.Client) error { _, err := c.EndMaintenance(s.life, victim); return err })
		s.awaitRepair()
	},
	"end-maintenance": func(s *stage) {
		victim := s.stock()
		s.maintain(victim)
		up := s.down(true, victim)
		time.Sleep(2 * repairAfter)
		s.Ingest("open")
		s.begin()
		up()
		s.Administer("ending maintenance", func(c *client.Client) error { _, err := c.EndMaintenance(s.life, victim); return err })
		s.awaitRepair()
	},
	"second-thoughts": func(s *stage) { // no request may come back and undo the one after it
		s.Ingest("a")
		s.begin()
		user := s.User()
		for _, bytes := range []*int64{new(int64(1)), nil} {
			s.Administer("setting a quota", func(c *client.Client) error { _, err := c.SetQuota(s.life, user, bytes); return err })
		}
		s.Administer("draining", func(c *client.Client) error { _, err := c.DrainNode(s.life, 1, true); return err })
		s.Administer("ending a drain", func(c *client.Client) error { _, err := c.DrainNode(s.life, 1, false); return err })
		s.Administer("starting maintenance", func(c *client.Client) error { _, err := c.MaintainNode(s.life, 2, 0); return err })
		s.Administer("ending maintenance", func(c *client.Client) error { _, err := c.EndMaintenance(s.life, 2); return err })
		time.Sleep(slowest / 2)
		s.Administer("looking", func(c *client.Client) error {
			quota, err1 := c.Quota(s.life, user)
			nodes, err2 := c.Nodes(s.life)
			if err := cmp.Or(err1, err2); err != nil {
				return err
			}
			if quota.Bytes != nil || nodes[1].State != "active" || !nodes[2].MaintainedUntil.IsZero() {
				s.log.Miss(history.Latest, "a request has been undone: the quota is %+v, and the nodes are %+v", quota, nodes)
			}
			return nil
		})
	},
	"remove-node": func(s *stage) {
		victim := s.stock()
		s.begin()
		s.remove(victim)
	},
	"split-in-drain": func(s *stage) { // so both homes try to split it, and one hands its parts over
		_, second := s.stockTooLarge()
		s.begin()
		s.Administer("draining", func(c *client.Client) error { _, err := c.DrainNode(s.life, second, true); return err })
		s.awaitSplit()
		s.remove(second)
	},
	"retire-stopped": func(s *stage) { // the manual's steps, each as soon as it is allowed
		first, _ := s.stockPair()
		s.age()
		defer s.slowCopies()()
		defer s.watchStatus()()
		s.begin()
		s.Administer("draining", func(c *client.Client) error { _, err := c.DrainNode(s.life, first, true); return err })
		time.Sleep(5 * tick)
		s.maintain(first)
		s.faults.end() // with a node stopped, another fault would be a second
		s.down(true, first)
		s.remove(first)
	},
	"maintain-in-rebuild": func(s *stage) {
		first, second := s.stockPair()
		s.age()
		defer s.slowCopies()()
		defer s.watchStatus()()
		up := s.down(true, first)
		s.setDisk(first, segmenttest.NewDisk())
		s.begin()
		time.Sleep(repairAfter + 5*tick)
		up()
		s.maintain(second)
		s.Administer("ending maintenance", func(c *client.Client) error { _, err := c.EndMaintenance(s.life, second); return err })
		s.awaitClear()
	},
	"cut-in-audit": func(s *stage) { // of an empty node, for long enough that it counts as down
		first, _ := s.stockPair()
		s.age()
		defer s.slowCopies()()
		s.wipe(first)()
		inDoubt := func() bool {
			keys := s.catalogNow()
			_, audited := keys[fmt.Sprint(version.AuditPrefix, first)]
			return audited && keys[fmt.Sprint("table/empty/", first)] != nil
		}
		for tries := 0; tries < 1000 && !inDoubt(); tries++ {
			time.Sleep(tick / 10)
		}
		heal := s.network.Cut(memnet.Cut{Machine: first})
		s.countOut()
		if time.Sleep(20 * tick); !inDoubt() {
			s.log.Miss(history.Repaired, "the audit of node %d has ended while it was cut off", first)
		}
		heal()
		time.Sleep(5 * tick) // so that no survey of a node in doubt finds out what it lacks
		s.begin()
		s.awaitClear()
	},
	"replace-node": func(s *stage) {
		victim := s.stock()
		up := s.down(true, victim)
		s.setDisk(victim, segmenttest.NewDisk())
		s.must(s.wipeCatalog(victim))
		s.begin()
		s.must(s.dir.ReplaceNode(victim, "", s.place))
		up()
		s.awaitRepair()
	},
	"remove-in-load": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		defer s.watchStatus()()
		defer s.atFault(func(*workload.Script) { s.remove(s.fullest(nil)) })()
		s.DumpAndLoad(a)
	},
	"remove-in-long-job": func(s *stage) {
		s.Ingest("a")
		a, r := s.Ingest("a"), dedisperse("subbands", "spread", "", 1, 3)
		r.Checkpoint = 0.001
		defer s.watchStatus()()
		defer s.atFault(func(*workload.Script) { s.remove(s.fullest(nil)) })()
		s.Job(a, r)
	},
}

func (s *stage) addNode() {
	_, err := s.dir.AddNode(memnet.HostOf(s.nodes()), 1, s.place)
	s.must(errors.Join(err, s.dir.FinishAdding()))
	s.addMachine()
}

func (s *stage) place(n config.Node) error {
	s.Administer("placing a node", func(c *client.Client) error {
		_, err := c.PlaceNode(s.life, n.ID, client.PlaceNode{Address: string(n.Address), Segments: len(n.Segments), Generation: n.Generation})
		return err
	})
	return nil
}

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// A scenario prepares a cluster, calls begin, and then does what is to meet faults. Meanwhile a client
// tied to each node lists what it finds. Afterwards everything is read, checked and dropped, and its files must go.
var scenarios = map[string]func(*stage){
	"idle": func(s *stage) {
		s.begin()
		time.Sleep(2 * time.Second)
	},
	"slow-link": beside(api.OfLink, api.Slow, 10*time.Second, (*stage).slowLink),
	"slow-disk": beside(api.OfDisk, api.Slow, 10*time.Second, (*stage).slowDisk),
	"flap":      beside(api.OfNode, api.Flapping, 11*time.Second, (*stage).flap),
	"ingest": func(s *stage) {
		s.begin()
		s.Ingest("a")
		s.BreakOff("b")
		s.Rest()
		s.Ingest("b")
	},
	"append": func(s *stage) {
		first := s.Ingest("a")
		s.begin()
		s.Ingest("a")
		s.IngestAgain()
		s.BreakOff("a")
		s.Purge(first)
		s.Rest()
		s.CutShort("a")
	},
	"close-with-hole": func(s *stage) {
		s.begin()
		s.Job(s.CloseWithHole("a"), dedisperse("subbands", "spread", "", 1))
		s.Ingest("a")
	},
	"drop": func(s *stage) {
		a, b := s.Ingest("a"), s.Ingest("b")
		s.begin()
		s.TrashAndUndrop(a)
		s.Trash(b)
		s.Trash(a)
		s.Ingest("a")
		s.Purge(s.BreakOff("b"))
		s.Purge(client.Ref{Name: a.Name})
		s.Ingest("a")
	},
	"undrop-into": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.UndropInto(a)
	},
	"load": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.DumpAndLoad(a)
	},
	"heal": func(s *stage) {
		s.Ingest("a")
		s.loseLargestPiece()
		s.begin()
		s.IngestAgain()
	},
	"move": func(s *stage) {
		first, second := s.Ingest("a"), s.Ingest("a")
		s.begin()
		s.Move(second, client.Distribution{Key: api.ByStream, Mirrors: api.Paired})
		s.Purge(first)
		s.Move(second, client.Distribution{Key: api.ByBlock, OnSegments: []int{1}})
	},
	"transpose": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("transpose", "spread", "sent", 2))
	},
	"spill": func(s *stage) {
		up := s.down(false, s.running()...)
		s.memory = 1 << 20
		up()
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("transpose", "spread", "sent", 2))
	},
	"subbands": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("subbands", "spread", "computed", 1, 3))
	},
	"fold": func(s *stage) {
		a, r := s.Ingest("a"), dedisperse("auto", history.Rebalance, "", 2)
		r.Output, r.Period, r.Bins, r.Channels = client.Profile, 0.00157, 32, 16
		s.begin()
		s.Job(a, r)
	},
	"long-job": func(s *stage) {
		s.Ingest("a")
		a, r := s.Ingest("a"), dedisperse("subbands", "spread", "", 1)
		r.Checkpoint = 0.001
		s.begin()
		s.Job(a, r)
	},
	"cancel": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Cancel(a, dedisperse("auto", "cache", "", 2))
		for _, result := range s.Job(a, dedisperse("auto", "cache", "", 2)) {
			s.Purge(result)
		}
	},
	"drop-in-job": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) { rival.Purge(a) })()
		s.Job(a, dedisperse("auto", "spread", "", 2))
	},
	"move-in-job": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) {
			rival.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
		})()
		s.Job(a, dedisperse("transpose", "stay", "", 2))
	},
	"drop-in-move": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) { rival.TrashAndUndrop(a) })()
		s.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
	},
	"move-in-append": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) {
			rival.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
		})()
		s.Ingest("a")
	},
	"crowd": func(s *stage) {
		s.must(s.work.AddUser(0))
		s.begin()
		time.Sleep(8 * time.Second)
		s.work.Stop()
	},
	"empty-disk": func(s *stage) {
		victim := s.stock()
		up := s.down(true, victim)
		s.setDisk(victim, segmenttest.NewDisk())
		s.begin()
		up()
		s.awaitRepair()
	},
	"swap-disk": func(s *stage) { // so whatever a fault has left with one copy is lost
		s.begin()
		s.Job(s.Ingest("a"), dedisperse("auto", "spread", "", 2))
		before := s.fileCounts()
		s.Ingest("b")
		victim := s.fullest(before)
		up := s.down(true, victim)
		s.setDisk(victim, segmenttest.NewDisk())
		up()
	},
	"old-disk": func(s *stage) {
		s.Ingest("a")
		open := s.BreakOff("b")
		old := s.disk(1).Clone()
		s.Ingest("b")
		s.Move(open, client.Distribution{Key: api.ByStream, OnSegments: []int{1}})
		s.Job(s.Ingest("a"), dedisperse("auto", "spread", "", 2))
		up := s.down(true, 1)
		s.setDisk(1, old)
		s.begin()
		up()
		s.awaitRepair()
	},
	"users": func(s *stage) {
		s.begin()
		for range 2 {
			s.AddUser("guest")
			s.RemoveUser("guest")
		}
	},
	"lost-node": func(s *stage) {
		victim := s.stock()
		up := s.down(true, victim)
		s.begin()
		time.Sleep(2 * repairAfter)
		s.Ingest("open")
		up()
		s.awaitRepair()
	},
	"power-cut": func(s *stage) { // after which one machine stays off
		s.Ingest("a")
		late := s.down(true, int(s.Seed)%s.nodes())
		up := s.down(true, s.running()...)
		s.begin()
		up()
		s.Ingest("b")
		late()
	},
	"rot": func(s *stage) {
		victim := s.stock()
		s.rot(victim)
		s.begin()
		s.ReadEverything()
		s.awaitRepair()
		s.faults.end()
		s.awaitRepair()
		s.ReadEverything() // a node that crashes forgets what it has found, until the next check or scrub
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
	"move-earlier": func(s *stage) {
		first := s.Ingest("a")
		s.Ingest("a")
		s.begin()
		s.Move(first, client.Distribution{Key: api.ByStream, OnSegments: []int{1}})
	},
	"remove-node": func(s *stage) {
		victim := s.stock()
		s.begin()
		s.remove(victim)
	},
	"two-losses": func(s *stage) { // the first node never returns, and the second loses its disk as soon as status is clean
		first, second := s.stockPair()
		s.Trash(s.Ingest("trashed"))
		s.age()
		defer s.slowCopies()()
		s.down(true, first)
		s.begin()
		s.wipeOnceClear(second)
		s.remove(first)
	},
	"third-copies": func(s *stage) {
		defer s.watchStatus()()
		s.begin()
		s.storePaired(2)
		s.awaitMargins()
	},
	"two-disks-at-once": func(s *stage) {
		s.storePaired(1)
		lost, up := s.loseTwo(s.closedVersions()[0].Ref())
		for _, n := range lost {
			s.setDisk(n, segmenttest.NewDisk())
		}
		defer s.slowCopies()()
		defer s.watchStatus()()
		s.begin()
		up()
		s.awaitMargins()
	},
	"two-nodes-at-once": func(s *stage) { // which stay away until the others have made all three copies again
		s.storePaired(1)
		s.age()
		_, up := s.loseTwo(s.closedVersions()[0].Ref())
		defer s.slowCopies()()
		defer s.watchStatus()()
		s.begin()
		s.awaitMargins()
		up()
	},
	"split": func(s *stage) { // as two-losses, with a group that fits on no one disk
		first, second := s.stockTooLarge()
		s.down(true, second)
		s.begin()
		s.awaitSplit()
		s.wipeOnceClear(first)
		s.remove(second)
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
	"restore": func(s *stage) {
		s.Ingest("before")
		backup := s.BackUp()
		s.stock()
		up := s.down(true, s.running()...)
		s.must(s.wipeCatalog(0))
		s.restore(backup, false)
		s.begin()
		up()
		s.Ingest("open")
	},
	"restore-with-loss": func(s *stage) {
		kept := s.Ingest("kept")
		s.BreakOff("open")
		backup, taken := s.BackUp(), s.log.Now()
		lost := append(s.Job(kept, dedisperse("auto", "auto", "", 2)), s.Ingest("lost"), s.Ingest("kept"), s.Ingest("open"))
		up := s.rewind(backup, taken)
		s.begin()
		up()
		s.BringBack(lost...)
		if again := s.Ingest("lost"); again.Version <= lost[1].Version {
			s.log.Miss(history.Latest, "%s has a number that was given before the restore", again)
		}
	},
	"remove-after-restore": func(s *stage) { // as soon as it is allowed, so beside the adoption of the node's files
		s.Ingest("kept")
		backup, taken := s.BackUp(), s.log.Now()
		lost := []client.Ref{s.Ingest("lost"), s.Ingest("kept")}
		up := s.rewind(backup, taken)
		defer s.watchStatus()()
		s.begin()
		up()
		s.remove(s.fullest(nil))
		s.BringBack(lost...)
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

func dedisperse(method, placement, secondCopy string, dms ...float64) (r client.JobRequest) {
	r.Op, r.Method, r.Placement, r.SecondCopy, r.DMs = client.Dedisperse, method, placement, secondCopy, dms
	return r
}

// stage is what a scenario acts on.
type stage struct {
	*cluster
	*workload.Script
	work *workload.Workload
	err  error // the harness's own
	// unseenLoss is set once files have been taken from running nodes, which no status can know.
	unseenLoss bool
	pages      sync.Map // by name, those that holders has read
}

func (s *stage) must(err error) { s.err = cmp.Or(s.err, err) }

// begin lets faults be done.
func (s *stage) begin() { s.faults.arm() }

// atFault is begin, and has another user act when the first fault is done, or else when wait is called.
// A stall so holds one step of the scenario while the whole of something else happens.
func (s *stage) atFault(act func(rival *workload.Script)) (wait func()) {
	rival, err := s.work.Script("rival")
	s.must(err)
	over := make(chan struct{})
	var acting sync.WaitGroup
	acting.Go(func() {
		select {
		case <-s.faults.first:
		case <-over:
		}
		if err == nil {
			act(rival)
		}
	})
	s.begin()
	return func() { close(over); acting.Wait() }
}

// stock stores an appended recording, a result and an open ingest. It returns the node with the most files.
func (s *stage) stock() (fullest int) {
	s.Job(s.Ingest("a"), dedisperse("auto", "auto", "", 2))
	s.Ingest("a")
	s.BreakOff("open")
	return s.fullest(nil)
}

// stockPair is stock, and a recording that is all in one group. It returns the nodes that have that.
func (s *stage) stockPair() (first, second int) {
	s.stock()
	return s.storePaired(2)
}

// wipeOnceClear empties a node's disk as soon as status is clean, and waits until it is clean again.
func (s *stage) wipeOnceClear(n int) {
	s.awaitClear()
	up := s.down(true, n)
	s.setDisk(n, segmenttest.NewDisk())
	up()
	s.awaitClear()
}

// stockTooLarge stores only such a recording, and leaves each other disk room for most of it.
func (s *stage) stockTooLarge() (first, second int) {
	first, second = s.storePaired(8)
	for n := range s.nodes() {
		s.machines[n].capacity.Store(1)
	}
	time.Sleep(25 * tick) // for the files from before its move to go, and the third copies
	size := min(bytesOn(s.disk(first)), bytesOn(s.disk(second)))
	for n := range s.nodes() {
		s.leaveRoom(n, size*3/4)
	}
	return first, second
}

// awaitSplit waits until a part of a group has ended its move. It then gives every disk ample room, for whatever else the faults have moved.
func (s *stage) awaitSplit() {
	s.work.Await(history.Repaired, func() error {
		for key, place := range s.catalogNow() {
			if group, ok := strings.CutPrefix(key, "table/group/"); ok && strings.Contains(group, "/") && !strings.Contains(string(place), `"next"`) {
				return nil
			}
		}
		return errors.New("no part of a group has moved")
	})
	for n := range s.nodes() {
		s.leaveRoom(n, 0)
	}
}

// storePaired stores so many scans of a recording in one group, and returns the nodes that have it.
func (s *stage) storePaired(scans int) (first, second int) {
	var ref client.Ref
	for range scans {
		ref = s.Ingest("paired")
	}
	first = int(s.Seed) % s.nodes()
	s.Move(ref, client.Distribution{Key: api.ByStream, OnSegments: []int{first}, Mirrors: api.Paired})
	s.Administer("looking", func(c *client.Client) error {
		info, err := c.Info(s.life, ref.String())
		if err == nil {
			second = info.MirrorSegments[0].Node
		}
		return err
	})
	return first, second
}

func (s *stage) addNode() {
	_, err := s.dir.AddNode(hostOf(s.nodes()), 1, s.place)
	s.must(errors.Join(err, s.dir.FinishAdding()))
	s.addMachine()
}

// age lets pass what would be over ten minutes at the usual pace, since a new cluster takes more care than an old one.
func (s *stage) age() { time.Sleep(310 * tick) }

func (s *stage) fileCounts() map[int]int {
	counts := map[int]int{}
	for n := range s.nodes() {
		counts[n] = len(s.files(n))
	}
	return counts
}

// fullest returns the node that has gained the most files.
func (s *stage) fullest(before map[int]int) (most int) {
	now := s.fileCounts()
	for n := range s.nodes() {
		if now[n]-before[n] > now[most]-before[most] {
			most = n
		}
	}
	return most
}

func (s *stage) serving() error {
	statuses, err := s.dir.Status(s.life)
	for _, n := range statuses {
		if !n.Up {
			return fmt.Errorf("node %d is not serving: %s", n.Node, n.Problem)
		}
	}
	return err
}

func (s *stage) awaitServing() (err error) {
	for range 100 {
		if time.Sleep(200 * time.Millisecond); s.serving() == nil {
			return nil
		}
	}
	return s.serving()
}

// awaitRepair first waits for the nodes themselves, since one that has only just died still counts as up.
func (s *stage) awaitRepair() {
	s.work.Await(history.Finishes, s.serving)
	time.Sleep(time.Second / 10) // for every view to show them
	if s.work.AwaitRepair() && !s.unseenLoss {
		s.isClear()
	}
}

func (s *stage) place(n config.Node) error {
	s.Administer("placing a node", func(c *client.Client) error {
		_, err := c.PlaceNode(s.life, n.ID, client.PlaceNode{Address: string(n.Address), Segments: len(n.Segments), Generation: n.Generation})
		return err
	})
	return nil
}

// rot damages every piece on a node, and every other one beyond what its parity can mend.
func (s *stage) rot(n int) {
	for i, name := range s.files(n) {
		s.disk(n).Edit(name, func(file []byte) {
			if file[0]++; i%2 == 0 {
				segmenttest.RuinParity(file)
			}
		})
	}
}

// loseLargestPiece removes both copies of some rows, and nothing that lists them.
func (s *stage) loseLargestPiece() {
	s.unseenLoss = true
	var largest string
	var most int64
	for n := range s.nodes() {
		for _, name := range s.files(n) {
			if size, _ := s.disk(n).Size(name); size > most { // the name has just been listed
				largest, most = name, size
			}
		}
	}
	for n := range s.nodes() {
		_ = s.disk(n).Remove(largest) // most do not have it
	}
}

// restore leaves a backup on the first node, while all are down.
func (s *stage) restore(backup io.Reader, acceptLoss bool) {
	c, err := s.stopped(0).config()
	if err == nil {
		_, err = node.RestoreCatalog(host.RestoreRequest{Backup: backup, Users: []string{"*"}, AcceptLoss: acceptLoss, Joined: c.HasJoined()}, c)
	}
	s.must(err)
}

// rewind crashes every node, and restores with loss a backup that was taken at some time. up starts the nodes again.
func (s *stage) rewind(backup io.Reader, taken time.Duration) (up func()) {
	up = s.down(true, s.running()...)
	for n := range s.nodes() {
		s.must(s.wipeCatalog(n))
	}
	s.restore(backup, true)
	s.log.Add(history.Op{Kind: history.Rewound, Call: taken}, nil)
	return up
}

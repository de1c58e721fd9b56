package sim

import (
	"errors"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// repairScenarios take away nodes and their files.
var repairScenarios = map[string]scenario{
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
	"late-start": func(s *stage) { // one machine takes a few seconds longer to boot, and joins amid the work
		s.Ingest("a")
		late := s.down(true, int(s.Seed)%s.nodes())
		up := s.down(true, s.running()...)
		s.begin()
		up()
		s.faults.pending.Go(func() {
			time.Sleep(time.Duration(1+s.Seed%5) * time.Second)
			late()
		})
		s.Ingest("b")
	},
	"rot": func(s *stage) {
		victim := s.stock()
		s.rot(victim)
		s.mendRot()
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

// mendRot has the damage found and repaired, under faults.
func (s *stage) mendRot() {
	s.begin()
	s.ReadEverything()
	s.awaitRepair()
	s.faults.end()
	s.awaitRepair()
	s.ReadEverything() // a node that crashes forgets what it has found, until the next check or scrub
}

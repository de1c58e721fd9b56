package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// sealScenarios put recordings into stripes: of 4+2, or in the wide ones of 9+3 over five racks.
var sealScenarios = map[string]scenario{
	"seal": func(s *stage) { // so whatever a fault has left short is lost
		a := s.Spread("a", 7)
		stop := s.watchStatus()
		s.begin()
		s.Seal(a, false)
		s.Seal(a, true)
		stop()
		s.wipe(s.homes(2)...)()
	},
	"seal-unasked": func(s *stage) { // with no command but the ingests
		s.begin()
		s.Spread("a", 5)
		s.work.AwaitProven(s.Spread("a", 2))
		s.awaitDecodable()
		s.wipe(s.homes(2)...)()
	},
	"seal-appends": func(s *stage) {
		first := s.Spread("a", 2)
		s.Spread("a", 5)
		s.begin()
		s.Seal(first, false)
		last := s.Spread("a", 1)
		s.Purge(first)
		s.Seal(last, true)
	},
	"seal-move-chain": func(s *stage) { // whose holdings differ: sealed and kept, sealed and purged, and not sealed
		first, second := s.Spread("a", 4), s.Spread("a", 2)
		s.Seal(second, s.hash()%2 == 0)
		last := s.Spread("a", 1)
		s.Purge(second)
		s.begin()
		s.Move(first, client.Distribution{})
		s.Seal(last, true)
		s.wipe(s.homes(2)...)()
	},
	"seal-and-trash":  besideSeal(func(s *stage, a client.Ref) { s.TrashAndUndrop(a) }),
	"seal-and-purge":  besideSeal(func(s *stage, a client.Ref) { s.Purge(a) }),
	"seal-and-append": besideSeal(func(s *stage, _ client.Ref) { s.Seal(s.Spread("a", 2), true) }),
	"seal-and-remove": besideSeal(func(s *stage, _ client.Ref) { s.remove(s.fullest(nil)) }),
	"seal-in-job": func(s *stage) {
		a := s.Spread("a", 5)
		defer s.atFault(func(rival *workload.Script) { rival.Seal(a, true) })()
		s.Job(a, dedisperse("subbands", "stay", "computed", 1))
	},
	"seal-degraded-job": func(s *stage) { // with one home away, since a fault may take a second for good
		a := s.sealed(5)
		up := s.down(true, s.homes(1)...)
		s.begin()
		s.Job(a, dedisperse("auto", "auto", "", 2))
		up()
	},
	"seal-rebuild": func(s *stage) { // two homes stay away until the others have made their files again
		a := s.sealed(5)
		up := s.down(true, s.homes(2)...)
		defer s.slowCopies()()
		defer s.watchStatus()()
		s.begin()
		s.work.ExpectReadable(a)
		s.awaitMargins()
		up()
	},
	"seal-rebuild-job": func(s *stage) { // with two homes away, which return if a fault holds the job up for long, as by taking the catalog's majority
		a := s.sealed(5)
		up := s.down(true, s.homes(2)...)
		defer s.slowCopies()()
		defer s.watchStatus()()
		s.begin()
		returned := make(chan struct{})
		heldUp := time.AfterFunc(5*repairAfter, func() {
			select {
			case <-s.faults.first:
			default:
				s.log.Miss(history.Finishes, "with two homes away and no fault, a job or the rebuild has been held up")
			}
			up()
			close(returned)
		})
		s.Job(a, dedisperse("auto", "auto", "", 2))
		s.awaitMargins()
		if heldUp.Stop() {
			up()
		} else {
			<-returned
		}
	},
	"seal-rebuild-and-trash":  besideRebuild(func(s *stage, a client.Ref) { s.TrashAndUndrop(a) }),
	"seal-rebuild-and-append": besideRebuild(func(s *stage, a client.Ref) { s.Seal(s.Spread("a", 2), true); s.Purge(a) }),
	"seal-rebuild-and-remove": besideRebuild(func(s *stage, _ client.Ref) { s.remove(s.fullest(nil)) }),
	"seal-maintain": func(s *stage) { // a third home is stopped as soon as that is called safe
		a, homes := s.sealed(4), s.homes(3)
		up := s.wipe(homes[:2]...)
		defer s.slowCopies()()
		s.begin()
		up()
		s.maintain(homes[2])
		s.faults.end()
		up = s.down(true, homes[2])
		s.work.ExpectReadable(a)
		up()
		s.Administer("ending maintenance", func(c *client.Client) error { _, err := c.EndMaintenance(s.life, homes[2]); return err })
	},
	"seal-rot": func(s *stage) {
		s.sealed(4)
		for _, n := range s.homes(2) {
			s.rot(n)
		}
		s.mendRot()
	},
	"seal-heal": func(s *stage) {
		s.sealed(4)
		s.loseMembers(3)
		s.begin()
		s.IngestAgain()
	},
	"seal-narrow": func(s *stage) { // which leaves too few nodes for the stripes
		s.sealed(5)
		s.begin()
		for n := s.nodes() - 1; n >= 5; n-- {
			s.remove(n)
		}
	},
	"seal-narrow-open": func(s *stage) { // the same, under an append that has been broken off
		a := s.sealed(4)
		if s.BreakOff("a"); s.hash()%2 == 0 {
			s.Purge(a)
		}
		for n := s.nodes() - 1; n > 5; n-- {
			s.remove(n)
		}
		s.begin()
		s.remove(5)
		s.Ingest("a")
	},
	"seal-restore": func(s *stage) { // of a backup from before the seal, with or without the spare
		a := s.Spread("a", 5)
		backup, taken := s.BackUp(), s.log.Now()
		s.Seal(a, s.hash()%4 > 0)
		time.Sleep(25 * tick) // for a freed spare's files to go
		up := s.rewind(backup, taken)
		s.begin()
		up()
		s.BringBack()
		s.work.ExpectReadable(a)
	},
	"seal-restore-in-rebuild": func(s *stage) { // of a backup that has the old homes
		a, lost := s.sealed(5), s.homes(1)
		backup, taken := s.BackUp(), s.log.Now()
		back := s.wipe(lost...)
		time.Sleep(repairAfter + time.Duration(s.hash()%50)*tick)
		up := s.rewind(backup, taken)
		s.begin()
		back()
		up()
		s.BringBack()
		s.work.ExpectReadable(a)
	},
	"seal-found": func(s *stage) { // lost+found must decode what an empty disk had
		backup, taken := s.BackUp(), s.log.Now()
		a, lost := s.sealed(5), s.homes(1)
		time.Sleep(25 * tick)
		up := s.rewind(backup, taken)
		s.setDisk(lost[0], segmenttest.NewDisk())
		s.begin()
		up()
		s.BringBack(a)
	},
	"seal-wide": func(s *stage) {
		a := s.Spread("a", 9)
		s.begin()
		s.Seal(a, true)
		s.wipe(s.homes(3)...)()
	},
	"seal-wide-unasked": func(s *stage) {
		s.begin()
		s.work.AwaitProven(s.Spread("a", 9))
		s.awaitDecodable()
		s.wipe(s.homes(3)...)()
	},
	"seal-wide-rack": func(s *stage) {
		a, rack := s.sealed(9), s.rackOf(int(s.hash()%wideRacks))
		up := s.down(true, slices.DeleteFunc(s.all(), func(n int) bool { return s.rackOf(n) != rack })...)
		s.begin()
		s.work.ExpectReadable(a)
		up()
	},
}

// besideSeal makes the scenario of a seal and a release, at whose first fault something else is done.
func besideSeal(act func(*stage, client.Ref)) scenario {
	return func(s *stage) {
		a := s.Spread("a", 5)
		sealer, err := s.work.Script("sealer")
		if s.must(err); err == nil {
			defer s.atFault(func(*workload.Script) { act(s, a) })()
			sealer.Seal(a, true)
		}
	}
}

// besideRebuild is the same for the refilling of two empty disks. With no fault, the act comes in the midst of that.
func besideRebuild(act func(*stage, client.Ref)) scenario {
	return func(s *stage) {
		a := s.sealed(5)
		up := s.wipe(s.homes(2)...)
		defer s.slowCopies()()
		defer s.watchStatus()()
		wait := s.atFault(func(*workload.Script) { act(s, a) })
		up()
		s.work.Await(history.Finishes, s.serving)
		wait()
		s.awaitClear()
	}
}

// sealed stores a recording of about so many pieces, in stripes and with no spare.
func (s *stage) sealed(pieces int) client.Ref {
	a := s.Spread("a", pieces)
	if s.Seal(a, true); s.awaitDecodable() == 0 {
		s.log.Miss(history.Latest, "%s has been sealed, and has no stripes", a)
	}
	return a
}

// fullestStripe returns a file of the stripe with the most pieces.
func (s *stage) fullestStripe() (fullest file, ok bool) {
	least := replica.MostMembers
	for f := range maps.Values(s.holders(s.all())) {
		if others := len(f.Companions()); others > 0 && others < least {
			fullest, least = f, others
		}
	}
	if fullest.Stripe == nil {
		s.log.Miss(history.Latest, "nothing is in stripes")
	}
	return fullest, fullest.Stripe != nil
}

// homes draws so many of the machines that have the members of that stripe.
func (s *stage) homes(n int) []int {
	homes := s.all()
	if f, ok := s.fullestStripe(); ok {
		homes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.members...))))
		homes = slices.DeleteFunc(homes, func(n int) bool { return n == anywhere })
	}
	rand.New(rand.NewPCG(s.hash(), 0)).Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	return homes[:min(n, len(homes))]
}

// loseMembers removes so many files of that stripe from running nodes, the pieces first.
func (s *stage) loseMembers(n int) {
	s.unseenLoss = true
	f, ok := s.fullestStripe()
	for role := 0; ok && n > 0; role++ {
		if home := f.members[role][0]; home != anywhere {
			s.must(s.disk(home).Remove(f.Stripe.Members[role].File.String()))
			n--
		}
	}
}

// wipe takes some machines at one instant, and empties their disks. up starts them again.
func (s *stage) wipe(nodes ...int) (up func()) {
	up = s.down(true, nodes...)
	for _, n := range nodes {
		s.setDisk(n, segmenttest.NewDisk())
	}
	return up
}

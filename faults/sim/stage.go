package sim

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// stage is what a scenario acts on.
type stage struct {
	*cluster
	*workload.Script
	work *workload.Workload
	err  error // the harness's own
	// unseenLoss is set once files have been taken from running nodes, which no status can know.
	unseenLoss bool
	// forgotten has the first names of the files that a restore with loss may put in lost+found.
	forgotten map[segment.Name]bool
	backedUp  holders
	pages     sync.Map // by name, those that holders has read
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
	if err := s.dir.CreateCatalog(s.life); err != nil {
		return err
	}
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

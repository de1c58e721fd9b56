package sim

import (
	"io"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

// restoreScenarios bring the catalog back from a backup.
var restoreScenarios = map[string]scenario{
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

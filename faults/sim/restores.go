package sim

import (
	"encoding/json"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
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
	s.noteForgotten()
	for n := range s.nodes() {
		s.must(s.wipeCatalog(n))
	}
	s.restore(backup, true)
	s.log.Add(history.Op{Kind: history.Rewound, Call: taken}, nil)
	return up
}

// BackUp also notes the files that the backup lists. Those are listed both before and after it, since a seal may commit meanwhile.
func (s *stage) BackUp() io.Reader {
	before := s.holders(s.all())
	backup := s.Script.BackUp()
	s.backedUp = s.holders(s.all())
	maps.DeleteFunc(s.backedUp, func(description string, _ file) bool {
		_, listed := before[description]
		return !listed
	})
	return backup
}

// noteForgotten lists the files on the disks that the backup lacks, and those of every name that has changed since, which later versions may share.
func (s *stage) noteForgotten() {
	nameIn := func(description string) string {
		_, of, _ := strings.Cut(description, " of ")
		name, _, _ := strings.Cut(of, "@")
		return name
	}
	changed, known := map[string]bool{}, map[segment.Name]bool{}
	for description := range s.holders(s.all()) {
		if _, listed := s.backedUp[description]; !listed {
			changed[nameIn(description)] = true
		}
	}
	for description, f := range s.backedUp {
		for _, c := range f.Copies {
			known[c.File] = !changed[nameIn(description)]
		}
	}
	s.forgotten = map[segment.Name]bool{}
	for _, n := range s.all() {
		for _, text := range s.files(n) {
			var name segment.Name
			if s.must(name.UnmarshalText([]byte(text))); !known[name] {
				s.forgotten[name.First()] = true
			}
		}
	}
}

// expectOnlyForgotten checks that lost+found has adopted no other file, since its purge would hide such a leak.
// A node that sorts its disk late can't tell what has been freed since the restore from what that forgot, and rightly keeps both.
// Any fault may make it that late for the files of a holding that the backup had, and that has gone since.
func (s *stage) expectOnlyForgotten() {
	if s.Fault == LateStart {
		return
	}
	all := s.holders(s.running())
	freed := func(name segment.Name) bool {
		return s.faults.hasStruck() && s.backedUp.hasOwner(name.Owner) && !all.hasOwner(name.Owner)
	}
	for key, value := range s.catalogNow() {
		var held version.Holding
		if kindOf(key) != "table.holding" || json.Unmarshal(value, &held) != nil {
			continue
		} else if purpose, _ := version.PurposeOf(held.Ref); purpose != version.ForFound {
			continue
		}
		for description, f := range all {
			if name := f.Copies[0].File; strings.Contains(description, key) && name != name.First() && !s.forgotten[name.First()] && !freed(name.First()) { // its own pages are no links
				s.log.Miss(history.Collected, "%s is none that a restore has forgotten", description)
				return
			}
		}
	}
}

func (h holders) hasOwner(owner uint64) bool {
	for _, f := range h {
		if f.Copies[0].File.Owner == owner {
			return true
		}
	}
	return false
}

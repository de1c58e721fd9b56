package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// The second restore has no record of the first, nor of the machine that took node 3's place after that.
func TestGivingUpANodeAgainWithdrawsTheMachineThatReplacedIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	s.restoreWithoutNode3()
	restored := time.Now()
	s.run(true, "cluster", "replace", "3")
	givenUp := s.copySettings(3)
	time.Sleep(2*time.Second - time.Since(restored)) // restores are dated in whole seconds, and a replacement takes one
	s.restoreWithoutNode3()
	if log := refusedNode(t, givenUp); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
	s.run(true, "cluster", "replace", "3")
	s.run(true, "list", "--via", "3")
}

// afterAnEarlyReplacement runs a test on stopped sites whose node 3 has been given up in a restore, and replaced. givenUp has its old settings.
func afterAnEarlyReplacement(t *testing.T, test func(t *testing.T, s *site, givenUp string)) {
	for name, showDirectory := range map[string]bool{"shown the directory": true, "not shown it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 4)
			s.run(true, "catalog", "backup", "backup.gz")
			givenUp, shown := s.copySettings(3), ""
			if showDirectory {
				shown = s.Dir
			}
			s.loseEveryLog()
			execute(t, clustertest.Binary(t), "catalog", "restore", filepath.Join(s.dir, "backup.gz"), "--dir", s.NodeDir(0), "--cluster="+shown,
				"--users", "*", "--accept-loss", "--without", "3")
			s.reopen()
			succeed(t, s.RemakeNode(t.Context(), 3, "")) // as `cluster replace` does while the catalog is down
			test(t, s, givenUp)
		})
	}
}

func TestANodeIsReplacedBetweenARestoreAndTheStart(t *testing.T) {
	t.Parallel()
	afterAnEarlyReplacement(t, func(t *testing.T, s *site, givenUp string) {
		s.run(true, "cluster", "start")
		s.run(true, "list", "--via", "3")
		s.Kill(3)
		if log := refusedNode(t, givenUp); !strings.Contains(log, "has been replaced") {
			t.Error(log)
		}
	})
}

// The nodes start one by one, as on separate machines.
func TestANodeIsReplacedBetweenARestoreAndAStartByHand(t *testing.T) {
	t.Parallel()
	afterAnEarlyReplacement(t, func(t *testing.T, s *site, _ string) {
		succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:3]...))
		refusal := s.Start(t.Context(), clustertest.Binary(t), s.Nodes[3])
		if refusal != nil {
			if !strings.Contains(refusal.Error(), "run `chirpdb cluster replace 3`") {
				t.Errorf("the refusal does not name the remedy: %v", refusal)
			}
			s.run(true, "cluster", "replace", "3")
		}
		s.run(true, "list", "--via", "3")
		knownbug.Expect(t, "A node that is replaced between `restore --without` and the start is refused", refusal)
	})
}

func TestALocalNodeThatWasDeletedAndGivenUpStartsAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	s.loseEveryLog()
	succeed(t, os.RemoveAll(s.NodeDir(3)))
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss", "--without", "3")
	s.run(true, "cluster", "start")
	s.run(true, "list", "--via", "3")
}

// The catalog starts from node 0's log, whose record of node 3 has its first generation.
func TestANodeIsReplacedBeforeARestoreFromALog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	succeed(t, s.Stop(t.Context(), s.Nodes...))
	for node := 1; node < 4; node++ {
		succeed(t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	s.run(true, "catalog", "restore", "--users", "*", "--accept-loss", "--without", "3")
	s.reopen()
	succeed(t, s.RemakeNode(t.Context(), 3, ""))
	s.run(true, "cluster", "start")
	s.run(true, "list", "--via", "3")
}

func TestReplacingANodeOfAStoppedLocalClusterLeavesItForTheStart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	s.loseEveryLog()
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss", "--without", "3")
	s.run(true, "cluster", "replace", "3")
	s.run(true, "cluster", "start")
	s.run(true, "list", "--via", "3")
}

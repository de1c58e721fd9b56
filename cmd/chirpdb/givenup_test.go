package main

import (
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

// replaceBeforeTheStart gives up node 3 in a restore, replaces it, and only then starts the others.
// It returns the site, and why the new node does not serve, if it does not.
func replaceBeforeTheStart(t *testing.T, showDirectory bool) (s *site, refusal error) {
	s = newSite(t, 4)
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
	succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:3]...))
	if log := refusedNode(t, givenUp); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
	return s, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[3])
}

func TestANodeIsReplacedBetweenARestoreAndTheStart(t *testing.T) {
	t.Parallel()
	s, refusal := replaceBeforeTheStart(t, true)
	succeed(t, refusal)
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

func TestANodeIsReplacedBeforeTheStartOfARestoreThatWasNotShownTheDirectory(t *testing.T) {
	t.Parallel()
	s, refusal := replaceBeforeTheStart(t, false)
	if refusal != nil && !strings.Contains(refusal.Error(), "run `chirpdb cluster replace 3`") {
		t.Errorf("the refusal does not name the remedy: %v", refusal)
	}
	if refusal != nil {
		s.run(true, "cluster", "replace", "3")
	}
	s.run(true, "list", "--via", "3")
	knownbug.Expect(t, "A node that is replaced between `restore --without` and the start is refused", refusal)
}

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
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

// The earlier restore is moved a year ahead, which is how it looks to a clock that is a year slow. Only the segments still know of it.
func TestARestoreUnderASlowClockWithdrawsTheMachineThatFollowedAnEarlierOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	revertList := s.backUpWithList()
	s.restoreWithoutNode3()
	var markers []string
	s.eventually(func() (err error) {
		if markers, err = filepath.Glob(filepath.Join(s.NodeDir(0), "segment-*", "sorted-*")); len(markers) == 0 {
			return errors.Join(err, errors.New("node 0 has sorted no segment"))
		}
		return nil
	})
	for node := range 3 {
		s.Kill(node)
		succeed(t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	earlier := time.Now().AddDate(1, 0, 0)
	succeed(t, os.Rename(markers[0], filepath.Join(filepath.Dir(markers[0]), fmt.Sprint("sorted-", earlier.UnixMicro()))))
	succeed(t, s.NoteGivenUp(t.Context(), trust.Withdrawn{3: trust.GenerationAt(earlier)}))
	succeed(t, s.RemakeNode(t.Context(), 3, ""))
	givenUp := s.copySettings(3)

	revertList()
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss", "--without", "3")
	s.reopen()
	succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:3]...))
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

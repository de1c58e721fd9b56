package host

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// fakeLogs has each log by its directory.
type fakeLogs struct {
	Members
	logs map[string]etcd.Log
}

func (f fakeLogs) ReadLog(dir string) (etcd.Log, error) { return f.logs[dir], nil }

type endedMember struct {
	Process
	full bool
}

func (m endedMember) State() recovery.MemberState {
	return recovery.MemberState{Ended: true, Full: m.full}
}

// disksWith returns a node's disks, with a log of each of some incarnations, and the logs' directories.
func disksWith(t *testing.T, cfg Config, incarnations ...uint64) (*disks, []string) {
	var dirs []string
	logs := fakeLogs{logs: map[string]etcd.Log{}}
	cfg.Dir, cfg.Members = t.TempDir(), logs
	for _, incarnation := range incarnations {
		dir := filepath.Join(cfg.Dir, fmt.Sprintf(logName, incarnation, 1))
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		dirs, logs.logs[dir] = append(dirs, dir), etcd.Log{Term: 2, Index: 9, StartTerm: 2, Start: 5}
	}
	d, err := newDisks(&Host{cfg: cfg, catalog: catalogtest.New(t), node: recovery.New(recovery.Config{Log: slog.Default()})})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.lock.Close() })
	return d, dirs
}

func TestAMemberWithoutRoomGetsThatOfOlderLogs(t *testing.T) {
	const restored = 1 << 50
	for full, want := range map[bool][]bool{false: {true, true, true}, true: {true, false, true}} {
		d, dirs := disksWith(t, Config{}, 1, restored, restored+1)
		d.process.Store(&runningMember{Process: endedMember{full: full}, home: d.home()})
		d.Load()
		var kept []bool
		for _, dir := range dirs {
			_, err := os.Stat(dir)
			kept = append(kept, err == nil)
		}
		if !slices.Equal(kept, want) {
			t.Errorf("with a full disk %t, the logs kept are %v", full, kept)
		}
	}
}

func TestALogThatLosesUnsyncedEntriesIsNotOutdated(t *testing.T) {
	d, dirs := disksWith(t, Config{}, 1)
	d.process.Store(&runningMember{Process: endedMember{}, home: d.home()})
	if err := d.raiseFloor(dirs[0]); err != nil {
		t.Fatal(err)
	}
	for index, outdated := range map[uint64]bool{8: false, 4: true} {
		d.host.cfg.Members.(fakeLogs).logs[dirs[0]] = etcd.Log{Term: 2, Index: index}
		if got := d.Load().Outdated; got != outdated {
			t.Errorf("a log that ends at %d is outdated: %t", index, got)
		}
	}
}

func TestANewNodeKeepsItsMarkUnderOtherOptions(t *testing.T) {
	former := t.TempDir()
	if err := Init(former); err != nil {
		t.Fatal(err)
	}
	for _, cfg := range []Config{{Former: []string{former}}, {LeftOut: []string{former}}} {
		if d, _ := disksWith(t, cfg); d.Load().Log == nil {
			t.Errorf("with the mark in %v%v, the node is not new", cfg.Former, cfg.LeftOut)
		}
	}
}

func TestADataDirectoryIsLeftOnceEverySegmentOfItsDiskDrains(t *testing.T) {
	d, _ := disksWith(t, Config{Fixed: t.TempDir()})
	view := membertest.New(t, 4, 3).Views[0]
	d.host.view.Store(view)
	d.host.cfg.Dir = "/a/node/catalog"
	d.add(nil, map[int]string{0: "/a/node/segment-0", 1: "/a/node/segment-1", 2: "/b/node/segment-2"})
	for segment, want := range []bool{false, true} {
		if err := view.DrainSegment(t.Context(), 0, segment, true); err != nil {
			t.Fatal(err)
		}
		if got := d.rank(&home{dir: d.host.cfg.Dir}) == drainingHome; got != want {
			t.Errorf("with segments up to %d draining, the data directory is too: %t", segment, got)
		}
	}
}

func TestTheReserveIsGivenUpBeforeALogIsBorrowed(t *testing.T) {
	d, _ := disksWith(t, Config{})
	d.promisedAt, d.host.peers = d.home(), rpctest.New(t, 2)[0].Peers
	if err := d.home().reserve(1, preallocate); err != nil {
		t.Fatal(err)
	}
	if _, err := d.Found(t.Context(), recovery.Founding{Lender: &recovery.Lender{}}); err == nil {
		t.Fatal("a log was borrowed from a node that lends none")
	}
	if _, err := os.Stat(filepath.Join(d.home().dir, reserveFile)); err == nil {
		t.Error("the reserve still has the room that the log needed")
	}
}

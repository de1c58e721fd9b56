package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// observatory is some machines on loopback, run from docs/operations.md by a user who is not root.
// The cluster's directory is D, and machine N has its node's directory and disks under mN.
type observatory struct {
	t         *testing.T
	home      string
	user      *syscall.Credential // nil unless the test is run by root
	firstPort int
	disks     map[int]int // how many each machine has
	stops     map[int]func()
}

const manualRepairAfter = 2 * time.Second

func newObservatory(t *testing.T, machines int) *observatory {
	home, err := os.MkdirTemp("", "manual") // another user can't enter t.TempDir
	o := &observatory{t: t, home: home, firstPort: clustertest.ReservePorts(t, machines*config.PortsPerNode), disks: map[int]int{}, stops: map[int]func(){}}
	o.check(err)
	t.Cleanup(func() {
		for node := range o.stops {
			o.stop(node)
		}
		for node := 0; t.Failed() && node < len(o.disks); node++ {
			text, _ := os.ReadFile(filepath.Join(home, fmt.Sprintf("m%d.log", node)))
			t.Logf("node %d:\n%s", node, text[max(0, len(text)-2<<10):])
		}
		o.check(os.RemoveAll(home))
	})
	program, err := os.ReadFile(clustertest.Binary(t))
	o.check(err)
	syscall.ForkLock.RLock() // or a process being started would keep the file open for writing, and it could not be run
	err = os.WriteFile(filepath.Join(home, "chirpdb"), program, 0o755)
	syscall.ForkLock.RUnlock()
	o.check(err)
	if os.Geteuid() == 0 {
		const nobody = 65534
		o.user = &syscall.Credential{Uid: nobody, Gid: nobody}
		o.check(os.Chown(home, nobody, nobody))
	}
	return o
}

func (o *observatory) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *observatory) command(line string) *exec.Cmd {
	cmd := exec.Command("sh", "-ec", line)
	cmd.Dir, cmd.SysProcAttr = o.home, &syscall.SysProcAttr{Credential: o.user}
	cmd.Env = []string{"PATH=" + o.home + ":" + os.Getenv("PATH"), "HOME=" + o.home, "CHIRPDB_CLUSTER=D"}
	return cmd
}

// try runs a line of shell, and returns its output.
func (o *observatory) try(format string, args ...any) (string, error) {
	var stderr bytes.Buffer
	cmd := o.command(fmt.Sprintf(format, args...))
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", cmd.Args[2], err, out, &stderr)
	}
	return string(out), err
}

func (o *observatory) run(format string, args ...any) string {
	o.t.Helper()
	out, err := o.try(format, args...)
	o.check(err)
	return out
}

func (o *observatory) refused(why, line string) {
	o.t.Helper()
	if _, err := o.try("%s", line); err == nil || !strings.Contains(err.Error(), why) {
		o.t.Fatalf("%s: got %v, want a refusal with %q", line, err, why)
	}
}

// await runs a line until its output has some text.
func (o *observatory) await(text, format string, args ...any) {
	o.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		out, err := o.try(format, args...)
		if err == nil && strings.Contains(out, text) {
			return
		}
		if time.Since(began) > time.Minute {
			o.t.Fatalf("never saw %q in %s %v", text, out, err)
		}
	}
}

func (o *observatory) address(node int) string {
	return fmt.Sprint("127.0.0.1:", o.firstPort+node*config.PortsPerNode)
}

// install copies a node's directory to its machine, which has two disks, and starts it.
func (o *observatory) install(node int) {
	o.disks[node] = 2
	o.run("mkdir -p m%[1]d/data0 m%[1]d/data1; cp -r D/nodes/%[1]d m%[1]d/node", node)
	o.start(node)
}

// start runs a node until a pipe closes, so that it also ends if the test's process dies. It has the address space that a shared machine allows.
func (o *observatory) start(node int) {
	var dirs []string
	for disk := range o.disks[node] {
		dirs = append(dirs, fmt.Sprintf("%s/m%d/data%d", o.home, node, disk))
	}
	service := o.command(fmt.Sprintf("ulimit -v 8000000; chirpdb node --dir m%[1]d/node --segment-dirs=%s --memory 128MiB --cores 1 --repair-after %s --tick %s 2>>m%[1]d.log & read -r _ || kill $!; wait $!",
		node, strings.Join(dirs, ","), manualRepairAfter, clustertest.Tick))
	pipe, err := service.StdinPipe()
	o.check(err)
	o.check(service.Start())
	o.stops[node] = func() {
		pipe.Close()
		if err := service.Wait(); err != nil {
			o.t.Errorf("node %d: %v", node, err)
		}
	}
}

func (o *observatory) stop(node int) {
	o.stops[node]()
	delete(o.stops, node)
}

// reboot stops a node under maintenance, does something meanwhile, and brings it back.
func (o *observatory) reboot(node int, meanwhile func()) {
	o.t.Helper()
	o.run("chirpdb cluster maintain %d", node)
	o.stop(node)
	meanwhile()
	o.start(node)
	o.await("", "chirpdb list --via %d", node)
	o.run("chirpdb cluster maintain %d --cancel", node)
}

func (o *observatory) awaitTwoCopies() {
	o.t.Helper()
	o.await("Every row has two copies", "chirpdb cluster status")
}

// numbers runs a query of one column.
func (o *observatory) numbers(query string) (column []int64) {
	o.t.Helper()
	for _, field := range strings.Fields(o.run(`chirpdb sql "%s"`, query)) {
		if n, err := strconv.ParseInt(field, 10, 64); err == nil {
			column = append(column, n)
		}
	}
	return column
}

// files lists the large files on all the disks, which are the recording's.
func (o *observatory) files() (paths []string) {
	_ = filepath.WalkDir(o.home, func(path string, d fs.DirEntry, err error) error { // files of jobs come and go meanwhile
		if err == nil && d.Name() == "catalog" {
			return fs.SkipDir
		}
		if info, err := os.Stat(path); err == nil && info.Size() > 1<<20 && strings.Contains(path, "/data") && !strings.HasPrefix(d.Name(), "index") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// checksum reads both copies of every row.
func (o *observatory) checksum(name string) string {
	o.t.Helper()
	var check struct{ Checksum string }
	o.check(json.Unmarshal([]byte(o.run("chirpdb check %s --json --cluster ann", name)), &check))
	return check.Checksum
}

// work has Ann ingest, dedisperse and drop until ctx ends, and returns how often. Nothing may fail, and every answer must be right.
func (o *observatory) work(ctx context.Context) (rounds int) {
	for ; sleep.For(ctx, 200*time.Millisecond); rounds++ {
		_, err := o.try(`export CHIRPDB_CLUSTER=ann; chirpdb ingest in%[1]d short.dada; chirpdb dedisperse in%[1]d --dm 1 --into out%[1]d
			chirpdb verify out%[1]d; chirpdb drop out%[1]d; chirpdb drop in%[1]d --purge`, rounds)
		if err != nil {
			o.t.Error(err)
			break
		}
	}
	return rounds
}

func TestAnAdministratorCanFollowTheManual(t *testing.T) {
	const first, all = 4, 6
	o := newObservatory(t, all)
	step := func(name string) { t.Log(time.Now().Format(time.TimeOnly), name) }

	step("install")
	o.run("chirpdb cluster init --dir D --segments-per-node 2 --hosts %s,%s,%s,%s", o.address(0), o.address(1), o.address(2), o.address(3))
	for node := range first {
		o.install(node)
	}
	o.run("chirpdb catalog create --dir D")
	o.await("", "chirpdb list")
	o.awaitTwoCopies()
	o.run(`chirpdb user add ann; cp -r D/users/ann ann; mkdir safe; cp -r D/cluster.json D/authority safe
		chirpdb generate -o short.dada --samples 16384 --npol 2 --dm 1; chirpdb generate -o long.dada --samples 12582912 --npol 2 --dm 0
		chirpdb ingest raw long.dada --cluster ann; rm long.dada`)
	checksum := o.checksum("raw")
	ctx, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	working.Go(func() {
		rounds := o.work(ctx)
		if t.Log("Ann ran", rounds, "jobs"); rounds == 0 {
			t.Error("there was no load")
		}
	})
	defer working.Wait()
	defer rest()

	step("reboot each node in turn")
	files := o.files()
	for node := range first {
		o.reboot(node, func() {
			o.refused("not safe to stop", fmt.Sprint("chirpdb cluster maintain ", (node+1)%first))
			if node%2 == 0 {
				time.Sleep(manualRepairAfter + 4*clustertest.Tick)
				o.run("chirpdb cluster maintain %d --for 1h", node)
			}
		})
	}
	o.awaitTwoCopies()
	if now := o.files(); len(files) != 2*48 || !slices.Equal(now, files) {
		t.Errorf("the reboots moved data: there were %d files, and are %d", len(files), len(now))
	}

	step("two administrators at once")
	outcomes := make([]error, 2)
	var asking sync.WaitGroup
	for node := range outcomes {
		asking.Go(func() { _, outcomes[node] = o.try("chirpdb cluster maintain %[1]d --via %[1]d --for 5m", node) })
	}
	if asking.Wait(); (outcomes[0] == nil) == (outcomes[1] == nil) {
		t.Fatalf("just one should have been refused: %v", outcomes)
	}
	if n := o.numbers("SELECT count(maintained_until) FROM nodes"); n[0] != 1 {
		t.Errorf("%d nodes are under maintenance", n[0])
	}
	o.refused("only an administrator", "chirpdb cluster maintain 0 --cancel --cluster ann")
	o.refused("only an administrator", "chirpdb sql 'ALTER CLUSTER REBALANCE' --cluster ann")
	o.run(`chirpdb sql "ALTER NODE 0 CANCEL MAINTENANCE; ALTER NODE 1 CANCEL MAINTENANCE; ALTER NODE 2 MAINTAIN FOR '10m'"`)

	step("add a disk")
	o.reboot(2, func() {
		o.run("mkdir m2/data2")
		o.disks[2]++
	})

	step("add nodes and even out")
	for node := first; node < all; node++ {
		o.run("chirpdb cluster add --segments 2 --host %s", o.address(node))
		o.install(node)
	}
	o.await("", "chirpdb list --via 4; chirpdb list --via 5")
	t.Log(o.run(`chirpdb sql "ALTER CLUSTER REBALANCE"; chirpdb cluster rebalance`))
	held := map[string]int{}
	for _, path := range o.files() {
		disk := filepath.Join(path, "../../..")
		held[disk]++
		held[filepath.Dir(disk)]++
	}
	for node := range all {
		if machine := fmt.Sprint(o.home, "/m", node); held[machine] != len(files)/all || held[fmt.Sprint(machine, "/data", o.disks[node]-1)] == 0 {
			t.Fatalf("the disks hold %v", held)
		}
	}
	const least = (2*16 + 5) << 20 // for two nodes and a disk
	if moved := o.numbers("SELECT moved_bytes FROM rebalance WHERE NOT running")[0]; moved < least || moved > least*12/10 {
		t.Errorf("%d bytes moved, where %d would do", moved, least)
	}

	step("lose a disk, and replace it")
	o.run("mv m1/data1 dead; touch m1/data1; rm -rf dead")
	o.await("has failed", "chirpdb cluster status")
	o.awaitTwoCopies()
	o.reboot(1, func() { o.run("rm m1/data1; mkdir m1/data1") })
	o.await("0", "chirpdb cluster status | grep -c 'has failed' || true")

	step("lose the administrator's directory")
	o.run("rm -r D; cp -r safe D; chirpdb user renew admin; chirpdb catalog backup catalog.gz; chirpdb user add bob")
	o.await(o.address(all-1), "chirpdb cluster status")
	o.awaitTwoCopies()

	step("dump and load")
	o.run("chirpdb dump raw -o - | cat > tape; chirpdb drop raw --purge; cat tape | chirpdb load -")
	o.await("ann", `chirpdb sql "SELECT owner FROM signals WHERE name = 'raw'"`)

	rest()
	working.Wait()
	if now := o.checksum("raw"); now != checksum {
		t.Errorf("the checksum was %s, and is %s", checksum, now)
	}
	if n := o.numbers("SELECT count(*) FROM jobs WHERE state <> 'done'"); n[0] > 0 {
		t.Errorf("%d jobs did not succeed", n[0])
	}
	if n := o.numbers("SELECT count(*) FROM events WHERE kind = 'node' AND action IN ('maintain', 'add', 'add disk', 'rebalance')"); n[0] < 12 {
		t.Errorf("only %d changes to nodes are on record", n[0])
	}
}

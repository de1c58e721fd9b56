package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// found starts a cluster of so many nodes. It keeps in "image" a copy of the directory from before they ran.
func (o *observatory) found(nodes int) {
	var hosts []string
	for node := range nodes {
		hosts = append(hosts, o.address(node))
	}
	o.run("chirpdb cluster init --dir D --hosts %s --segments-per-node 2; cp -r D image", strings.Join(hosts, ","))
	for node := range nodes {
		o.install(node)
	}
	o.run("chirpdb catalog create --dir D")
	for node := range nodes {
		o.await("", "chirpdb list --via %d", node)
	}
}

// setUpAfresh stops some nodes, empties their machines, and starts them from a cluster's directory.
func (o *observatory) setUpAfresh(from string, nodes ...int) {
	for _, node := range nodes {
		o.stop(node)
	}
	for _, node := range nodes {
		o.run("rm -r m%[1]d; mkdir -p m%[1]d/data0 m%[1]d/data1; cp -r %s/nodes/%[1]d m%[1]d/node", node, from)
		o.start(node)
	}
}

// pause stops a node's process, but not its member of the catalog.
func (o *observatory) pause(node int) (resume func()) {
	o.run("mkdir -p running/nodes; ln -s ../../m%[1]d/node running/nodes/%[1]d", node)
	pid, err := (&config.Cluster{Dir: filepath.Join(o.home, "running")}).PID(node)
	o.check(err)
	process, err := os.FindProcess(pid)
	o.check(err)
	o.check(process.Signal(syscall.SIGSTOP))
	return func() { o.check(process.Signal(syscall.SIGCONT)) }
}

// The first nodes' settings do not list the added one, so they can't ask it.
func TestTheFirstNodesOfAGrownClusterFoundNoSecondCatalog(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 4)
	o.found(3)
	o.run("chirpdb cluster add --host %s", o.address(3))
	o.setUpAfresh("D", 0, 1, 2)
	o.await("are not new, but no log of the catalog has been found", "cat m0.log")
}

func TestNeitherAPausedNodeNorAUserTakesASecondCatalogForTheFirst(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 4)
	o.found(4)
	o.run("chirpdb project add first")
	func() {
		defer o.pause(3)()
		o.run("rm m0.log")
		o.setUpAfresh("image", 0, 1, 2)
		o.await("a new catalog is not begun while nodes [3] do not answer", "cat m0.log")
		o.refused("has had a catalog", "chirpdb catalog create")
		o.run("chirpdb catalog create --dir image --via 0")
	}()
	o.await("the cluster has two catalogs", "cat m3.log")
	o.run("chirpdb project add second --cluster image --via 0")

	// Each takes as long as a client goes on trying.
	said := o.run("chirpdb project list --via 0 2>&1 & chirpdb project list --via 3 2>&1 & wait")
	for _, refusal := range []string{"another catalog than the caller has known", "another catalog, founded separately"} {
		if !strings.Contains(said, refusal) {
			t.Errorf("no refusal with %q in:\n%s", refusal, said)
		}
	}

	// The paused node has kept the last log of the first catalog.
	o.stop(3)
	o.run("rm -f image/nodes/*/fresh")
	o.setUpAfresh("image", 0, 1, 2)
	o.run("chirpdb catalog restore --dir m3/node --segment-dirs $HOME/m3/data0,$HOME/m3/data1 --users '*' --accept-loss")
	o.start(3)
	o.await("first", "chirpdb project list")
}

// reinstall sets up three machines again from their first images, with their sample disks unmounted. It returns a function that stops them and mounts those.
func (o *observatory) reinstall() (mount func()) {
	for node := range 3 {
		o.stop(node)
	}
	for node := range 3 {
		o.run("mv m%[1]d away%[1]d; mkdir m%[1]d; cp -r image/nodes/%[1]d m%[1]d/node; rm m%[1]d.log", node)
		o.disks[node] = 0
		o.start(node)
	}
	return func() {
		for node := range 3 {
			o.stop(node)
			o.run("mv away%[1]d/data? m%[1]d; rm -r m%[1]d/node/segment-*", node)
			o.disks[node] = 2
		}
	}
}

// The images and the administrator's directory are minutes old, and have never known a catalog.
func TestNoCallFoundsACatalogOnNodesThatAreSetUpAgain(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	o.reinstall()
	o.await("begin none unasked", "chirpdb cluster status --dir image || cat m0.log")
	o.refused("chirpdb catalog create", "chirpdb list --cluster image")
	o.run("! ls m?/node/catalog/log-*")
}

func TestNoCatalogIsCreatedIfAnyNodeHasHadOne(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	for node := range 3 {
		o.stop(node)
	}
	// Node 2 keeps only its segments, so the others can learn nothing from it.
	o.run("rm -r m2/node m0 m1; rm -rf m2/data?/*/segment-*/catalog; mkdir -p m0/data0 m0/data1 m1/data0 m1/data1; for n in 0 1 2; do cp -r image/nodes/$n m$n/node; done")
	for node := range 3 {
		o.start(node)
	}
	for node := range 3 { // one that had yet to run would make no catalog in any case
		o.await("2", `grep -c '"starting"' m%d.log`, node)
	}
	o.refused("node 2 has had a catalog", "chirpdb catalog create --dir image")
	o.run("! ls m?/data?/*/segment-*/catalog/log-*")
}

func TestAnUnusedSecondCatalogGivesWayToTheFirst(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	o.run("chirpdb project add first")
	mount := o.reinstall()
	o.run("chirpdb catalog create --dir image") // by mistake
	mount()
	for node := range 3 {
		o.start(node)
	}
	o.await("first", "chirpdb project list")
	o.run("ls m0/node/catalog/lost+found/log-*")
}

func TestANodeWithTwoUsedCatalogsKeepsBothAndRefusesToStart(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	o.run("chirpdb project add first")
	o.await("", "grep -rq event/new m0/data0")
	mount := o.reinstall()
	o.run("chirpdb catalog create --dir image")
	o.run("chirpdb project add second --cluster image")
	o.await("", "grep -rq event/new m0/node/catalog")
	mount()
	o.refused("both have been used", "chirpdb node --dir m0/node --segment-dirs $HOME/m0/data0,$HOME/m0/data1")
	o.run("ls m0/node/catalog/log-* m0/data0/*/segment-*/catalog/log-*")
}

package main

import (
	"strings"
	"testing"
)

// Whichever command comes first names the missing step, and repeating that step suggests no restore and no new cluster.
func TestAFirstStartSaysWhatToDoNext(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.run("chirpdb cluster init --dir D --hosts %s,%s,%s --segments-per-node 2; cp -r D image", o.address(0), o.address(1), o.address(2))
	o.refused("start any nodes", "chirpdb cluster status --dir D")
	for node := range 3 {
		o.install(node)
	}
	o.await("use `chirpdb catalog create`", "chirpdb cluster status --dir D 2>&1 || true")
	o.run("chirpdb catalog create --dir D")

	// The image is as an interrupted command leaves its directory.
	if said := o.run("! chirpdb catalog create --dir image 2>&1"); !strings.Contains(said, "already serves") || strings.Contains(said, "init") {
		t.Errorf("a repeated command says: %s", said)
	}
	o.refused("`chirpdb cluster status`", "chirpdb catalog create --dir D")
}

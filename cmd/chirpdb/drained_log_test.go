package main

import (
	"fmt"
	"testing"
)

func TestADiskIsDrainedOnlyOnceTheCatalogsLogHasLeftIt(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	o.stop(0)
	o.run("mkdir m0/data2")
	o.disks[0]++
	o.start(0)
	o.await("", "chirpdb list --via 0")
	o.run("chirpdb cluster drain 0 --segment 1") // so only the new disk is left there
	for node := range 3 {
		o.run("chirpdb cluster drain %d --segment %d", node, 2*node)
	}
	o.await("log-", "ls m0/data2/*/segment-*/catalog")
	for node := range 3 {
		o.await(fmt.Sprintf("segment %d is drained", 2*node), "chirpdb cluster status")
	}
	o.run("chirpdb project add last")
	for node := range 3 {
		o.stop(node)
	}
	o.run("rm -r m?/data0/*")
	for node := range 3 {
		o.start(node)
	}
	o.await("last", "chirpdb project list")
}

func TestAMoveThatWaitsForMaintenanceLetsThatBeExtended(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	o.run("chirpdb cluster maintain 1; chirpdb cluster drain 0 --segment 0")
	o.await(`"moving": true`, "chirpdb cluster status --json")
	o.run("chirpdb cluster maintain 1 --for 2h")
	o.await("and the catalog's log", "chirpdb cluster status")
	o.run("chirpdb cluster maintain 1 --cancel")
	o.await("segment 0 is drained", "chirpdb cluster status")
}

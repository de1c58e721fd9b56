package main

import (
	"fmt"
	"testing"
)

func TestADiskIsDrainedOnlyOnceTheCatalogsLogHasLeftIt(t *testing.T) {
	t.Parallel()
	o := newObservatory(t, 3)
	o.found(3)
	for node := range 3 {
		o.run("chirpdb cluster drain %d --segment %d", node, 2*node)
	}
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

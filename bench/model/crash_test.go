package main

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// The node that filters the edge has the only copy of that series. To make it again, its rows are read once more from the slow disk.
func TestACrashBesideASlowDiskCostsOneNodesShareWhicheverNodeItIs(t *testing.T) {
	var broken error
	for victim := range 4 {
		c := suites["crashed"](3, 43)
		c.Victim = victim
		if r := must(simulate(c))[0]; overOneNode.of(&r) > 1 {
			broken = fmt.Errorf("with no crash it takes %.2f s: %v", r.Unharmed, r)
		}
	}
	knownbug.Expect(t, "A crash beside a slow disk can triple a job's time", broken)
}

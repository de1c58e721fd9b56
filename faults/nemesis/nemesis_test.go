//go:build linux

package nemesis_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/nemesis"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/faults/workload"

	// Without these, go test would keep a cached pass after the server changed.
	"github.com/kestrel-ridge/chirpdb/faults/defect"
	_ "github.com/kestrel-ridge/chirpdb/faults/disk"
	_ "github.com/kestrel-ridge/chirpdb/internal/server/node"
)

func run(t *testing.T, d defect.Defect, c nemesis.Config) []history.Violation {
	t.Helper()
	dir, err := os.MkdirTemp("", "faults-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the nodes' logs are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	c.Config = workload.Config{Dir: dir, Seed: 1, Users: 2, Samples: 1 << 19, Think: 200 * time.Millisecond, Timeout: 90 * time.Second}
	c.Hold = time.Second
	if c.Program, err = rig.Build(t.Context(), dir, d); err != nil {
		t.Fatal(err)
	}
	ops, err := nemesis.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + history.Summary(ops))
	return history.Violations(ops)
}

func TestPromisesHoldThroughEveryFault(t *testing.T) {
	t.Parallel()
	for _, v := range run(t, defect.None, nemesis.Config{Nodes: 6, Faults: nemesis.Faults(), Rounds: 1}) {
		t.Error(v)
	}
}

func TestPromisesHoldBesideSlowAndFlappingNodes(t *testing.T) {
	t.Parallel()
	for _, v := range run(t, defect.None, nemesis.Config{Nodes: 6, Faults: nemesis.Ailments(), Rounds: 1}) {
		t.Error(v)
	}
}

// Four members are the fewest that outlast a crash at any moment, and three the fewest of all.
func TestPromisesHoldAsNodesChange(t *testing.T) {
	t.Parallel()
	for _, v := range run(t, defect.None, nemesis.Config{From: 3, Nodes: 4, Faults: nemesis.Changes(), Rounds: 1}) {
		t.Error(v)
	}
}

func TestSealedRecordingsOutlastTheLossOfTwoHomes(t *testing.T) {
	t.Parallel()
	for _, v := range run(t, defect.None, nemesis.Config{Nodes: workload.LeastForStripes, Faults: []string{nemesis.LoseHomes, "wipe"}, Rounds: 1}) {
		t.Error(v)
	}
}

// This shows that the rig's power cuts lose what was not synced. The simulation tries the checker with other defects.
// A run ends at the first loss, so the later rounds seldom happen.
func TestABrokenBuildIsCaught(t *testing.T) {
	t.Parallel()
	found := run(t, defect.NoSync, nemesis.Config{Nodes: 4, Faults: []string{"blackout"}, Rounds: 30})
	i := slices.IndexFunc(found, func(v history.Violation) bool { return v.Promise == history.Saved })
	if i < 0 {
		t.Fatalf("no loss was found, only %v", found)
	}
	t.Log(found[i])
}

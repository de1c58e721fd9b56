package config

import (
	"runtime"
	"testing"
	"time"
)

// Nothing listens on a cluster's ports until its nodes have started, so they still look free to the next.
func TestClustersMadeAtOnceGetDifferentPorts(t *testing.T) {
	var clusters [40]Cluster
	taken := map[string]bool{}
	for i := range clusters {
		hosts, err := clusters[i].freeLoopback(20)
		if err != nil {
			t.Fatal(err)
		}
		for _, host := range hosts {
			if taken[host] {
				t.Fatalf("cluster %d was given %s too", i, host)
			}
			taken[host] = true
		}
	}
	runtime.KeepAlive(&clusters)
}

func TestAStartIsNotGivenUpWhileTheCatalogLoads(t *testing.T) {
	var wait startWait
	statuses := make([]Status, 3)
	for _, poll := range []struct {
		after         time.Duration
		loading, over bool
	}{{startLimit / 2, false, false}, {time.Hour, true, false}, {startLimit / 2, false, false}, {time.Second, false, true}} {
		statuses[1].LoadingCatalog = poll.loading
		if over := wait.isOver(wait.polled.Add(poll.after), statuses); over != poll.over {
			t.Errorf("at %+v, over is %t", poll, over)
		}
	}
}

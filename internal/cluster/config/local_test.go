package config

import (
	"runtime"
	"testing"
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

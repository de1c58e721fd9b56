package main

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func TestStatusCountsOneVersionInTheSingular(t *testing.T) {
	var h api.StorageHealth
	var text strings.Builder
	for range 2 {
		h.Weakened, h.Unsealed.Versions = h.Weakened+1, h.Unsealed.Versions+1
		describeMargins(&text, &h)
	}
	for _, want := range []string{"1 version lacks some of its files", "in 1 version of a recording.", "2 versions lack some of their files", "in 2 versions of recordings."} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("there is no %q in:\n%s", want, &text)
		}
	}
}

func TestStatusNamesTheNodesOfEachReleaseIfTheyDiffer(t *testing.T) {
	var s clusterStatus
	var text strings.Builder
	for node, status := range []api.NodeStatus{{Cores: 1, Release: "0.6.0"}, {}, {Cores: 1, Release: "0.6.0"}, {Cores: 1}} { // node 1 does not answer
		s.Nodes = append(s.Nodes, nodeStatus{Status: config.Status{Node: node, NodeStatus: status}})
		s.print(&text)
	}
	if want := "Nodes [3] run 0.4.0 or earlier, and nodes [0 2] run 0.6.0."; strings.Count(text.String(), " run ") != 2 || !strings.Contains(text.String(), want) {
		t.Errorf("only the last should say %q:\n%s", want, &text)
	}
}

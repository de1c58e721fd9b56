//go:build linux

package config

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestAMachineWithTwoNamesRunsOneNode(t *testing.T) {
	cluster := rand.Text()
	nodes := []Node{{Address: "dish.example:7400"}, {Address: "alias.example:7500"}, {Address: "127.0.0.1:7600"}}
	claim := func(cluster string, node int, want error) func() error {
		t.Helper()
		release, err := (&NodeDir{Cluster: cluster, ID: node, Nodes: nodes}).ClaimMachine()
		if !errors.Is(err, want) {
			t.Fatalf("node %d's claim gave %v", node, err)
		}
		return release
	}
	first := claim(cluster, 0, nil)
	claim(cluster, 1, errs.Exists)
	if err := errors.Join(claim(cluster, 2, nil)(), claim(cluster+"2", 1, nil)(), first(), claim(cluster, 1, nil)()); err != nil {
		t.Fatal(err)
	}
}

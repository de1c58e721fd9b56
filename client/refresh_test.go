package client_test

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestAClientInUseLearnsOfNewNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1)
	old := c.Client()
	if out, err := exec.Command(clustertest.Binary(t), "cluster", "add", "--dir", c.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for began := time.Now(); !slices.Contains(client.KnownNodes(old), 3); time.Sleep(100 * time.Millisecond) {
		if _, err := old.Users(t.Context()); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("the client knows only nodes %v: %v", client.KnownNodes(old), err)
		}
	}
}

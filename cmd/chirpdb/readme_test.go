package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// The quick start runs as it is written, except that make finds the binary built.
func TestTheQuickStartEndsInAProfile(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	home := t.TempDir()
	t.Cleanup(func() {
		if left, err := config.Open(filepath.Join(home, "chirpdb-cluster")); err == nil {
			_ = left.Stop(context.Background(), left.Nodes...) // if a command failed
		}
	})
	block := regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)[1]
	cmd := exec.Command("sh", "-exc", `make() { mkdir bin && ln -s "$BINARY" bin/chirpdb; }; `+string(block))
	cmd.Dir, cmd.Env = home, append(os.Environ(), "BINARY="+clustertest.Binary(t), "HOME="+home)
	out, err := cmd.CombinedOutput()
	caption := regexp.MustCompile(`wrote profile.png\nS/N ([0-9.]+) at phase \S+, (\S+) of a turn wide`).FindSubmatch(out)
	if err != nil || caption == nil {
		t.Fatalf("%v\n%s", err, out)
	}
	// Still dispersed, the pulse would fill a tenth of a turn.
	snr, _ := strconv.ParseFloat(string(caption[1]), 64)
	if width, _ := strconv.ParseFloat(string(caption[2]), 64); snr < 20 || width > 0.02 {
		t.Errorf("want a bright and sharp pulse: %s", caption[0])
	}
}

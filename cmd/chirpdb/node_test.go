package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// Node 0's log is a pipe that is full, and node 1's a pipe with no reader. The program that they run is then deleted.
func TestANodeNeedsNeitherItsLogNorItsProgramsFile(t *testing.T) {
	t.Parallel()
	c, program := clustertest.Start(t, 3, 1), filepath.Join(t.TempDir(), "chirpdb")
	for node := range c.Nodes {
		c.Kill(node)
	}
	execute(t, "cp", clustertest.Binary(t), program)
	for node := range 2 {
		reader, log, err := os.Pipe()
		succeed(t, err)
		defer reader.Close()
		if node == 0 {
			go log.Write(make([]byte, 4<<20)) //nolint:errcheck // it fails when the test ends
		} else {
			succeed(t, reader.Close())
		}
		cmd := exec.CommandContext(t.Context(), program, "node", "--dir", c.NodeDir(node), "--memory", "256MiB", "--log-level", "debug")
		cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
		succeed(t, cmd.Start())
		go cmd.Wait() //nolint:errcheck // it is killed
		defer log.Close()
	}
	if runtime.GOOS == "linux" {
		succeed(t, os.Remove(program))
	}
	other := exec.CommandContext(t.Context(), clustertest.Binary(t), "node", "--dir", c.NodeDir(2), "--memory", "256MiB")
	succeed(t, other.Start())
	go other.Wait() //nolint:errcheck // it is killed

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, via := range []string{"0", "1"} {
		for out := []byte(nil); strings.Count(string(out), "member  ") != 3; time.Sleep(100 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("through node %s, the catalog's status is %q", via, out)
			}
			out, _ = exec.CommandContext(ctx, clustertest.Binary(t), "catalog", "status", "--cluster", c.Dir, "--via", via).CombinedOutput()
		}
	}
}

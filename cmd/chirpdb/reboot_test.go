package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// TestTheRebootRecipeStopsOneNodeAtATime runs the loop of docs/operations.md with a reboot that returns before its node stops.
func TestTheRebootRecipeStopsOneNodeAtATime(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/operations.md")
	succeed(t, err)
	recipe := regexp.MustCompile("(?s)## Maintenance.*?```sh\n(.*?)```").FindSubmatch(page)[1]
	s := newSite(t, 4)
	cmd := exec.CommandContext(t.Context(), "sh", "-c", regexp.MustCompile("# reboot.*").ReplaceAllLiteralString(string(recipe), "echo reboot $n"))
	cmd.Env = append(os.Environ(), "CHIRPDB_CLUSTER="+s.Dir, "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"))
	out, err := cmd.StdoutPipe()
	succeed(t, err)
	succeed(t, cmd.Start())
	rebooted := 0
	for lines := bufio.NewScanner(out); lines.Scan(); {
		number, ok := strings.CutPrefix(lines.Text(), "reboot ")
		if !ok {
			continue
		}
		node, err := strconv.Atoi(number)
		succeed(t, err)
		for range 10 { // far more than is left of the loop's turn, if that does not wait
			s.run(true, "list", "--via", number)
		}
		if status := s.run(true, "cluster", "status"); !regexp.MustCompile(fmt.Sprintf("(?m)^%d .*under maintenance", node)).MatchString(status) {
			t.Fatalf("the loop has gone on before node %d has stopped:\n%s", node, status)
		}
		s.Kill(node)
		s.Restart()
		rebooted++
	}
	if err := cmd.Wait(); err != nil || rebooted != 4 {
		t.Errorf("the loop rebooted %d nodes: %v", rebooted, err)
	}
}

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestTheTutorialEndsInASharpProfile(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	c, dir := clustertest.Start(t, 3, 1), t.TempDir()
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		cmd := exec.Command("sh", "-exc", `chirpdb() { "$BINARY" "$@"; }; `+string(block[1]))
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "BINARY="+clustertest.Binary(t), "CHIRPDB_CLUSTER="+c.Dir)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	for _, name := range regexp.MustCompile("`(\\w+\\.(?:png|npy|fil|dat|inf|dada))`").FindAllSubmatch(page, -1) {
		if info, err := os.Stat(filepath.Join(dir, string(name[1]))); err != nil || info.Size() == 0 {
			t.Errorf("the tutorial promises %s, which is missing or empty", name[1])
		}
	}

	const bins, channels = 256, 16
	file, err := os.ReadFile(filepath.Join(dir, "profile.npy"))
	if err != nil {
		t.Fatal(err)
	}
	var profile [bins]float32
	for i, power := range signal.As[float32](file[len(file)-4*bins*channels:]) {
		profile[i/channels] += power
	}
	// Still dispersed, the pulse would fill 23 bins.
	if slices.Sort(profile[:]); profile[bins-1] < 5*profile[bins-3] {
		t.Errorf("the highest bins are %v, want a pulse within two", profile[bins-3:])
	}
}

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// TestTheArchivingRecipeDeletesOnlyWhatIsOnTheTape runs the recipe of docs/dumps.md with each step failing in turn.
// A file stands for the tape, and starts with another recording's dump.
func TestTheArchivingRecipeDeletesOnlyWhatIsOnTheTape(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/dumps.md")
	succeed(t, err)
	recipe := string(regexp.MustCompile("(?s)## Archiving.*?```sh\n(.*?)```").FindSubmatch(page)[1])
	cluster, dir := clustertest.Start(t, 3, 1), t.TempDir()
	c := cluster.Client()
	ingest := func(name string, samples int64) {
		meta := voltages(samples)
		meta.Start = client.Time{}
		_, err := c.Ingest(t.Context(), name, client.FromBytes(meta, pattern(meta)), client.IngestOptions{})
		succeed(t, err)
	}
	archive := func(faults string) (kept bool, err error) {
		script := "chirpdb dump earlier -o tape || exit 0\nmt() { :; }\n" + faults + "\n" + strings.ReplaceAll(recipe, "/dev/nst0", "tape")
		cmd := exec.Command("bash", "-c", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "CHIRPDB_CLUSTER="+cluster.Dir, "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"))
		err = cmd.Run()
		_, _ = c.Purge(t.Context(), "raw.proof") // if the recipe stopped before it could
		_, missing := c.Info(t.Context(), "raw@1")
		return missing == nil, err
	}
	ingest("earlier", 1000)
	ingest("raw", 2000)
	failing := func(command string) string {
		return `chirpdb() { [ "$1" != ` + command + ` ] && command chirpdb "$@"; }`
	}
	const leavesTheTape = `dd() { case $1 in of=*) cat >/dev/null ;; *) command dd "$@" ;; esac; }`
	for fault, script := range map[string]string{
		"the dump fails":                    failing("dump") + "; " + leavesTheTape,
		"the tape is full":                  `dd() { case $1 in of=*) false ;; *) command dd "$@" ;; esac; }`,
		"the tape can't be wound":           "mt() { false; }",
		"the tape is wound to another dump": leavesTheTape,
		"the load fails":                    failing("load"),
		"no checksum can be had":            failing("info"),
	} {
		if kept, err := archive(script); !kept || err == nil {
			t.Fatalf("when %s, the recipe gives %v, and the recording is kept: %t", fault, err, kept)
		}
	}

	more := voltages(500)
	more.Start = client.Time{}
	_, err = c.Ingest(t.Context(), "raw", client.FromBytes(more, pattern(more)), client.IngestOptions{Append: true})
	succeed(t, err)
	if kept, err := archive(""); kept || err != nil {
		t.Errorf("with no fault the recipe gives %v, and the recording is kept: %t", err, kept)
	}
	if _, err := c.Info(t.Context(), "raw@2"); err != nil {
		t.Errorf("the version that was not archived: %v", err)
	}
}

//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces the one occurrence of a text in a source file, for one build.
type edit struct{ file, old, new string }

// seam has segments keep the notes that let their power be cut.
var seam = []edit{
	{"internal/storage/replica/store.go", "import (", "import (\n\"github.com/kestrel-ridge/chirpdb/faults/disk\""},
	{"internal/storage/replica/store.go", "c.Disk = segment.Dir", "c.Disk = disk.Open"},
}

// Defect is a flaw put into a build, to show that the checker can fail.
type Defect string

// The defects.
const (
	Sound        Defect = ""
	OneCopy      Defect = "one-copy"      // a batch is acknowledged with its second copy unwritten
	NoSync       Defect = "no-fsync"      // files are never synced
	EarlyPublish Defect = "early-publish" // a result is published before its rows are written
)

const put = "err := s.putTimed(ctx, class, a.Copy, from, to.hints)"

var defects = map[Defect][]edit{
	Sound: nil,
	OneCopy: {{"internal/storage/replica/write.go", put, `var err error
		if a.role == 0 || class != segment.Interactive || to.Want[0] == nil { err = s.put(ctx, class, a.Copy, false, from) }`}},
	NoSync: {{"internal/storage/segment/write.go", "s.writeFailed(f.Sync())", "nil"}},
	EarlyPublish: {{"internal/storage/replica/write.go", "import (", "import (\n\"bytes\""}, {"internal/storage/replica/write.go", put, `var err error
		if class == segment.Job && to.Want[0] == nil {
			var rows bytes.Buffer
			_, err = rows.ReadFrom(from.open(ctx))
			time.AfterFunc(3*time.Second, func() { _ = s.Overwrite(context.Background(), a.Copy, rows.Bytes()) })
		} else { err = s.put(ctx, class, a.Copy, false, from) }`}},
}

// Build compiles chirpdb into dir from the source tree around the working
// directory, which it leaves untouched, and returns the program's path.
func Build(ctx context.Context, dir string, defect Defect) (string, error) {
	edits, known := defects[defect]
	if !known {
		return "", fmt.Errorf("there is no defect %q: use %s, %s or %s", defect, OneCopy, NoSync, EarlyPublish)
	}
	goMod, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	overlay, err := writeOverlay(root, dir, append(edits, seam...))
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "chirpdb")
	cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-overlay", overlay, "-o", program, "./cmd/chirpdb")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return program, nil
}

func writeOverlay(root, dir string, edits []edit) (string, error) {
	replace := map[string]string{}
	for _, e := range edits {
		original, edited := filepath.Join(root, e.file), filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		from := original
		if replace[original] != "" {
			from = edited
		}
		text, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		if strings.Count(string(text), e.old) != 1 {
			return "", fmt.Errorf("%s no longer has %q just once: bring faults/rig/build.go up to date", e.file, e.old)
		}
		if err := os.WriteFile(edited, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
		replace[original] = edited
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}

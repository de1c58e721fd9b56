//go:build linux

package rig

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/faults/defect"
)

// Build compiles chirpdb into dir from the source tree around the working directory, and returns the program's path.
// Its nodes have the environment in cmd/chirpdb/node_faults.go.
func Build(ctx context.Context, dir string, d defect.Defect) (string, error) {
	if err := d.Check(); err != nil {
		return "", err
	}
	program := filepath.Join(dir, "chirpdb")
	cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags=faults", "-ldflags=-s -w -X main.builtDefect="+string(d),
		"-o", program, "github.com/kestrel-ridge/chirpdb/cmd/chirpdb")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return program, nil
}
